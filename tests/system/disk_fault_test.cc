// Wiped, missing, damaged, stale, torn and full disks, and replicas that need a snapshot.
#include <fstream>
#include <set>

#include "cluster/process.h"
#include "system/system_fixture.h"

namespace tideline {
namespace {

using testing::HasSubstr;
using testing::Not;

class DiskFaultTest : public SystemTest {
 protected:
  // Confirms a deposit on virginia and oregon only, and then cuts off virginia.
  void confirm_deposit_without_frankfurt() {
    cluster_->isolate_nodes({kFrankfurt});
    ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
    cluster_->isolate_nodes({kVirginia});
    cluster_->kill_node(kOregon, InFlightData::kDrop);
    cluster_->set_link_fault({kFrankfurt}, {kOregon, kTokyo, kSingapore}, {});
  }

  // Oregon has lost the deposit and frankfurt never had it, so the two must not form a majority.
  void expect_shard_waits_for_virginia() {
    cluster_->start_node(kOregon);
    wait_until("oregon serves", [&] { return get_node_status(kOregon).state() == v1::NodeStatus::SERVING; });
    const client::Result read = get_client(kOregon).execute(
        client::Transaction().get("virginia/alice", "balance"), {.timeout = 2 * kObservationTime});
    EXPECT_THAT(read, Not(is_committed()));
    heal_cluster();
    cluster_->kill_node(kVirginia);
    EXPECT_EQ(read_balance(kOregon, "virginia/alice"), 100);
    heal_cluster();
  }

  // Puts `balance`, and returns the new table in which virginia stores it.
  std::filesystem::path flush_balance(int64_t balance) {
    std::filesystem::path table;
    const auto directory = cluster_->get_config().nodes[kVirginia].data_directory / "data/shard-0";
    const std::set<std::filesystem::path> old_files(std::filesystem::directory_iterator(directory), {});
    EXPECT_THAT(
        execute_at(kVirginia, client::Transaction().put_integer("virginia/alice", "balance", balance)),
        is_committed());
    wait_until("a new table has the balance", [&] {
      admin_->flush_write_buffers(kTimeout);
      for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        if (entry.path().extension() != ".sst" || old_files.contains(entry.path())) continue;
        std::ifstream file(entry.path());
        if (std::string(std::istreambuf_iterator<char>(file), {}).find("balance") != std::string::npos)
          table = entry.path();
      }
      return !table.empty();
    });
    return table;
  }

  // Stops frankfurt until virginia has truncated the log that it needs, and restarts it behind slow links.
  void start_snapshot_to_frankfurt() {
    cluster_->kill_node(kFrankfurt);
    write_bulk_data(kVirginia, "virginia/bulk", 24 * kMinLogRetentionBytes);
    cluster_->set_link_fault({kFrankfurt}, {kVirginia, kOregon},
                             {.extra_delay = std::chrono::milliseconds(65)});
    cluster_->start_node(kFrankfurt);
    wait_until("frankfurt receives a snapshot", [&] { return is_receiving_snapshot(kFrankfurt); });
  }

  std::filesystem::path get_data_directory(NodeId node) const {
    return cluster_->get_config().nodes[node].data_directory;
  }

  uintmax_t measure_log_bytes(NodeId node) const {
    uintmax_t byte_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(get_data_directory(node) / "data/log")) {
      std::error_code removed;
      const uintmax_t size = file.file_size(removed);
      if (!removed) byte_count += size;
    }
    return byte_count;
  }
};

TEST_F(DiskFaultTest, WipedReplicaFormsNoMajority) {
  start_cluster();
  confirm_deposit_without_frankfurt();
  cluster_->wipe_disk(kOregon);
  expect_shard_waits_for_virginia();
}

TEST_F(DiskFaultTest, StaleReplicaFormsNoMajority) {
  start_cluster();
  cluster_->save_disk(kOregon);
  heal_cluster();
  confirm_deposit_without_frankfurt();
  cluster_->restore_disk(kOregon);
  expect_shard_waits_for_virginia();
}

TEST_F(DiskFaultTest, WaivedSiteThatMissedARestoreErasesNoLaterCommit) {
  start_cluster();
  // The restore would discard confirmed writes of the load.
  load_.reset();
  const LocalCluster::NodeSet restored_nodes = {kOregon, kFrankfurt, kTokyo, kSingapore};
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1000)), is_committed());
  cluster_->kill_nodes(cluster_->find_nodes("all"), InFlightData::kDrop);
  for (const NodeId node : restored_nodes) cluster_->save_disk(node);
  heal_cluster();
  for (int count = 0; count < 50; ++count)
    ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1)), is_committed());
  cluster_->kill_nodes(cluster_->find_nodes("all"), InFlightData::kDrop);

  for (const NodeId node : restored_nodes) {
    cluster_->restore_disk(node);
    ASSERT_TRUE(run_command({{TIDELINE_PROGRAM, "waive-site", "virginia", "--config",
                              LocalCluster::find_config_file(cluster_->get_directory()), "--node",
                              cluster_->get_config().nodes[node].name},
                             cluster_->get_directory()}));
  }
  for (const NodeId node : restored_nodes) cluster_->start_node(node);
  for (int count = 0; count < 5; ++count)
    ASSERT_THAT(execute_at(kOregon, make_deposit("virginia/alice", 1000)), is_committed());
  ASSERT_EQ(read_balance(kOregon, "virginia/alice"), 6000);

  cluster_->start_node(kVirginia);
  const auto names_conflict = testing::Contains(HasSubstr("has another history"));
  wait_until("the status names the conflict or is healthy", [&] {
    const std::vector<std::string> problems = admin_->collect_status().list_problems();
    return problems.empty() || testing::Value(problems, names_conflict);
  });
  std::this_thread::sleep_for(std::chrono::seconds(10));
  for (const NodeId node : restored_nodes) ASSERT_EQ(read_balance(node, "virginia/alice"), 6000);
  const client::Result read = get_client(kVirginia).execute(
      client::Transaction().get("virginia/alice", "balance"), {.timeout = kObservationTime});
  EXPECT_TRUE(!read.is_committed() || read.get_value(0).integer == 6000) << read.to_string();
  EXPECT_THAT(admin_->collect_status().list_problems(), names_conflict);
  cluster_->wipe_disk(kVirginia);
  heal_cluster();
  EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), 6000);
}

TEST_F(DiskFaultTest, WholeSiteIsRebuiltFromEmptyDisks) {
  start_cluster({.nodes_per_site = 2, .shard_count = 10});
  const auto find_site = [&](std::string_view name) { return cluster_->find_nodes(name); };
  const NodeId gateway = find_site("tokyo").front();
  ASSERT_THAT(execute_at(gateway, make_deposit("virginia/alice", 100)), is_committed());
  // After the third site, no disk that stored the deposit at first remains.
  for (const char* site : {"virginia", "oregon", "frankfurt"}) {
    cluster_->kill_nodes(find_site(site));
    for (const NodeId node : find_site(site)) cluster_->wipe_disk(node);
    wait_for_confirmations();
    heal_cluster();
    EXPECT_GT(get_node_status(find_site(site).front()).counters().at("replicas_recovered"), 0U);
  }
  EXPECT_EQ(read_balance(gateway, "virginia/alice"), 100);
}

TEST_F(DiskFaultTest, DamagedShardsOfTwoNodesAreRebuiltAlone) {
  start_cluster();
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  ASSERT_THAT(execute_at(kOregon, make_deposit("oregon/bob", 50)), is_committed());
  for (const char* partition : {"virginia/bulk", "oregon/bulk"})
    write_bulk_data(kVirginia, partition, 4 * kMinLogRetentionBytes);
  // Both nodes have a replica of virginia's shard.
  cluster_->kill_nodes({kOregon, kFrankfurt});
  for (const auto& [node, partition] : {std::pair(kOregon, "oregon/bob"), {kFrankfurt, "virginia/alice"}}) {
    const std::string store_name = "shard-" + std::to_string(find_shard(partition));
    std::ofstream(get_data_directory(node) / "data" / store_name / "manifest") << "damaged";
  }
  heal_cluster();
  for (const NodeId node : {kOregon, kFrankfurt})
    EXPECT_EQ(get_node_status(node).counters().at("replicas_recovered"), 1U);
  EXPECT_EQ(read_balance(kTokyo, "virginia/alice"), 100);
  EXPECT_EQ(read_balance(kTokyo, "oregon/bob"), 50);
}

TEST_F(DiskFaultTest, StartWithoutTheVolumeAtTwoSitesLosesNothing) {
  start_cluster();
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  cluster_->kill_nodes({kOregon, kFrankfurt});
  for (const NodeId node : {kOregon, kFrankfurt}) {
    const std::filesystem::path directory = get_data_directory(node);
    std::filesystem::rename(directory, directory.string() + ".volume");
    std::filesystem::create_directory(directory);
    cluster_->start_node(node);
    wait_for_exit(node);
    EXPECT_THAT(read_log(node), HasSubstr("is missing or has no data"));
    std::filesystem::rename(directory.string() + ".volume", directory);
  }
  heal_cluster();
  EXPECT_EQ(get_node_status(kOregon).counters().at("replicas_recovered"), 0U);
  EXPECT_EQ(read_balance(kOregon, "virginia/alice"), 100);
}

TEST_F(DiskFaultTest, FollowerWhoseLogIsDeletedCountsAsNoCopy) {
  start_cluster();
  cluster_->isolate_nodes({kFrankfurt});
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  cluster_->pause_node(kOregon);
  std::filesystem::remove_all(get_data_directory(kOregon) / "data/log");
  cluster_->resume_node(kOregon);
  const client::Result write =
      get_client(kVirginia).execute(make_deposit("virginia/bob", 1), {.timeout = 2 * kObservationTime});
  EXPECT_THAT(write, Not(is_committed()));
  wait_for_exit(kOregon);
  cluster_->wipe_disk(kOregon);
  heal_cluster();
  EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), 100);
}

TEST_F(DiskFaultTest, TornLogTailIsDroppedWithoutRebuild) {
  start_cluster();
  int64_t balance = 0;
  for (const DiskFault fault :
       {DiskFault::kTruncatedWrite, DiskFault::kZeroedWrite, DiskFault::kMissingStart}) {
    ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1)), is_committed());
    inject_disk_fault(kVirginia, fault);
    wait_for_exit(kVirginia);
    heal_cluster();
    EXPECT_EQ(get_node_status(kVirginia).counters().at("replicas_recovered"), 0U);
    EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), ++balance);
  }
}

TEST_F(DiskFaultTest, DamagedTableIsRebuiltWithoutARestart) {
  start_cluster();
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  write_bulk_data(kVirginia, "virginia/bulk", 8 * kMinLogRetentionBytes);
  for (const NodeId node : {kVirginia, kOregon}) {
    const std::optional<pid_t> pid = cluster_->find_node_pid(node);
    const auto has_rebuilt = [&] {
      return read_log(node).find("shard 0 has to recover") != std::string::npos;
    };
    // A compaction may replace the damaged tables without reading the damaged bytes.
    wait_until("the node finds the damage", [&] {
      if (has_rebuilt()) return true;
      cluster_->pause_node(node);
      for (const auto& entry : std::filesystem::directory_iterator(
               cluster_->get_config().nodes[node].data_directory / "data/shard-0")) {
        if (entry.path().extension() == ".sst" && entry.file_size() > 0)
          std::fstream(entry.path(), std::ios::in | std::ios::out) << "damaged bytes";
      }
      cluster_->resume_node(node);
      EXPECT_TRUE(admin_->compare_replicas({0}, kTimeout).at(0).are_equal());
      return has_rebuilt();
    });
    cluster_->wait_until_healthy(kTimeout);
    EXPECT_EQ(cluster_->find_node_pid(node), pid);
    EXPECT_EQ(read_balance(node, "virginia/alice"), 100);
  }
}

TEST_F(DiskFaultTest, TableWithTheContentOfAnOlderOneIsNeverServed) {
  start_cluster();
  // The two tables must have one size, so the first flush takes the load's rows and the stored topology.
  EXPECT_GT(load_->finish_and_check(kTimeout).committed_count, 0U);
  load_.reset();
  admin_->flush_write_buffers(kTimeout);
  const std::filesystem::path older_table = flush_balance(100);
  const std::filesystem::path newer_table = flush_balance(120);
  cluster_->kill_node(kVirginia);
  ASSERT_EQ(std::filesystem::file_size(older_table), std::filesystem::file_size(newer_table));
  std::ofstream(newer_table) << std::ifstream(older_table).rdbuf();

  // Virginia then leads the shard again.
  heal_cluster();
  EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), 120);
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1)), is_committed());
  cluster_->kill_node(kVirginia);
  EXPECT_EQ(read_balance(kOregon, "virginia/alice"), 121);
  heal_cluster();
}

TEST_F(DiskFaultTest, FollowerWithLittleSpaceGetsOnlyNewDataRefused) {
  start_cluster();
  const client::Transaction deposit = make_deposit("virginia/alice", 100);
  ASSERT_THAT(execute_at(kVirginia, deposit, "stored-id"), is_committed());
  inject_disk_fault(kOregon, DiskFault::kLowSpace);
  wait_until("virginia refuses a write", [&] {
    const client::Result result =
        get_client(kVirginia).execute(make_deposit("virginia/bob", 1), {.allow_resend = false});
    return result.cause == client::Cause::kDiskFull;
  });
  EXPECT_THAT(read_log(kOregon), HasSubstr("disk space is low"));
  EXPECT_TRUE(execute_at(kVirginia, deposit, "stored-id").is_duplicate);
  EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), 100);
  EXPECT_THAT(execute_at(kVirginia, client::Transaction().remove("virginia/alice", "balance")),
              is_committed());

  inject_disk_fault(kOregon, DiskFault::kNone);
  EXPECT_THAT(execute_at(kVirginia, deposit), is_committed());
}

TEST_F(DiskFaultTest, LeaderWithFullDiskIsReplacedAndRejoins) {
  start_cluster();
  inject_disk_fault(kVirginia, DiskFault::kFull);
  wait_for_exit(kVirginia);
  EXPECT_THAT(read_log(kVirginia), HasSubstr("No space left on device"));
  ASSERT_THAT(execute_at(kOregon, make_deposit("virginia/alice", 100)), is_committed());
  heal_cluster();
  EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), 100);
}

TEST_F(DiskFaultTest, FollowerWhoseDiskFillsDuringSnapshotRejoins) {
  start_cluster();
  start_snapshot_to_frankfurt();
  inject_disk_fault(kFrankfurt, DiskFault::kFull);
  wait_for_exit(kFrankfurt);
  EXPECT_THAT(read_log(kFrankfurt), HasSubstr("No space left on device"));
  heal_cluster();
}

TEST_F(DiskFaultTest, InterruptedSnapshotCompletesWhileTheLogStaysBounded) {
  start_cluster();
  start_snapshot_to_frankfurt();
  cluster_->isolate_nodes({kFrankfurt});
  write_bulk_data(kVirginia, "virginia/bulk", 4 * kMinLogRetentionBytes);
  wait_until("the leader's log is far smaller than what was written",
             [&] { return measure_log_bytes(kVirginia) < 12 * kMinLogRetentionBytes; });
  cluster_->heal_links();
  cluster_->set_link_fault({kFrankfurt}, {kVirginia, kOregon},
                           {.extra_delay = std::chrono::milliseconds(65)});
  wait_for_confirmations();
  // A digest needs all three replicas at one recent epoch.
  EXPECT_TRUE(admin_->compare_replicas({find_shard("virginia/bulk")}, kTimeout).front().are_equal());
  EXPECT_GT(get_node_status(kFrankfurt).counters().at("snapshots_installed"), 0U);
}

}  // namespace
}  // namespace tideline
