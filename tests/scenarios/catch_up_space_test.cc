// A follower returns with less free disk space than the epochs that it has missed need.
#include "admission/disk_space.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

constexpr uint64_t kReserveBytes = uint64_t{8} << 20;

class CatchUpSpaceScenario : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.disk.truncation_rate = 0;
    spec.disk.has_snapshot_space = false;
  }

  void report_free_bytes(uint64_t byte_count, uint64_t largest_store_bytes = 0) {
    get_node(kFrankfurt).get_process()->get_workers().front().post_input([=, this](Worker& worker) {
      const uint64_t usable_bytes =
          get_usable_disk_bytes({2 * kReserveBytes, byte_count}, /*pending_bytes=*/0);
      worker.record_disk_usage(
          {usable_bytes, has_log_volume_ ? 1000 * kReserveBytes : usable_bytes, is_writing_tables_},
          largest_store_bytes);
    });
  }

  // Frankfurt misses `epoch_count` epochs of 64 KiB, and returns with a quarter of its reserve.
  void miss_epochs(int epoch_count) {
    const LinkFaultId fault = isolate_node(kFrankfurt);
    for (; epoch_count > 0; --epoch_count) write_document();
    report_free_bytes(kReserveBytes / 4);
    remove_link_fault(fault);
    run_for(10s);
  }

  std::string make_document() {
    std::string bytes(64 << 10, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }

  void write_document() {
    const std::string bytes = make_document();
    ASSERT_EQ(execute_request(kVirginia, {make_put(make_key(kVirginia, "document"), bytes)}), "committed");
  }

  EpochIndex get_lag() {
    return get_leader_status(kVirginia).applied_index -
           std::min(get_leader_status(kVirginia).applied_index, get_status(kFrankfurt, kVirginia).last_index);
  }

  std::mt19937_64 random_{1};
  // The reported space is that of the log's own volume, and the stores have a large one.
  bool has_log_volume_ = false;
  bool is_writing_tables_ = false;
};

TEST_F(CatchUpSpaceScenario, LargeBacklogWaitsForSpace) {
  miss_epochs(40);
  EXPECT_GT(get_lag(), 35U);
  report_free_bytes(4 * kReserveBytes);
  wait_until([&] { return get_lag() == 0; });
}

TEST_F(CatchUpSpaceScenario, BacklogThatLeavesTheSpaceFreeDoesNotWait) {
  miss_epochs(40);
  for (int measurement = 0; measurement < 40; ++measurement) {
    report_free_bytes(kReserveBytes / 4);
    run_for(1s);
  }
  EXPECT_LE(get_lag(), 1U);
}

TEST_F(CatchUpSpaceScenario, BacklogMayUseMostOfTheFreeSpace) {
  miss_epochs(40);
  for (int measurement = 0; measurement < 40; ++measurement) {
    report_free_bytes(kReserveBytes / 8);
    run_for(1s);
  }
  EXPECT_LE(get_lag(), 1U);
}

TEST_F(CatchUpSpaceScenario, LargeBacklogLeavesRoomForACompaction) {
  miss_epochs(40);
  for (int measurement = 0; measurement < 40; ++measurement) {
    report_free_bytes(kReserveBytes / 4, /*largest_store_bytes=*/kReserveBytes / 4);
    run_for(1s);
  }
  EXPECT_GT(get_lag(), 30U);
  report_free_bytes(4 * kReserveBytes);
}

TEST_F(CatchUpSpaceScenario, BacklogUsesTheRoomOfACompactionIfTheShardHasNoOtherFollower) {
  miss_epochs(40);
  get_node(kOregon).crash_process();
  submit_transaction(kVirginia, {make_get(virginia_wallet_)});
  for (int measurement = 0; measurement < 40; ++measurement) {
    report_free_bytes(kReserveBytes / 4, /*largest_store_bytes=*/kReserveBytes / 4);
    run_for(1s);
  }
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_get(virginia_wallet_)})), "committed 100");
}

TEST_F(CatchUpSpaceScenario, BacklogWaitsForARunningCompactionEvenIfTheShardHasNoOtherFollower) {
  miss_epochs(40);
  get_node(kOregon).crash_process();
  submit_transaction(kVirginia, {make_get(virginia_wallet_)});
  for (const bool is_writing_tables : {true, false}) {
    is_writing_tables_ = is_writing_tables;
    for (int measurement = 0; measurement < 20; ++measurement) {
      report_free_bytes(kReserveBytes / 4, /*largest_store_bytes=*/kReserveBytes / 4);
      run_for(1s);
    }
    EXPECT_EQ(get_lag() > 30, is_writing_tables);
  }
}

TEST_F(CatchUpSpaceScenario, EpochThatDoesNotFitWaits) {
  miss_epochs(40);
  for (int measurement = 0; measurement < 40; ++measurement) {
    // The margin is a sixteenth of the reserve, and an epoch is written twice.
    report_free_bytes(kReserveBytes / 16 + (100 << 10));
    run_for(1s);
  }
  EXPECT_GT(get_lag(), 35U);
  report_free_bytes(4 * kReserveBytes);
}

TEST_F(CatchUpSpaceScenario, OpenRecordsKeepTheSpaceForTheirCheckpoint) {
  const LinkFaultId fault = isolate_node(kFrankfurt);
  // Virginia's shard logs all prepares before the first decision, so none of their rows is in a write buffer.
  for (int index = 0; index < 40; ++index) {
    const std::string item = std::to_string(index);
    submit_transaction(kVirginia, {make_put(make_key(kVirginia, item), make_document()),
                                   make_put(make_key(kOregon, item), "value")});
    run_for(1ms);
  }
  run_for(10s);
  report_free_bytes(0);
  remove_link_fault(fault);
  for (int measurement = 0; measurement < 60; ++measurement) {
    report_free_bytes(kReserveBytes / 2);
    run_for(1s);
  }
  EXPECT_GT(get_lag(), 1U);
  report_free_bytes(4 * kReserveBytes);
  wait_until([&] { return get_lag() == 0; });

  // Closed records take no space.
  miss_epochs(1);
  EXPECT_LE(get_lag(), 1U);
}

TEST_F(CatchUpSpaceScenario, SmallBacklogAndNewEpochsDoNotWait) {
  miss_epochs(1);
  for (int count = 0; count < 20; ++count) write_document();
  run_for(1s);
  EXPECT_LE(get_lag(), 1U);
}

class CatchUpWithSnapshotSpace : public CatchUpSpaceScenario {
  void configure_cluster(ClusterSpec& spec) override { spec.disk.truncation_rate = 0; }
};

// The missed epochs overwrite one document, so the snapshot is much smaller.
TEST_F(CatchUpWithSnapshotSpace, FollowerThatWaitsForSpaceGetsASnapshot) {
  miss_epochs(40);
  wait_until([&] { return get_lag() == 0; });
  EXPECT_EQ(get_counters().snapshots_installed, 1U);
}

// A snapshot after the leader's last durable epoch would need this follower to make the next one durable.
TEST_F(CatchUpWithSnapshotSpace, RequestAtTheLastDurableEpochDoesNotStopTheShard) {
  const LinkFaultId fault = isolate_node(kFrankfurt);
  run_for(1s);
  write_document();
  // Oregon gets no epoch after that of the second document.
  schedule_task(2ms, [this] { block_link(kVirginia, kOregon); });
  write_document();
  get_node(kOregon).crash_process();
  // Each document fits, and the second makes the follower ask for a snapshot.
  const uint64_t free_bytes = kReserveBytes / 16 + (384 << 10);
  report_free_bytes(free_bytes);
  remove_link_fault(fault);
  for (int measurement = 0; measurement < 100; ++measurement) {
    run_for(100ms);
    report_free_bytes(free_bytes);
  }
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_get(virginia_wallet_)})), "committed 100");
}

// Missed overwrites would leave garbage, and no room for its compaction or for a snapshot.
TEST_F(CatchUpWithSnapshotSpace, FollowerGetsASnapshotBeforeTheMissedEpochsHaveUsedItsSpace) {
  const LinkFaultId fault = isolate_node(kFrankfurt);
  for (int count = 0; count < 40; ++count) write_document();
  report_free_bytes(kReserveBytes / 4);
  remove_link_fault(fault);
  for (int measurement = 0; measurement < 100 && get_lag() > 0; ++measurement) {
    run_for(100ms);
    report_free_bytes(kReserveBytes / 4);
  }
  EXPECT_EQ(get_lag(), 0U);
  EXPECT_EQ(get_counters().snapshots_installed, 1U);
}

TEST_F(CatchUpWithSnapshotSpace, SmallVolumeOfTheLogCausesNoSnapshot) {
  has_log_volume_ = true;
  const LinkFaultId fault = isolate_node(kFrankfurt);
  for (int count = 0; count < 40; ++count) write_document();
  remove_link_fault(fault);
  for (int measurement = 0; measurement < 300 && get_lag() > 0; ++measurement) {
    report_free_bytes(kReserveBytes / 4, /*largest_store_bytes=*/kReserveBytes);
    run_for(100ms);
  }
  EXPECT_EQ(get_lag(), 0U);
  EXPECT_EQ(get_counters().snapshots_installed, 0U);
}

class CatchUpWithSlowSnapshot : public CatchUpSpaceScenario {
  void configure_cluster(ClusterSpec& spec) override {
    spec.disk.truncation_rate = 0;
    spec.disk.snapshot_chunk_bytes = 16;
  }
};

TEST_F(CatchUpWithSlowSnapshot, FollowerThatCatchesUpFromTheLogDiscardsItsPartialSnapshot) {
  const auto has_partial_snapshot = [&] {
    return !get_node(kFrankfurt).get_disk().shards.at(kVirginia).partial_snapshot.bytes.empty();
  };
  miss_epochs(40);
  ASSERT_TRUE(has_partial_snapshot());
  // The shard now needs Frankfurt, which therefore returns to the log.
  get_node(kOregon).crash_process();
  // Only a few more epochs fit.
  report_free_bytes(kReserveBytes / 4);
  run_for(3s);
  EXPECT_GT(get_lag(), 20U);
  EXPECT_FALSE(has_partial_snapshot());
  report_free_bytes(4 * kReserveBytes);
  ASSERT_EQ(execute_request(kVirginia, {make_get(virginia_wallet_)}), "committed 100");
  run_for(1s);
  EXPECT_EQ(get_counters().snapshots_installed, 0U);
  EXPECT_FALSE(has_partial_snapshot());
}

}  // namespace
}  // namespace tideline::sim
