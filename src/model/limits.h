// Limits on requests and results. docs/reference/limits.md states them for users.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tideline {

constexpr size_t kMaxPartitionBytes = 1024;
// The cluster keeps its own rows in a longer partition, which no client can name. Shard 0 has it, and sums,
// exports and the feed skip it.
constexpr bool is_system_partition(std::string_view partition) {
  return partition.size() > kMaxPartitionBytes;
}
// A stamped put appends this many bytes to its item: a commit stamp and a two-byte operation index.
constexpr size_t kStampSuffixBytes = 16;
constexpr size_t kMaxStampedPrefixBytes = 1024;
constexpr size_t kMaxItemBytes = kMaxStampedPrefixBytes + kStampSuffixBytes;
constexpr size_t kMaxValueBytes = size_t{1} << 20;
constexpr size_t kMaxRequestIdBytes = 255;
// The libraries reserve such items in the id_partition of an interactive transaction. They hold no balance.
constexpr std::string_view kGuardItemPrefix = "\xFFtideline/request/";
constexpr size_t kMaxOperationCount = 20'000;
constexpr size_t kMaxTransactionBytes = size_t{8} << 20;
// In all expressions of one operation.
constexpr size_t kMaxExpressionNodeCount = 64;
// Scans and range checks.
constexpr size_t kMaxRangeOperationCount = 1000;
constexpr size_t kMaxScanLimit = 10'000;
// All results of one transaction. A transaction that exceeds it is rejected.
constexpr size_t kMaxResultBytes = size_t{8} << 20;
// On one shard: the stored values that a transaction reads or checks, and the values that its appends
// produce. A transaction that exceeds either is rejected.
constexpr size_t kMaxReadBytes = size_t{64} << 20;
constexpr size_t kMaxAppendedBytes = size_t{16} << 20;

constexpr uint32_t kDefaultMaxStalenessMs = 2000;
// A pinned snapshot is released this long after its last read.
constexpr uint32_t kPinLeaseMs = 15'000;
// In the whole cluster.
constexpr size_t kMaxPinCount = 128;
constexpr size_t kMaxCursorBytes = 4096;

}  // namespace tideline
