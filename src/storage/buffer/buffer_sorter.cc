#include "storage/buffer/buffer_sorter.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/unaligned_word.h"
#include "storage/io/processor_yield.h"
#include "storage/row/family.h"

namespace tideline {
namespace {

using EntrySpan = std::span<SortEntry>;

// Prefetches that miss the TLB overlap only if they are adjacent, so they are issued in bursts.
constexpr size_t kPrefetchBurstCount = 32;
constexpr size_t kMaxInsertionSortCount = 24;
// The rows of this many bytes give a bucket of about 2,000 entries.
constexpr size_t kBucketRowBytes = size_t{256} << 10;
constexpr int kMaxBucketBits = 8;
constexpr uint64_t kTagBits = UINT64_MAX << 8 * (sizeof(uint64_t) - sizeof(PartitionTag));

// A stable LSD radix sort by the highest bits in which the prefixes differ, as many as separate most entries.
// Returns the mask of the bits that are then in order, or 0 if all prefixes are equal.
uint64_t sort_by_high_bits(EntrySpan entries, SortEntry* scratch) {
  constexpr int kMaxDigitBits = 11;
  uint64_t varying_bits = 0;
  for (const SortEntry& entry : entries) varying_bits |= entry.prefix ^ entries.front().prefix;
  if (varying_bits == 0) return 0;
  const int digit_bits = std::min<int>(std::bit_width(entries.size()) / 2 + 2, kMaxDigitBits);
  const int shift = std::max<int>(static_cast<int>(std::bit_width(varying_bits)) - 2 * digit_bits, 0);
  const size_t digit_count = size_t{1} << digit_bits;
  const auto get_digit = [=](const SortEntry& entry, int index) {
    return entry.prefix >> (shift + index * digit_bits) & (digit_count - 1);
  };
  std::array<std::array<uint32_t, 1 << kMaxDigitBits>, 2> offsets;
  for (auto& counts : offsets) std::fill_n(counts.begin(), digit_count, 0);
  for (const SortEntry& entry : entries) {
    ++offsets[0][get_digit(entry, 0)];
    ++offsets[1][get_digit(entry, 1)];
  }
  for (auto& counts : offsets)
    std::exclusive_scan(counts.begin(), counts.begin() + digit_count, counts.begin(), 0U);
  for (const SortEntry& entry : entries) scratch[offsets[0][get_digit(entry, 0)]++] = entry;
  for (const SortEntry& entry : EntrySpan(scratch, entries.size()))
    entries[offsets[1][get_digit(entry, 1)]++] = entry;
  return UINT64_MAX << shift;
}

// Returns the entries around `index` whose prefixes agree in the bits of `mask`.
EntrySpan get_group(EntrySpan entries, size_t index, uint64_t mask) {
  const auto is_member = [&, prefix = entries[index].prefix](size_t other_index) {
    return ((entries[other_index].prefix ^ prefix) & mask) == 0;
  };
  size_t begin = index;
  size_t end = index + 1;
  while (begin > 0 && is_member(begin - 1)) --begin;
  while (end < entries.size() && is_member(end)) ++end;
  return entries.subspan(begin, end - begin);
}

void sort_by_insertion(EntrySpan entries, auto is_less) {
  for (size_t end = 1; end < entries.size(); ++end) {
    const SortEntry entry = entries[end];
    size_t index = end;
    for (; index > 0 && is_less(entry, entries[index - 1]); --index) entries[index] = entries[index - 1];
    entries[index] = entry;
  }
}

// A stable sort that reads no row.
void sort_by_prefixes(EntrySpan entries, SortEntry* scratch) {
  if (entries.size() <= kMaxInsertionSortCount) {
    return sort_by_insertion(
        entries, [](const SortEntry& left, const SortEntry& right) { return left.prefix < right.prefix; });
  }
  const uint64_t mask = sort_by_high_bits(entries, scratch);
  for (size_t index = 1; index < entries.size(); ++index) {
    if (entries[index].prefix >= entries[index - 1].prefix) [[likely]]
      continue;
    const EntrySpan group = get_group(entries, index, mask);
    sort_by_prefixes(group, scratch);
    index = group.end() - entries.begin();
  }
}

// Calls `visit` with each entry and its key.
void visit_keys(EntrySpan entries, auto visit) {
  while (!entries.empty()) {
    const EntrySpan burst = entries.first(std::min(kPrefetchBurstCount, entries.size()));
    for (const SortEntry& entry : burst) prefetch_buffered_row(entry.row);
    for (SortEntry& entry : burst) visit(entry, entry.row->get_key());
    entries = entries.subspan(burst.size());
    if (!entries.empty()) yield_processor_periodically();
  }
}

// Replaces the prefixes with the bytes after those that all keys share. Returns false if the keys are equal.
bool load_distinguishing_prefixes(EntrySpan entries) {
  std::string_view common_prefix = entries.front().row->get_key();
  size_t max_key_size = 0;
  visit_keys(entries, [&](const SortEntry&, std::string_view key) {
    common_prefix = common_prefix.substr(0, get_common_prefix_size(common_prefix, key));
    max_key_size = std::max(max_key_size, key.size());
  });
  if (max_key_size == common_prefix.size()) return false;
  visit_keys(entries, [&](SortEntry& entry, std::string_view key) {
    entry.prefix = load_key_prefix(key.substr(common_prefix.size()));
  });
  return true;
}

// A stable sort by whole keys, which overwrites the prefixes.
void sort_by_keys(EntrySpan entries, SortEntry* scratch, int depth = 0) {
  constexpr int kMaxDepth = 16;
  constexpr size_t kMaxComparedCount = 4;
  const auto is_before = [](const SortEntry& left, const SortEntry& right) {
    return is_key_less(left.row->get_key(), right.row->get_key());
  };
  if (entries.size() <= kMaxComparedCount) return sort_by_insertion(entries, is_before);
  if (!load_distinguishing_prefixes(entries)) return;
  sort_by_prefixes(entries, scratch);
  // The prefixes are still equal if the keys differ only after zero bytes, which look like padding.
  if (entries.front().prefix == entries.back().prefix || depth == kMaxDepth)
    return std::stable_sort(entries.begin(), entries.end(), is_before);
  while (!entries.empty()) {
    const EntrySpan group = get_group(entries, 0, UINT64_MAX);
    sort_by_keys(group, scratch, depth + 1);
    entries = entries.subspan(group.size());
  }
}

// Calls `visit` with the first key of each extent.
void visit_sampled_keys(std::span<const RowExtent> extents, auto visit) {
  for (const RowExtent& extent : extents) {
    if (extent.begin != extent.end) visit(reinterpret_cast<const BufferedRow*>(extent.begin)->get_key());
  }
}

struct KeyDescription {
  uint64_t prefix;
  size_t group_index;
};

// The prefix is the partition's tag, and a guess of the order within the partition: the start of an item, or
// the clock of a stamped one. Adding `clock_offset` keeps the clocks of one buffer from wrapping around.
KeyDescription describe_item_key(std::string_view key, uint64_t clock_offset) {
  const uint64_t tag = load_key_prefix(key) & kTagBits;
  if (get_family(kItemTree, key) == kStampedFamily)
    return {tag | ((load_stamp_clock(key) + clock_offset) << 1 & ~kTagBits), 1};
  const size_t head_size = get_partition_prefix(key).size();
  // The row's clock follows, so these bytes exist.
  const uint64_t item_start = __builtin_bswap64(load_word(key.data() + head_size));
  const size_t byte_count = std::min(key.size() - head_size, sizeof(uint32_t));
  return {tag | (item_start & ~(UINT64_MAX >> 8 * byte_count)) >> 32, 0};
}

// The prefix is the bytes after `common_prefix`, which almost all keys have.
KeyDescription describe_any_key(std::string_view key, std::string_view common_prefix) {
  if (get_common_prefix_size(key, common_prefix) < common_prefix.size()) [[unlikely]]
    return {key < common_prefix ? 0 : UINT64_MAX, 0};
  return {load_key_prefix(key.substr(common_prefix.size())), 0};
}

}  // namespace

[[gnu::flatten]] void BufferSorter::fill_buckets(std::span<const RowExtent> extents, size_t group_count,
                                                 auto describe_key) {
  const uint64_t exact_bits = exact_bits_;
  uint64_t min_prefix = UINT64_MAX;
  uint64_t max_prefix = 0;
  visit_sampled_keys(extents, [&](std::string_view key) {
    const uint64_t prefix = describe_key(key).prefix & exact_bits;
    min_prefix = std::min(min_prefix, prefix);
    max_prefix = std::max(max_prefix, prefix);
  });
  if (min_prefix > max_prefix) return;
  size_t row_bytes = 0;
  for (const RowExtent& extent : extents) row_bytes += extent.end - extent.begin;
  const int bucket_bits =
      std::clamp<int>(std::bit_width(row_bytes / group_count / kBucketRowBytes), 1, kMaxBucketBits);
  const int shift = std::max<int>(static_cast<int>(std::bit_width(max_prefix - min_prefix)) - bucket_bits, 0);
  buckets_.resize(group_count << bucket_bits);
  Bucket* const buckets = buckets_.data();
  const auto add_row = [&](const BufferedRow& row) {
    const auto [prefix, group_index] = describe_key(row.get_key());
    const uint64_t offset = std::min(std::max(prefix & exact_bits, min_prefix), max_prefix) - min_prefix;
    Bucket& bucket = buckets[group_index << bucket_bits | offset >> shift];
    if (bucket.next_entry == bucket.end_entry) [[unlikely]]
      add_chunk(bucket);
    prefetch_memory(bucket.next_entry + kCacheLineBytes / sizeof(SortEntry));
    *bucket.next_entry++ = {prefix & ~kReplacedBit, &row};
  };
  for (const RowExtent& extent : extents) {
    if (&extent != &extents.back()) prefetch_bytes((&extent + 1)->begin, kRowPrefetchDistance);
    visit_rows(extent, add_row);
    yield_processor_periodically();
  }
}

BufferSorter::BufferSorter(std::span<const RowExtent> extents, RowOrder order, SortMemory& memory)
    : memory_(memory), exact_bits_(order == RowOrder::kByKey ? ~kReplacedBit : kTagBits) {
  if (order == RowOrder::kByFamilyAndKey) {
    // Puts the first row's clock at an eighth of the 31 bits.
    uint64_t clock_offset = uint64_t{1} << 28;
    if (!extents.empty() && extents.front().begin != extents.front().end)
      clock_offset -= reinterpret_cast<const BufferedRow*>(extents.front().begin)->get_clock();
    fill_buckets(extents, 2, [=](std::string_view key) { return describe_item_key(key, clock_offset); });
    return;
  }
  std::optional<std::string_view> sampled_prefix;
  visit_sampled_keys(extents, [&](std::string_view key) {
    sampled_prefix = key.substr(0, get_common_prefix_size(sampled_prefix.value_or(key), key));
  });
  // Few samples may share more than most keys do.
  constexpr size_t kMinSampleCount = 8;
  const std::string_view common_prefix = extents.size() >= kMinSampleCount ? sampled_prefix.value_or("") : "";
  fill_buckets(extents, 1, [=](std::string_view key) { return describe_any_key(key, common_prefix); });
}

[[gnu::noinline]] void BufferSorter::add_chunk(Bucket& bucket) {
  const size_t slab_index = chunk_count_ / SortMemory::kSlabChunkCount;
  if (slab_index == memory_.slabs.size())
    memory_.slabs.push_back(std::make_unique_for_overwrite<SortMemory::Slab>());
  SortMemory::Chunk& chunk = (*memory_.slabs[slab_index])[chunk_count_++ % SortMemory::kSlabChunkCount];
  (bucket.last_chunk != nullptr ? bucket.last_chunk->next : bucket.first_chunk) = &chunk;
  bucket.last_chunk = &chunk;
  bucket.next_entry = chunk.entries.begin();
  bucket.end_entry = chunk.entries.end();
}

std::span<SortEntry> BufferSorter::sort_next_bucket() {
  while (next_bucket_index_ < buckets_.size()) {
    const Bucket& bucket = buckets_[next_bucket_index_++];
    if (bucket.first_chunk == nullptr) continue;
    const EntrySpan entries = collect_entries(bucket);
    sort_by_prefixes(entries, memory_.scratch.data());
    order_ties(entries);
    return entries;
  }
  return {};
}

std::span<SortEntry> BufferSorter::collect_entries(const Bucket& bucket) {
  size_t count = bucket.next_entry - bucket.last_chunk->entries.data();
  for (const auto* chunk = bucket.first_chunk; chunk != bucket.last_chunk; chunk = chunk->next) {
    prefetch_object(chunk);
    count += chunk->entries.size();
  }
  if (count > memory_.entries.size()) {
    memory_.entries = std::vector<SortEntry>(count + count / 8);
    memory_.scratch = std::vector<SortEntry>(memory_.entries.size());
    memory_.tie_indexes = std::vector<uint32_t>(memory_.entries.size());
  }
  SortEntry* end = memory_.entries.data();
  for (const auto* chunk = bucket.first_chunk; chunk != bucket.last_chunk; chunk = chunk->next)
    end = std::copy(chunk->entries.begin(), chunk->entries.end(), end);
  std::copy(bucket.last_chunk->entries.begin(), bucket.next_entry, end);
  return {memory_.entries.data(), count};
}

// `entries` are sorted by their prefixes.
void BufferSorter::order_ties(EntrySpan entries) {
  // Lists the entries that tie with their successors, without a branch, which would be unpredictable.
  uint32_t* const ties = memory_.tie_indexes.data();
  size_t tie_count = 0;
  for (size_t index = 0; index + 1 < entries.size(); ++index) {
    ties[tie_count] = index;
    tie_count += ((entries[index].prefix ^ entries[index + 1].prefix) & exact_bits_) == 0 ? 1 : 0;
  }
  for (size_t tie = 0, prefetched_end = 0; tie < tie_count;) {
    if (tie + kPrefetchBurstCount / 2 >= prefetched_end && prefetched_end < tie_count) {
      if (prefetched_end % (64 * kPrefetchBurstCount) == 0) yield_processor_periodically();
      for (const size_t end = std::min(prefetched_end + kPrefetchBurstCount, tie_count); prefetched_end < end;
           ++prefetched_end) {
        for (const SortEntry& entry : entries.subspan(ties[prefetched_end], 2))
          prefetch_buffered_row(entry.row);
      }
    }
    const size_t index = ties[tie++];
    const std::string_view key = entries[index].row->get_key();
    const std::string_view next_key = entries[index + 1].row->get_key();
    const int order = key.compare(next_key);
    entries[index].prefix = (entries[index].prefix & ~kReplacedBit) | (order == 0 ? kReplacedBit : 0);
    if (order <= 0) [[likely]]
      continue;
    // If the guesses differ, they are wrong. Either group is sorted at most once, and then compared again.
    const bool is_guess_wrong = ((entries[index].prefix ^ entries[index + 1].prefix) & ~kReplacedBit) != 0;
    const uint64_t mask = is_guess_wrong ? exact_bits_ : ~kReplacedBit;
    const uint64_t prefix = entries[index].prefix & mask;
    const EntrySpan group = get_group(entries, index, mask);
    sort_by_keys(group, memory_.scratch.data());
    for (SortEntry& entry : group) entry.prefix = prefix;
    while (tie > 0 && &entries[ties[tie - 1] + 1] >= group.data()) --tie;
  }
}

}  // namespace tideline
