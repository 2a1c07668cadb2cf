#include "server/runtime/large_block_heap.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <random>
#include <thread>

namespace tideline {
namespace {

constexpr size_t kPageBytes = LargeBlockHeap::kPageBytes;

size_t get_resident_bytes(std::span<char> region) {
  std::vector<unsigned char> flags(region.size() / getpagesize());
  EXPECT_EQ(mincore(region.data(), region.size(), flags.data()), 0);
  return std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; }) * getpagesize();
}

TEST(LargeBlockHeapTest, MergesFreeNeighborsAndReportsExhaustion) {
  LargeBlockHeap heap(6 * kPageBytes, 0);
  void* first = heap.allocate_block(kPageBytes + 1);
  void* second = heap.allocate_block(2 * kPageBytes);
  ASSERT_NE(heap.allocate_block(2 * kPageBytes), nullptr);
  EXPECT_EQ(heap.allocate_block(1), nullptr);
  heap.free_block(first);
  EXPECT_EQ(heap.allocate_block(4 * kPageBytes), nullptr);
  heap.free_block(second);
  EXPECT_EQ(heap.allocate_block(4 * kPageBytes), first);
}

TEST(LargeBlockHeapTest, ScatteredChunksAreAlignedAndKeepOnlyTheirOwnPagesResident) {
  constexpr size_t kChunkBytes = 16 << 10;
  constexpr size_t kChunkCount = 64;
  LargeBlockHeap heap(kChunkCount * kChunkBytes, 0, kChunkBytes);
  std::vector<void*> chunks;
  while (void* chunk = heap.allocate_block(kChunkBytes)) {
    EXPECT_EQ(reinterpret_cast<uintptr_t>(chunk) % kChunkBytes, 0U);
    chunks.push_back(std::memset(chunk, 1, kChunkBytes));
  }
  ASSERT_EQ(chunks.size(), kChunkCount);
  for (size_t index = 0; index < kChunkCount; ++index) {
    if (index % 8 != 0) heap.free_block(chunks[index]);
  }
  EXPECT_EQ(get_resident_bytes(heap.get_region()), kChunkCount / 8 * kChunkBytes);
  EXPECT_EQ(heap.allocate_block(kChunkBytes), chunks[1]);
}

// Returns the bytes of `region` that have the advice MADV_HUGEPAGE.
size_t get_huge_page_bytes(std::span<char> region) {
  std::ifstream smaps("/proc/self/smaps");
  size_t byte_count = 0;
  uintptr_t start = 0;
  uintptr_t end = 0;
  for (std::string line; std::getline(smaps, line);) {
    if (const size_t dash = line.find('-'); dash < line.find(' ')) {
      start = std::stoull(line, nullptr, 16);
      end = std::stoull(line.substr(dash + 1), nullptr, 16);
    } else if (line.starts_with("VmFlags:") && line.find(" hg") != std::string::npos &&
               start - reinterpret_cast<uintptr_t>(region.data()) < region.size()) {
      byte_count += end - start;
    }
  }
  return byte_count;
}

TEST(LargeBlockHeapTest, UsesHugePagesOnlyWithinABlock) {
  if (access("/sys/kernel/mm/transparent_hugepage", F_OK) != 0) GTEST_SKIP() << "no transparent huge pages";
  constexpr size_t kBlockBytes = 16 << 20;
  LargeBlockHeap heap(2 * kBlockBytes, 0);
  void* block = std::memset(heap.allocate_block(kBlockBytes), 1, kBlockBytes);
  EXPECT_GE(get_huge_page_bytes(heap.get_region()), kBlockBytes - (2 << 20));
  EXPECT_EQ(get_resident_bytes(heap.get_region()), kBlockBytes);
  heap.free_block(block);
  EXPECT_EQ(get_huge_page_bytes(heap.get_region()), 0U);
  EXPECT_EQ(get_resident_bytes(heap.get_region()), 0U);
}

TEST(LargeBlockHeapTest, KeepsConcurrentBlocksIntactAndReleasesFreeMemoryPastTheLimit) {
  constexpr size_t kMaxCachedBytes = 3 * kPageBytes;
  LargeBlockHeap heap(256 * kPageBytes, kMaxCachedBytes);
  std::vector<std::jthread> threads;
  for (char pattern = 1; pattern <= 4; ++pattern) {
    threads.emplace_back([&heap, pattern] {
      std::mt19937 random(pattern);
      for (int round = 0; round < 200; ++round) {
        const size_t size = 1 + random() % (8 * kPageBytes);
        auto* block = static_cast<char*>(heap.allocate_block(size));
        std::memset(block, pattern, size);
        std::this_thread::yield();
        ASSERT_EQ(std::string_view(block, size).find_first_not_of(pattern), std::string_view::npos);
        heap.free_block(block);
      }
    });
  }
  threads.clear();
  EXPECT_GT(get_resident_bytes(heap.get_region()), 0);
  EXPECT_LE(get_resident_bytes(heap.get_region()), kMaxCachedBytes);
}

}  // namespace
}  // namespace tideline
