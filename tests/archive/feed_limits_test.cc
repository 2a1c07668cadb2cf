// The parts that bound the memory and the requests of the streams that are behind.
#include <gtest/gtest.h>

#include <thread>

#include "archive/feed/log_cache.h"
#include "archive/feed/read_ahead_window.h"
#include "archive/feed/shared_clock_reader.h"
#include "archive/feed/weighted_semaphore.h"

namespace tideline::archive {
namespace {

TEST(LogCacheTest, EvictsTheLeastRecentlyUsedObject) {
  LogCache cache(250'000);
  std::vector<EpochIndex> loaded_indexes;
  for (const EpochIndex index : {1, 2, 1, 3, 1, 2}) {
    cache.read_log({0, index, index}, [&] {
      loaded_indexes.push_back(index);
      return LogObject{.epochs = {{index, 1, std::make_shared<const std::string>(100'000, 'x')}}};
    });
  }
  EXPECT_EQ(loaded_indexes, (std::vector<EpochIndex>{1, 2, 3, 2}));
}

TEST(LogCacheTest, LoadsAnObjectOnceForAllThreadsAndCachesNoFailure) {
  LogCache cache(250'000);
  EXPECT_THROW(cache.read_log({}, []() -> LogObject { throw std::runtime_error("outage"); }),
               std::runtime_error);
  std::atomic<int> load_count = 0;
  const auto load_log = [&] {
    ++load_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return LogObject();
  };
  std::vector<std::jthread> threads;
  while (threads.size() < 8) threads.emplace_back([&] { cache.read_log({}, load_log); });
  threads.clear();
  EXPECT_EQ(load_count, 1);
}

TEST(WeightedSemaphoreTest, AStoppedWaiterAcquiresNothingAndBlocksNoOther) {
  WeightedSemaphore semaphore(10);
  ASSERT_TRUE(semaphore.acquire_weight(6, {}));
  std::jthread waiter(
      [&](const std::stop_token& token) { EXPECT_FALSE(semaphore.acquire_weight(5, token)); });
  std::jthread other([&] { EXPECT_TRUE(semaphore.acquire_weight(4, {})); });
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  waiter.request_stop();
  waiter.join();
  other.join();
  semaphore.release_weight(10);
  EXPECT_TRUE(semaphore.acquire_weight(10, {}));
}

TEST(SharedClockReaderTest, ReadsOneAtATimeAndNeverReturnsAClockFromBeforeTheCall) {
  std::atomic<uint64_t> clock = 0;
  std::atomic<int> active_read_count = 0;
  SharedClockReader reader([&] {
    EXPECT_EQ(++active_read_count, 1);
    const uint64_t result = clock;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    --active_read_count;
    return result;
  });
  std::vector<std::jthread> threads;
  while (threads.size() < 8) {
    threads.emplace_back([&] {
      for (int number = 0; number < 20; ++number) {
        const uint64_t call_clock = ++clock;
        EXPECT_GE(reader.read_clock(), call_clock);
      }
    });
  }
}

TEST(ReadAheadWindowTest, IsFullUntilEnoughEpochsAreReleased) {
  ReadAheadWindow window(100);
  window.add_epochs(1, 60);
  EXPECT_FALSE(window.is_full());
  for (const uint64_t clock : {2, 3, 4}) window.add_epochs(clock, 60);
  window.release_epochs(2);
  EXPECT_TRUE(window.is_full());
  window.release_epochs(3);
  EXPECT_FALSE(window.is_full());
}

}  // namespace
}  // namespace tideline::archive
