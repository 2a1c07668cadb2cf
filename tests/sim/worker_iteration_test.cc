// One production Worker with a mock store, whose reads complete as fast as the worker polls them.
#include <gmock/gmock.h>

#include "protocol/worker.h"
#include "sim/cluster/cluster_spec.h"
#include "sim/devices/replication_monitor.h"
#include "sim/devices/simulated_log.h"
#include "sim/devices/simulated_versioned_reader.h"

namespace tideline::sim {
namespace {

class MockStore : public ShardStore {
 public:
  explicit MockStore(VersionedReader& versioned_reader) : versioned_reader_(versioned_reader) {}

  VersionedReader& get_versioned_reader() override { return versioned_reader_; }
  MOCK_METHOD(void, set_serving, (bool), (override));
  MOCK_METHOD(void, prefetch_row, (const RowKey&), (override));
  MOCK_METHOD(std::optional<Value>, read_cached, (const RowKey&), (override));
  MOCK_METHOD(void, start_read, (ReadId, const RowKey&), (override));
  MOCK_METHOD(void, start_scan, (ReadId, const ScanRequest&), (override));
  MOCK_METHOD(void, cancel_read, (ReadId), (override));
  MOCK_METHOD(void, write_row, (const RowKey&, const Value&, const RowVersion&), (override));
  MOCK_METHOD(bool, is_backlogged, (), (const, override));
  MOCK_METHOD(bool, is_checkpoint_due, (), (const, override));
  MOCK_METHOD(void, start_checkpoint, (Checkpoint), (override));
  MOCK_METHOD(void, start_digest, (EpochIndex), (override));
  MOCK_METHOD(std::string, get_snapshot_request, (), (override));
  MOCK_METHOD(void, serve_snapshot_request, (NodeId, EpochIndex, std::string_view), (override));
  MOCK_METHOD(void, store_snapshot_chunk, (EpochIndex, std::string_view), (override));
  MOCK_METHOD(void, discard_partial_snapshot, (), (override));
  MOCK_METHOD(void, poll_events, (std::vector<StoreEvent>&), (override));

 private:
  VersionedReader& versioned_reader_;
};

class MockHost : public WorkerHost {
 public:
  MOCK_METHOD(void, send_packet, (NodeId, Lane, std::string), (override));
  MOCK_METHOD(void, send_large_packet, (NodeId, Lane, const std::shared_ptr<const SharedPacket>&),
              (override));
  MOCK_METHOD(void, send_answer, (ClientTag, const Answer&), (override));
  MOCK_METHOD(void, stop_node, (std::string_view), (override));
  MOCK_METHOD(void, report_event, (ShardId, Term, std::string_view), (override));
};

class WorkerIteration : public ::testing::Test {
 protected:
  const ClusterSpec spec_ = make_cluster_spec(3, 1, 1);
  Environment environment_{1};
  ReplicationMonitor monitor_{spec_.topology};
  Disk disk_;
  StorageContext context_{environment_, monitor_, spec_.disk, disk_};
  NodeLog node_log_{context_};
  SimulatedLog log_{context_, node_log_, [] {}};
  Rows rows_;
  SimulatedVersionedReader versioned_reader_{context_, 0, rows_, [] {}};
  ::testing::NiceMock<MockStore> store_{versioned_reader_};
  ::testing::NiceMock<MockHost> host_;
  const Time now_ = environment_.get_time();
  Worker worker_{{.topology = &spec_.topology}, host_, log_, {{.store = &store_}}, now_};
};

// A worker sends heartbeats only at the end of an iteration.
TEST_F(WorkerIteration, EndsWhileLargeReadsKeepCompleting) {
  constexpr size_t kReadBytes = size_t{1} << 20;
  constexpr ReadId kReadCount = 50;
  ReadId polled_count = 0;
  ON_CALL(store_, poll_events).WillByDefault([&](std::vector<StoreEvent>& events) {
    if (polled_count < kReadCount)
      events.emplace_back(ReadCompleted{++polled_count, std::string(kReadBytes, 'v')});
  });
  worker_.set_time(now_, 0, now_.time_since_epoch());
  while (polled_count < kReadCount) {
    const ReadId previous_count = polled_count;
    const Time deadline = worker_.finish_iteration();
    ASSERT_GT(polled_count, previous_count);
    ASSERT_LE((polled_count - previous_count) * kReadBytes, size_t{4} << 20);
    // The store does not wake the worker again for the remaining results.
    if (polled_count < kReadCount) {
      ASSERT_EQ(deadline, now_);
    }
  }
  EXPECT_GT(worker_.finish_iteration(), now_);
}

}  // namespace
}  // namespace tideline::sim
