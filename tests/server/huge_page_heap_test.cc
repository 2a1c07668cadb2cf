#include "server/runtime/huge_page_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>
#include <thread>

#include "support/wait_until.h"

namespace tideline {
namespace {

constexpr size_t kPageBytes = HugePageHeap::kPageBytes;

void* wait_for_block(HugePageHeap& heap, size_t size) {
  void* block = nullptr;
  EXPECT_TRUE(wait_until([&] { return (block = heap.allocate_block(size)) != nullptr; }));
  return block;
}

TEST(HugePageHeap, FaultsPagesInOnlyAfterADemandAndUpToItsLimit) {
  HugePageHeap heap(2 * kPageBytes + 1);
  EXPECT_EQ(heap.get_resident_bytes(), 0);
  EXPECT_EQ(heap.allocate_block(kPageBytes), nullptr);
  void* first_page = wait_for_block(heap, kPageBytes);
  void* second_page = wait_for_block(heap, kPageBytes);
  EXPECT_NE(first_page, second_page);
  EXPECT_EQ(heap.allocate_block(1), nullptr);
  EXPECT_EQ(heap.get_resident_bytes(), 2 * kPageBytes);
  heap.free_block(first_page);
  EXPECT_EQ(heap.allocate_block(kPageBytes), first_page);
}

TEST(HugePageHeap, MergesPagesIntoLargerBlocks) {
  HugePageHeap heap(3 * kPageBytes);
  std::array<void*, 3> pages{};
  for (void*& page : pages) page = wait_for_block(heap, kPageBytes);
  for (void* page : pages) heap.free_block(page);
  EXPECT_EQ(heap.allocate_block(HugePageHeap::kMaxBlockBytes), nullptr);
  EXPECT_EQ(heap.allocate_block(2 * kPageBytes), heap.get_region().data());
  EXPECT_EQ(heap.allocate_block(kPageBytes), &heap.get_region()[2 * kPageBytes]);
}

TEST(HugePageHeap, HasNoBlockBelowOnePage) {
  HugePageHeap heap(kPageBytes - 1);
  EXPECT_TRUE(heap.get_region().empty());
  EXPECT_EQ(heap.allocate_block(1), nullptr);
}

// Keeps up to 40 random blocks, each filled with a byte of its own.
void exchange_random_blocks(HugePageHeap& heap, unsigned seed) {
  std::mt19937 random(seed);
  std::vector<std::pair<std::span<char>, char>> blocks(40);
  const auto free_block = [&](std::span<char>& block, char content) {
    EXPECT_EQ(std::ranges::count(block, content), block.size());
    if (!block.empty()) heap.free_block(std::exchange(block, {}).data());
  };
  for (int step = 0; step < 2000; ++step) {
    auto& [block, content] = blocks[random() % blocks.size()];
    free_block(block, content);
    const size_t size = 1 + random() % (size_t{2048} << random() % 7);
    auto* bytes = static_cast<char*>(heap.allocate_block(size));
    if (bytes == nullptr) continue;
    EXPECT_EQ(reinterpret_cast<uintptr_t>(bytes) % std::bit_ceil(size), 0);
    block = {bytes, size};
    content = static_cast<char>(random());
    std::ranges::fill(block, content);
  }
  for (auto& [block, content] : blocks) free_block(block, content);
}

TEST(HugePageHeap, KeepsBlocksDisjointAndMergesThemAgain) {
  HugePageHeap heap(kPageBytes);
  heap.free_block(wait_for_block(heap, 1));
  std::thread other_thread([&] { exchange_random_blocks(heap, 1); });
  exchange_random_blocks(heap, 2);
  other_thread.join();
  EXPECT_EQ(heap.allocate_block(kPageBytes), heap.get_region().data());
}

}  // namespace
}  // namespace tideline
