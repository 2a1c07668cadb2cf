// Small requests that would cost a shard unbounded memory or time.
#include "model/limits.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ResourceLimit : public Scenario {
 protected:
  Key make_row(int index) const { return table_.with_item(intern_string(fmt::format("row-{}", index))); }
  void put_large_rows(int row_count) {
    const std::string value(kMaxValueBytes - 1, 'x');
    for (int index = 0; index < row_count; ++index) {
      ASSERT_EQ(execute_request(kOregon, {make_put(make_row(index), value)}), "committed");
    }
  }

  const Key table_ = make_key(kOregon, "table");
};

TEST_F(ResourceLimit, AppendsAreBoundedByTheValuesThatTheyProduce) {
  constexpr int kAllowedCount = kMaxAppendedBytes / kMaxValueBytes;
  put_large_rows(kAllowedCount + 1);
  Operations appends;
  for (int index = 0; index <= kAllowedCount; ++index) appends.push_back(make_append(make_row(index), "y"));
  EXPECT_EQ(execute_request(kOregon, appends), fmt::format("rejected value_too_large at {}", kAllowedCount));
  appends.pop_back();
  EXPECT_EQ(execute_request(kOregon, appends), "committed");
}

TEST_F(ResourceLimit, ScansThatReturnNothingShareTheRowsThatTheyRead) {
  put_large_rows(4);
  Operations operations;
  for (int index = 0; index < 4; ++index) operations.push_back(make_delete(make_row(index)));
  operations.insert(operations.end(), 100, make_scan(table_.with_item("")));
  run_for(1s);
  const uint64_t read_count = get_counters().store_reads;
  EXPECT_THAT(execute_request(kOregon, operations), StartsWith("committed [] []"));
  EXPECT_LE(get_counters().store_reads - read_count, 10U);
}

// The deleted rows exceed kMaxReadBytes, so the scan's buffer must also drop them.
TEST_F(ResourceLimit, DeletedRowsCountAgainstNoLimit) {
  constexpr int kRowCount = 80;
  put_large_rows(kRowCount);
  ASSERT_EQ(execute_request(kOregon, {make_put(table_.with_item("tail"), 7)}), "committed");
  run_for(1s);
  Operations operations;
  for (int index = 0; index < kRowCount; ++index) operations.push_back(make_delete(make_row(index)));
  const Operation scan = make_scan(table_.with_item(""), "", 1);
  const SendHandle unconfirmed_deletes = submit_transaction(kOregon, operations);
  EXPECT_EQ(await_answer(submit_transaction(kOregon, {scan})), "committed [tail=7]");
  EXPECT_EQ(await_answer(unconfirmed_deletes), "committed");

  put_large_rows(kRowCount);
  run_for(1s);
  operations.push_back(scan);
  EXPECT_EQ(await_answer(submit_transaction(kOregon, operations)), "committed [tail=7]");
}

TEST_F(ResourceLimit, RejectionForSizeIsRolledBackWithTheWriteThatCausedIt) {
  constexpr int kRowCount = kMaxReadBytes / kMaxValueBytes;
  put_large_rows(kRowCount);
  Operations checks;
  for (int index = 0; index <= kRowCount; ++index) {
    checks.push_back(make_operation(OperationKind::kCheckExists, make_row(index)));
  }
  ASSERT_EQ(execute_request(kOregon, {make_put(make_row(kRowCount), "small")}), "committed");
  block_replication(kFrankfurt);
  submit_transaction(kFrankfurt,
                     {make_add(frankfurt_wallet_, 1), make_put(make_row(kRowCount), std::string(5000, 'x'))});
  wait_until([&] { return get_leader_status(kOregon).unconfirmed_write_count == 1; });
  const SendHandle send = submit_transaction(kOregon, checks);
  EXPECT_EQ(await_provisional_answer(send), fmt::format("rejected result_too_large at {}", kRowCount));
  get_node(kFrankfurt).crash_process();
  EXPECT_EQ(await_answer(send), "aborted rolled_back");
  EXPECT_EQ(execute_request(kOregon, checks), "committed");
}

TEST_F(ResourceLimit, ScanWithoutALimitReturnsEverythingOrIsRejected) {
  Operations puts;
  for (size_t index = 0; index < kMaxScanLimit; ++index) puts.push_back(make_put(make_row(index), 1));
  ASSERT_EQ(execute_request(kOregon, puts), "committed");
  const Operation scan = make_scan(table_.with_item(""), "", 0);
  EXPECT_EQ(std::ranges::count(execute_request(kOregon, {scan}), '='), kMaxScanLimit);
  EXPECT_EQ(execute_request(kOregon, {make_put(table_.with_item("tail"), 1), scan}),
            "rejected result_too_large at 1");
}

TEST_F(ResourceLimit, AlternatingDeletesAndScansNeedFewReads) {
  constexpr int kPairCount = 1000;
  const auto make_entry = [&](int index) {
    return table_.with_item(intern_string(fmt::format("{:04}", index)));
  };
  Operations puts;
  Operations pops;
  std::string expected = "committed";
  for (int index = 0; index < 2 * kPairCount; ++index) puts.push_back(make_put(make_entry(index), index));
  for (int index = 0; index < kPairCount; ++index) {
    pops.insert(pops.end(), {make_delete(make_entry(index)), make_scan(table_.with_item(""), "", 1)});
    expected += fmt::format(" [{:04}={}]", index + 1, index + 1);
  }
  ASSERT_EQ(execute_request(kOregon, puts), "committed");
  run_for(1s);
  const uint64_t read_count = get_counters().store_reads;
  EXPECT_EQ(execute_request(kOregon, pops), expected);
  EXPECT_LE(get_counters().store_reads - read_count, 25U);
}

// Otherwise a busy decider would fill up first, and abort transactions that have a provisional answer.
TEST_F(ResourceLimit, LeaderWithABackloggedStoreRefusesNewTransactionsButNotPieces) {
  get_node(kOregon).set_stores_backlogged(true);
  const SendHandle own_send = submit_transaction(kOregon, make_transfer(oregon_wallet_, virginia_wallet_, 1));
  EXPECT_THAT(await_answer(own_send), StartsWith("aborted overloaded"));
  EXPECT_EQ(get_provisional_answer(own_send), "none");
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, make_transfer(virginia_wallet_, oregon_wallet_, 1))),
            "committed");
  get_node(kOregon).set_stores_backlogged(false);
}

TEST_F(ResourceLimit, BurstOfLargeReadsIsPartlyRefused) {
  put_large_rows(1);
  std::vector<SendHandle> sends;
  sends.reserve(200);
  for (int index = 0; index < 200; ++index)
    sends.push_back(submit_transaction(kOregon, {make_get(make_row(0))}));
  int commit_count = 0;
  for (const SendHandle& send : sends) {
    const std::string answer = await_answer(send).substr(0, 32);
    EXPECT_THAT(answer, AnyOf(StartsWith("committed"), StartsWith("aborted overloaded")));
    commit_count += answer.starts_with("committed") ? 1 : 0;
  }
  EXPECT_GE(commit_count, 32);
  EXPECT_LE(commit_count, 130);
}

class UncachedReads : public ResourceLimit {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.disk.cache_miss_rate = 1; }

  // Checks 70 times, each in another group of loads, one of the first `row_count` large rows.
  std::string check_large_rows(int row_count) {
    put_large_rows(row_count);
    run_for(1s);
    Operations operations;
    for (int index = 0; index < 70 * 150; ++index) {
      const bool is_large = index % 150 == 0;
      operations.push_back(make_get(make_row(is_large ? index / 150 % row_count : -index)));
      operations.back().kind = is_large ? OperationKind::kCheckExists : OperationKind::kCheckAbsent;
    }
    return execute_request(kOregon, operations);
  }
};

TEST_F(UncachedReads, CountARepeatedKeyOnce) { EXPECT_EQ(check_large_rows(1), "committed"); }

TEST_F(UncachedReads, AreRejectedAtTheKeyThatExceedsTheLimit) {
  EXPECT_EQ(check_large_rows(65), fmt::format("rejected result_too_large at {}", 64 * 150));
}

}  // namespace
}  // namespace tideline::sim
