// What keeps a store level as it grows: merges of several sizes, partial filters, and bounded files.
#include <fmt/format.h>

#include <thread>

#include "storage/store/disk_shard_store.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

constexpr size_t kBudgetBytes = size_t{4} << 20;

class DeepStoreTest : public ::testing::Test {
 protected:
  ~DeepStoreTest() override {
    is_blocked_ = false;
    stop_signal_.request_stop();
    context_.stop_threads();
  }

  void save_checkpoint() {
    store_.start_checkpoint({++index_, ""});
    poll_until([&] { return get_version()->checkpoint->index == index_; });
  }
  void poll_until(const std::function<bool()>& condition) {
    wait_until([&] {
      const bool is_true = condition();
      store_.poll_events(events_);
      return is_true;
    });
  }
  void wait_for_merges() {
    poll_until([&] { return context_.unfinished_table_job_count == 0; });
  }
  std::shared_ptr<const Version> get_version() const { return store_.get_durable_version(); }
  void write_request(const std::string& id) {
    store_.write_row(make_key("p", id, RowKind::kRequest), Value::make_bytes("outcome"));
  }
  std::string read_value(Tree tree, const RowKey& key) const {
    const std::string stored_key(KeyEncoder().encode_key(key));
    return get_version()->read_value(tree, stored_key, hash_bytes(stored_key));
  }

  TestNode node_;
  StopSignal stop_signal_{[](const StorageError& error) { ADD_FAILURE() << error.what(); }};
  StoreContext context_{node_.file_system, stop_signal_, MemoryBudget(kBudgetBytes)};
  DiskShardStore store_{context_,
                        node_.config.location.directory / "deep",
                        /*jitter=*/0,
                        {.wake_worker = [] {},
                         .is_log_backlogged = [] { return false; },
                         .make_log_barrier = [] { return [] {}; },
                         .on_durable_version = [](const Version& /*version*/) {}}};
  std::vector<StoreEvent> events_;
  EpochIndex index_ = 0;
  std::atomic<bool> is_blocked_ = true;
};

TEST_F(DeepStoreTest, SmallMergesContinueWhileALargerOneCannotRun) {
  for (int thread = 0; thread < 2; ++thread)
    context_.compaction_pools[kMediumMerge].post_task([this] {
      while (is_blocked_) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    });
  for (int run = 0; run < 8; ++run) {
    store_.write_row(make_key("p", "a"), Value::make_integer(run));
    store_.write_row(make_key("p", "deleted"), Value::make_integer(run));
    store_.write_row(make_key("p", fmt::format("large {}", run)),
                     Value::make_bytes(make_random_bytes(900'000, run)));
    store_.write_row(make_key("p", "z"), Value::make_integer(run));
    save_checkpoint();
  }
  store_.write_row(make_key("p", "deleted"), Value{});
  constexpr int kLastValue = 140;
  for (int value = 0; value <= kLastValue; ++value) {
    store_.write_row(make_key("p", "a"), Value::make_integer(value));
    store_.write_row(make_key("p", "z"), Value::make_integer(value));
    save_checkpoint();
    poll_until([&] { return context_.unfinished_table_job_count == 1; });
    ASSERT_LT(get_version()->runs[kItemFamily].size(), 16U);
    ASSERT_FALSE(get_version()->is_backlogged);
  }
  is_blocked_ = false;
  wait_for_merges();
  EXPECT_LT(get_version()->runs[kItemFamily].size(), 8U);
  EXPECT_EQ(read_value(kItemTree, make_key("p", "a")), encode(Value::make_integer(kLastValue)));
  EXPECT_EQ(read_value(kItemTree, make_key("p", "deleted")), encode(Value{}));
  EXPECT_EQ(read_value(kItemTree, make_key("p", "large 3")),
            encode(Value::make_bytes(make_random_bytes(900'000, 3))));
}

TEST_F(DeepStoreTest, FiltersOfRandomIdsBorrowMemoryAndShrinkInsteadOfVanishing) {
  // Whole filters would take 1.6 MB, and their share is 0.5 MB.
  constexpr int kIdCount = 800'000;
  constexpr int kProbeCount = 20'000;
  const auto make_id = [](int number) { return make_random_bytes(8, number); };
  for (int number = 1; number <= kIdCount; ++number) {
    write_request(make_id(number));
    if (number % (kIdCount / 16) == 0) save_checkpoint();
  }
  // Another leader halves the share of this one.
  ++context_.counters.serving_store_count;
  const size_t initial_cache_bytes = context_.budget.row_caches / 2;
  store_.set_serving(true);
  poll_until([&] {
    return context_.unfinished_table_job_count == 0 &&
           std::ranges::all_of(get_version()->runs[kRequestFamily],
                               [](const tideline::Run& run) { return run.tables.back().filter != nullptr; });
  });
  const size_t max_filter_bytes =
      context_.budget.filters + context_.get_borrowable_filter_bytes(StoreReadMode::kAll);
  ASSERT_LT(max_filter_bytes, 2 * kIdCount * 3 / 4);
  poll_until([&] { return context_.counters.filter_bytes <= max_filter_bytes; });
  EXPECT_GT(context_.counters.filter_bytes, 2 * context_.budget.filters);
  EXPECT_LT(context_.get_row_cache_share(), initial_cache_bytes - context_.budget.filters / 2);
  int disk_read_count = 0;
  for (int number = 1; number <= kProbeCount; ++number) {
    disk_read_count += !store_.read_cached(make_key("p", make_id(-number), RowKind::kRequest));
    ASSERT_FALSE(
        store_.read_cached(make_key("p", make_id(number * (kIdCount / kProbeCount)), RowKind::kRequest)));
  }
  EXPECT_LT(disk_read_count, kProbeCount / 8);
  store_.set_serving(false);
  poll_until([&] { return context_.counters.filter_bytes == 0; });
}

TEST_F(DeepStoreTest, TimeOrderedIdsLeaveABoundedNumberOfSmallFiles) {
  constexpr int kIdsPerFlush = 40;
  constexpr int kFlushCount = 420;
  const auto make_id = [](int number) {
    return fmt::format("{:08}", number) + make_random_bytes(16, number);
  };
  for (int number = 1; number <= kFlushCount * kIdsPerFlush; ++number) {
    write_request(make_id(number));
    if (number % kIdsPerFlush != 0) continue;
    save_checkpoint();
    wait_for_merges();
    if (number == 200 * kIdsPerFlush) {
      EXPECT_EQ(context_.counters.compacted_bytes, 0U);
    }
  }
  size_t table_count = 0;
  get_version()->visit_tables([&](const auto& /*table*/) { ++table_count; });
  EXPECT_LT(table_count, 256 + 64);
  for (int number = 1; number <= kFlushCount * kIdsPerFlush; number += 13)
    ASSERT_NE(read_value(kRequestTree, make_key("p", make_id(number), RowKind::kRequest)), encode(Value{}));
}

TEST(PoorlyFilteredRunsTest, AreMergedEarlyOnlyIfThatSavesManyReads) {
  std::vector<RunSummary> runs = {{1 << 20, "a", "z", 0.001}};
  runs.resize(4, {1 << 30, "a", "z", 0.4});
  const RunWindow window = pick_poorly_filtered_runs(runs, UINT64_MAX);
  EXPECT_EQ(window.first_index, 1U);
  EXPECT_EQ(window.run_count, 3U);
  EXPECT_EQ(pick_poorly_filtered_runs(runs, 1 << 30).run_count, 0U);
  for (RunSummary& run : runs) run.reads_per_new_id /= 10;
  EXPECT_EQ(pick_poorly_filtered_runs(runs, UINT64_MAX).run_count, 0U);
}

TEST(PoorlyFilteredRunsTest, TwoAreMergedUnlessOneIsMuchLarger) {
  std::vector<RunSummary> runs = {{100 << 20, "a", "z", 0.2}, {250 << 20, "a", "z", 0.4}};
  EXPECT_EQ(pick_poorly_filtered_runs(runs, UINT64_MAX).run_count, 2U);
  runs.back().size = 350 << 20;
  EXPECT_EQ(pick_poorly_filtered_runs(runs, UINT64_MAX).run_count, 0U);
}

TEST(OpenTableCacheTest, ANewFileReplacesOneThatWasNotUsedAgain) {
  std::atomic<size_t> file_count = 0;
  std::atomic<size_t> memory_bytes = 0;
  OpenTableCache cache(3, 1000, file_count, memory_bytes);
  std::array<OpenTableCache::Slot, 5> slots;
  // The cache never looks into a file.
  const auto owner = std::make_shared<char>();
  const std::shared_ptr<const TableFile> file(owner, reinterpret_cast<const TableFile*>(owner.get()));
  for (size_t index = 0; index < 3; ++index) ASSERT_TRUE(cache.add_file(slots[index], file, 300));
  ASSERT_NE(slots[0].get_file(), nullptr);
  EXPECT_TRUE(cache.add_file(slots[3], file, 10));
  EXPECT_EQ(slots[1].get_file(), nullptr);
  EXPECT_NE(slots[0].get_file(), nullptr);
  EXPECT_FALSE(cache.add_file(slots[4], file, 1001));
  EXPECT_TRUE(cache.add_file(slots[4], file, 995));
  EXPECT_EQ(file_count, 1U);
  EXPECT_NE(cache.remove_file(slots[4]), nullptr);
  EXPECT_EQ(memory_bytes, 0U);
}

}  // namespace
}  // namespace tideline
