// The simulated log and store lose what a crash may lose, and their checks can fail.
#include <gtest/gtest.h>

#include "protocol/records/epoch_encoder.h"
#include "sim/cluster/cluster_spec.h"
#include "sim/devices/replication_monitor.h"
#include "sim/devices/simulated_store.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

Epoch make_epoch(EpochIndex index, Term term, std::string_view payload = "payload") {
  return {index, term, std::make_shared<const std::string>(payload)};
}

class SimulatedDisk : public ::testing::Test {
 protected:
  void sync_on_majority(const Epoch& epoch) {
    log_.append_epoch(0, epoch);
    log_.submit_batch();
    monitor_.record_synced_epoch(1, 0, epoch);
    environment_.scheduler.run_for(1s);
  }

  const ClusterSpec spec_ = make_cluster_spec(3, 1, 1);
  const RowKey key_{RowKind::kItem, "partition", "item", hash_bytes("partition")};
  Environment environment_{1};
  ReplicationMonitor monitor_{spec_.topology};
  Disk disk_;
  StorageContext context_{environment_, monitor_, spec_.disk, disk_};
  NodeLog node_log_{context_};
  SimulatedLog log_{context_, node_log_, [] {}};
  SimulatedStore store_{context_, node_log_, 0, [] {}};
};

TEST_F(SimulatedDisk, HoldsOnlySyncedEpochsAndCompleteCheckpoints) {
  sync_on_majority(make_epoch(1, 1));
  store_.write_row(key_, Value::make_integer(1));
  store_.start_checkpoint({1, "metadata"});
  store_.write_row(key_, Value::make_integer(2));
  log_.append_epoch(0, make_epoch(2, 1));
  log_.submit_batch();
  EXPECT_EQ(node_log_.recover_shard(0).epochs.size(), 1U);
  EXPECT_EQ(disk_.shards[0].checkpoint.index, 0U);
  environment_.scheduler.run_for(1s);
  EXPECT_EQ(node_log_.recover_shard(0).epochs.at(0).index, 2U);
  EXPECT_EQ(disk_.shards[0].rows.read_row(Rows::encode_row_key(key_)), encode(Value::make_integer(1)));
}

TEST_F(SimulatedDisk, RefusesCallsThatBreakAContract) {
  EXPECT_THROW(log_.submit_batch(), Violation);
  EXPECT_THROW(log_.append_epoch(0, make_epoch(2, 1)), Violation);
  EXPECT_THROW(store_.read_cached(key_), Violation);
  store_.store_snapshot_chunk(1, "chunk");
  EXPECT_THROW(store_.write_row(key_, {}), Violation);
}

TEST_F(SimulatedDisk, MonitorDetectsDivergenceAndEarlyConfirmation) {
  EpochEncoder encoder;
  const auto encode_id = [&](std::string_view request_id) {
    ByteBuffer records;
    append_encoded(records, request_id);
    return encoder.encode_epoch({}, records);
  };
  sync_on_majority(make_epoch(1, 1, encode_id("durable-id")));
  monitor_.record_synced_epoch(0, 0, make_epoch(2, 1, encode_id("local-id")));
  monitor_.record_applied_epoch(0, 0, make_epoch(1, 1));
  monitor_.record_rows(0, 0, 1, 7);
  monitor_.check_confirmed_request("partition", "durable-id");
  EXPECT_THROW(monitor_.record_synced_epoch(2, 0, make_epoch(1, 1, "other")), Violation);
  EXPECT_THROW(monitor_.record_applied_epoch(1, 0, make_epoch(1, 2)), Violation);
  EXPECT_THROW(monitor_.record_applied_epoch(0, 0, make_epoch(2, 1)), Violation);
  EXPECT_THROW(monitor_.record_rows(1, 0, 1, 8), Violation);
  EXPECT_THROW(monitor_.check_confirmed_request("partition", "local-id"), Violation);
}

}  // namespace
}  // namespace tideline::sim
