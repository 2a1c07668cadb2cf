#include "server/runtime/process_allocator.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

namespace tideline {
namespace {

constexpr int64_t kMebibyte = int64_t{1} << 20;

int64_t read_resident_bytes() {
  int64_t virtual_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

// Exits with the MiB that stay resident after a burst of 64 MiB of small blocks, of which a few survive.
[[noreturn]] void exit_with_retained_mebibytes(int64_t memory_budget_bytes) {
  configure_process_allocator(memory_budget_bytes);
  constexpr size_t kBlockBytes = 2000;
  constexpr size_t kSurvivorInterval = 2000;
  std::vector<std::string> blocks(64 * kMebibyte / kBlockBytes);
  const int64_t initial_bytes = read_resident_bytes();
  for (std::string& block : blocks) block.assign(kBlockBytes, 'x');
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (index % kSurvivorInterval != 0) std::string().swap(blocks[index]);
  }
  _exit(static_cast<int>(std::max<int64_t>(read_resident_bytes() - initial_bytes, 0) / kMebibyte));
}

TEST(ProcessAllocatorTest, BudgetUnderOneGibibyteReturnsTheMemoryOfABurstAtOnce) {
  if (TIDELINE_HAS_SANITIZER) GTEST_SKIP() << "a sanitizer replaces the allocator";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto retains_little = [](int status) { return WIFEXITED(status) && WEXITSTATUS(status) < 16; };
  EXPECT_EXIT(exit_with_retained_mebibytes(512 * kMebibyte), retains_little, "");
  EXPECT_EXIT(exit_with_retained_mebibytes(1023 * kMebibyte), retains_little, "");
}

}  // namespace
}  // namespace tideline
