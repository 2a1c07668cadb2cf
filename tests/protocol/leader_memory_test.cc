// The heap memory that a leader's executor holds outside of the node's pools.
#include <malloc.h>

#include "base/hash.h"
#include "protocol/test_executor.h"

namespace tideline {
namespace {

constexpr size_t kValueBytes = size_t{900} << 10;

// With a sanitizer's allocator, the result is constant.
size_t get_heap_bytes() {
  const auto statistics = mallinfo2();
  return statistics.uordblks + statistics.hblkhd;
}

TEST(LeaderMemoryTest, AppliedWriteLeavesNoLargeBuffer) {
  TestExecutor leader;
  const std::string value(kValueBytes, 'v');
  TestExecutor other_leader;
  const auto apply_write = [&](TestExecutor& executor) {
    executor.run_piece({make_operation(OperationKind::kPut, "a", Value::make_bytes(value))});
    executor.apply_epoch();
  };
  // This grows the buffers that all replicas of the thread share. The first write may double and so free one.
  for (int round = 0; round < 2; ++round) apply_write(other_leader);
  const size_t initial_bytes = get_heap_bytes();
  apply_write(leader);
  // Frees the store's copy.
  leader.store.write_row({RowKind::kItem, "0/p", "a"}, Value());
  EXPECT_LT(get_heap_bytes(), initial_bytes + kValueBytes / 2);
}

TEST(LeaderMemoryTest, NewLeaderCopiesAnUnappliedRowOnce) {
  TestExecutor leader;
  const std::string value(kValueBytes, 'v');
  const size_t initial_bytes = get_heap_bytes();
  leader.executor.restore_resolved_row({RowKind::kItem, "0/p", "a", hash_bytes("0/p")},
                                       Value::make_bytes(std::string(value)), 1);
  EXPECT_LT(get_heap_bytes(), initial_bytes + kValueBytes * 3 / 2);
  const Operation check = make_operation(OperationKind::kCheckEquals, "a", Value::make_bytes(value));
  EXPECT_EQ(leader.run_piece({check}).summary, "passed");
}

}  // namespace
}  // namespace tideline
