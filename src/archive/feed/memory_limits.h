// How the feed of an archiver divides its 1 GiB of memory.
#pragma once

#include <cstddef>

namespace tideline::archive {

// A thread of a reader waits for one replica or object at a time. Each has its own heap.
constexpr size_t kMaxReaderThreadCount = 64;
constexpr size_t kMinReaderThreadCount = 12;

// The recent transactions, which the streams that keep up share, including the next kind.
constexpr size_t kMaxLiveStepBytes = size_t{256} << 20;
// The transactions that wait for a late shard.
constexpr size_t kMaxLiveUnresolvedBytes = size_t{192} << 20;
// The undecoded epochs of all shards together.
constexpr size_t kMaxLiveEpochBytes = size_t{64} << 20;

// The readers of the streams that are behind.
constexpr size_t kMaxCatchUpFeedCount = 16;
// The unresolved transactions of each of them.
constexpr size_t kMaxLaggingTransactionBytes = size_t{4} << 20;
// The steps that all of them together keep for their slower streams.
constexpr size_t kMaxLaggingStepBytes = size_t{64} << 20;
// The undecoded epochs of all of them together.
constexpr size_t kMaxLaggingEpochBytes = size_t{128} << 20;

constexpr size_t kMaxCachedLogBytes = size_t{192} << 20;
// The log objects that are being read. A read briefly has up to three copies of its object.
constexpr size_t kMaxLoadingLogBytes = size_t{32} << 20;

// Selects how much free memory the allocators keep. See configure_process_allocator.
constexpr size_t kAllocatorBudgetBytes = size_t{480} << 20;

}  // namespace tideline::archive
