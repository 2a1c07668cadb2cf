#include "storage/store/read_executor.h"

#include <fmt/format.h>

#include <latch>

#include "storage/test_node.h"

namespace tideline {
namespace {

class ReadExecutorTest : public ::testing::Test {
 protected:
  // More than the work limit of the first scan pool.
  static constexpr int kWideRowCount = 50'000;

  ReadExecutorTest() {
    node_.reopen();
    node_.get_store().set_serving(true);
  }

  void write_wide_partition() {
    for (int index = 0; index < kWideRowCount; ++index)
      node_.put_bytes("wide", fmt::format("{:06}", index), "");
  }

  TestNode node_;
};

TEST_F(ReadExecutorTest, ACancelledReadHasNoEventAndFillsNoCache) {
  node_.put_bytes("p", "a", "value");
  node_.save_checkpoint(1);
  node_.reopen();
  ShardStore& store = node_.get_store();
  store.set_serving(true);
  store.start_read(7, make_key("p", "a"));
  store.start_scan(8, {"p", "", "", false, 1, SIZE_MAX});
  for (const ReadId id : {7, 8, 9}) store.cancel_read(id);
  for (ReadId id = 10; id < 20; ++id) {
    store.start_scan(id, {"p", "", "", false, 1, SIZE_MAX});
    EXPECT_EQ(std::get<ReadCompleted>(node_.wait_for_event()).id, id);
  }
  EXPECT_EQ(node_.get_statistic("store_background_reads_total"), 0);
  EXPECT_EQ(node_.get_statistic("store_scans_total"), 10);
  EXPECT_EQ(node_.read_row(make_key("p", "a")), encode(Value::make_bytes("value")));
}

TEST_F(ReadExecutorTest, ABatchOfReadsFromSeveralRunsReturnsTheNewestRows) {
  constexpr ReadId kRowCount = 3000;
  const auto make_value = [](ReadId id, uint64_t run) { return make_random_bytes(200, 2 * id + run); };
  for (const uint64_t run : {0, 1}) {
    for (ReadId id = 0; id < kRowCount; id += 1 + run)
      node_.put_bytes(std::to_string(id), "a", make_value(id, run));
    node_.save_checkpoint(1 + run);
  }
  constexpr ReadId kReadCount = kRowCount + 100;
  for (ReadId id = 0; id < kReadCount; ++id)
    node_.get_store().start_read(id, make_key(std::to_string(id), "a"));
  for (ReadId count = 0; count < kReadCount; ++count) {
    const auto read = std::get<ReadCompleted>(node_.wait_for_event());
    const std::string value = make_value(read.id, 1 - read.id % 2);
    ASSERT_EQ(read.bytes, encode(read.id < kRowCount ? Value::make_bytes(value) : Value{})) << read.id;
  }
}

TEST_F(ReadExecutorTest, AScanBeyondTheWorkLimitOfItsPoolReturnsAllRows) {
  write_wide_partition();
  std::string expected;
  for (int index = 0; index < kWideRowCount; ++index)
    append_encoded(expected, Entry{fmt::format("{:06}", index), Value::make_bytes("")});
  EXPECT_TRUE(node_.scan_rows({"wide", "", "", false, SIZE_MAX, SIZE_MAX}) == expected);
  node_.save_checkpoint(1);
  EXPECT_TRUE(node_.scan_rows({"wide", "", "", false, SIZE_MAX, SIZE_MAX}) == expected);
}

TEST_F(ReadExecutorTest, ACheapScanOvertakesExpensiveOnes) {
  constexpr ReadId kExpensiveScanCount = 20;
  StopSignal stop_signal([](const StorageError& error) { ADD_FAILURE() << error.what(); });
  StoreContext context(node_.file_system, stop_signal, MemoryBudget(MemoryBudget::kMinTotalBytes));
  CheckpointScheduler& scheduler = context.checkpoint_scheduler;
  const auto buffer =
      std::make_shared<WriteBuffer>(context.block_pool, scheduler, scheduler.add_member([] {}));
  buffer->enable_index();
  for (int index = 0; index < kWideRowCount; ++index) buffer->append_row(make_key("p", "a"), Value{});
  std::atomic<size_t> finished_count = 0;
  std::atomic<ReadId> last_id = 0;
  ReadExecutor executor(context, [&](const std::vector<QueuedRead>& reads) {
    for (const QueuedRead& read : reads) last_id = read.id;
    finished_count += reads.size();
  });
  // Occupies the only thread that may run the expensive scans.
  std::latch long_scan_latch(1);
  context.long_scan_pool.post_task([&] { long_scan_latch.wait(); });
  const auto view = std::make_shared<const StoreView>(StoreView{{buffer}, std::make_shared<const Version>()});
  for (ReadId id = 0; id <= kExpensiveScanCount; ++id) {
    RangeScan scan = RangeScan::from_request({"p", "", "", false, 1, SIZE_MAX});
    if (id < kExpensiveScanCount) scan.chains = view->collect_item_chains(scan.range.begin);
    executor.queue_read({id, std::move(scan), view});
  }
  executor.submit_reads();
  wait_until([&] { return finished_count > 0; });
  EXPECT_EQ(finished_count, 1U);
  EXPECT_EQ(last_id, kExpensiveScanCount);

  for (ReadId id = 1; id < kExpensiveScanCount; ++id) executor.cancel_read(id);
  long_scan_latch.count_down();
  wait_until([&] { return finished_count == kExpensiveScanCount + 1; });
  EXPECT_EQ(context.counters.scan_count, 2U);
  context.stop_threads();
}

}  // namespace
}  // namespace tideline
