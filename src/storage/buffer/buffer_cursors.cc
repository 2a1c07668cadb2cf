#include "storage/buffer/buffer_cursors.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

#include "storage/io/processor_yield.h"

namespace tideline {
namespace {

using EntrySpan = std::span<SortEntry>;

// Prefetches that miss the TLB overlap only if they are adjacent, so they are issued in bursts.
constexpr size_t kPrefetchBurstCount = 64;

// Covers a typical row without reading its size.
void prefetch_rows(EntrySpan entries) {
  for (const SortEntry& entry : entries) {
    for (const size_t offset : {8, 56, 104})
      prefetch_memory(reinterpret_cast<const char*>(entry.row) + offset);
  }
}

EntrySpan get_first_entries(EntrySpan entries, size_t max_count) {
  return entries.first(std::min(max_count, entries.size()));
}

// Copies `source` to `destination` in the stable order of `get_digit`, whose results index `offsets`. Each
// offset is then the end of its digit's entries.
void distribute_entries(EntrySpan source, SortEntry* destination, std::span<uint32_t> offsets,
                        auto get_digit) {
  std::ranges::fill(offsets, 0);
  for (const SortEntry& entry : source) ++offsets[get_digit(entry.prefix)];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const SortEntry& entry : source) destination[offsets[get_digit(entry.prefix)]++] = entry;
}

// A stable LSD radix sort by the highest bits in which the prefixes differ, as many as separate most entries.
// Returns the mask of the bits that are then in order, or 0 if all prefixes are equal.
uint64_t sort_by_high_bits(EntrySpan entries, SortEntry* scratch) {
  constexpr int kMaxDigitBits = 11;
  uint64_t varying_bits = 0;
  for (const SortEntry& entry : entries) varying_bits |= entry.prefix ^ entries.front().prefix;
  if (varying_bits == 0) return 0;
  const int digit_bits = std::min<int>(std::bit_width(entries.size()) / 2 + 2, kMaxDigitBits);
  const int shift = std::max<int>(static_cast<int>(std::bit_width(varying_bits)) - 2 * digit_bits, 0);
  const auto distribute = [digit_count = size_t{1} << digit_bits](EntrySpan source, SortEntry* destination,
                                                                  int digit_shift) {
    std::array<uint32_t, 1 << kMaxDigitBits> offsets;
    distribute_entries(source, destination, std::span(offsets).first(digit_count),
                       [=](uint64_t prefix) { return (prefix >> digit_shift) & (digit_count - 1); });
  };
  distribute(entries, scratch, shift);
  distribute({scratch, entries.size()}, entries.data(), shift + digit_bits);
  return UINT64_MAX << shift;
}

bool is_before(const SortEntry& left, const SortEntry& right) {
  return left.prefix != right.prefix ? left.prefix < right.prefix
                                     : is_key_less(left.row->get_key(), right.row->get_key());
}

// Returns the leading entries whose prefixes agree in the bits of `mask`.
EntrySpan get_first_group(EntrySpan entries, uint64_t mask) {
  size_t size = 1;
  while (size < entries.size() && ((entries[size].prefix ^ entries[0].prefix) & mask) == 0) ++size;
  return entries.first(size);
}

// Calls `visit` with each entry and its key.
void visit_keys(EntrySpan entries, auto visit) {
  while (!entries.empty()) {
    const EntrySpan burst = get_first_entries(entries, kPrefetchBurstCount);
    prefetch_rows(burst);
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

void sort_many_entries(EntrySpan entries, SortEntry* scratch, int depth);

// A stable sort by whole keys. Equal keys keep equal prefixes.
[[gnu::flatten]] void sort_entries(EntrySpan entries, SortEntry* scratch, int depth = 0) {
  constexpr size_t kMaxInsertionSortCount = 16;
  if (entries.size() > kMaxInsertionSortCount) return sort_many_entries(entries, scratch, depth);
  for (size_t end = 1; end < entries.size(); ++end) {
    const SortEntry entry = entries[end];
    size_t index = end;
    for (; index > 0 && is_before(entry, entries[index - 1]); --index) entries[index] = entries[index - 1];
    entries[index] = entry;
  }
}

[[gnu::noinline]] void sort_many_entries(EntrySpan entries, SortEntry* scratch, int depth) {
  constexpr int kMaxDepth = 16;
  uint64_t mask = sort_by_high_bits(entries, scratch);
  if (mask == 0) {
    if (!load_distinguishing_prefixes(entries)) return;
    mask = sort_by_high_bits(entries, scratch);
  }
  // The prefixes are still equal if the keys differ only after zero bytes, which look like padding.
  if (mask == 0 || depth == kMaxDepth) return std::stable_sort(entries.begin(), entries.end(), is_before);
  while (!entries.empty()) {
    const EntrySpan group = get_first_group(entries, mask);
    sort_entries(group, scratch, depth + 1);
    entries = entries.subspan(group.size());
  }
}

// Sorts in three stages. One pass splits all entries into buckets that fit the CPU's cache. A bucket is
// sorted by its high bits when the cursor reaches it. So is each group of equal bits, by whole keys, so that
// sorting and reading a row share one cache miss.
class SortedCursor final : public RowCursor {
 public:
  SortedCursor(const std::vector<RowExtent>& extents, SortMemory& memory) {
    std::vector<SortEntry>& unsorted_entries = memory.scratch;
    unsorted_entries.clear();
    uint64_t min_prefix = UINT64_MAX;
    uint64_t max_prefix = 0;
    for (const RowExtent& extent : extents) {
      visit_rows(extent, [&](const BufferedRow& row) {
        const uint64_t prefix = load_key_prefix(row.get_key());
        min_prefix = std::min(min_prefix, prefix);
        max_prefix = std::max(max_prefix, prefix);
        SortEntry& entry = unsorted_entries.emplace_back();
        entry.prefix = prefix;
        entry.row = &row;
      });
      yield_processor_periodically();
    }
    if (memory.entries.size() < unsorted_entries.size()) memory.entries.resize(unsorted_entries.size());
    entries_ = memory.entries.data();
    scratch_ = unsorted_entries.data();
    const auto range_bits = static_cast<int>(std::bit_width(max_prefix - min_prefix));
    distribute_entries(unsorted_entries, entries_, bucket_ends_,
                       [min_prefix, shift = std::max(range_bits - kBucketBits, 0)](uint64_t prefix) {
                         return (prefix - min_prefix) >> shift;
                       });
  }

  // The rows of the current key, in the order of `extents`.
  EntrySpan get_writes() const { return {entries_ + key_begin_, entries_ + next_index_}; }

  bool advance_row() override {
    key_begin_ = next_index_;
    while (true) {
      if (next_index_ == group_end_ && !sort_next_group()) return false;
      prefetch_next_rows();
      const BufferedRow& row = *entries_[next_index_++].row;
      if (next_index_ < group_end_ && entries_[next_index_].row->get_key() == row.get_key()) continue;
      key_ = row.get_key();
      value_ = row.get_value();
      return true;
    }
  }

 private:
  static constexpr int kBucketBits = 7;

  EntrySpan get_rest_of_bucket(size_t index) const { return {entries_ + index, entries_ + bucket_end_}; }

  void prefetch_next_rows() {
    if (next_index_ + kPrefetchBurstCount / 4 < prefetched_end_) return;
    const EntrySpan burst = get_first_entries(get_rest_of_bucket(prefetched_end_), kPrefetchBurstCount);
    prefetch_rows(burst);
    prefetched_end_ += burst.size();
  }

  // These two return false after the last entry.
  bool sort_next_bucket() {
    while (bucket_end_ == next_index_) {
      if (next_bucket_index_ == bucket_ends_.size()) return false;
      bucket_end_ = bucket_ends_[next_bucket_index_++];
    }
    sorted_bits_ = sort_by_high_bits(get_rest_of_bucket(next_index_), scratch_);
    prefetched_end_ = next_index_;
    prefetch_next_rows();
    return true;
  }

  bool sort_next_group() {
    if (next_index_ == bucket_end_ && !sort_next_bucket()) return false;
    const EntrySpan group = get_first_group(get_rest_of_bucket(next_index_), sorted_bits_);
    if (group.size() > 1) sort_entries(group, scratch_);
    group_end_ += group.size();
    return true;
  }

  SortEntry* entries_ = nullptr;
  SortEntry* scratch_ = nullptr;
  std::array<uint32_t, 1 << kBucketBits> bucket_ends_{};
  size_t next_bucket_index_ = 0;
  // The mask of the bits by which the current bucket is sorted.
  uint64_t sorted_bits_ = 0;
  // Indexes of entries_.
  size_t key_begin_ = 0;
  size_t next_index_ = 0;
  size_t group_end_ = 0;
  size_t prefetched_end_ = 0;
  size_t bucket_end_ = 0;
};

class ResolvingCursor final : public RowCursor {
 public:
  ResolvingCursor(const std::vector<RowExtent>& extents, SortMemory& memory, ItemResolver resolve_item)
      : rows_(extents, memory), resolve_item_(std::move(resolve_item)) {}

  bool advance_row() override {
    while (rows_.advance_row()) {
      writes_.clear();
      for (const SortEntry& entry : rows_.get_writes()) append_write(writes_, *entry.row);
      key_ = rows_.get_key();
      value_ = resolve_item_(writes_);
      if (!value_.empty()) return true;
    }
    return false;
  }

 private:
  SortedCursor rows_;
  ItemResolver resolve_item_;
  ItemWrites writes_;
};

}  // namespace

std::unique_ptr<RowCursor> make_sorted_cursor(const std::vector<RowExtent>& extents, SortMemory& memory) {
  return std::make_unique<SortedCursor>(extents, memory);
}

std::unique_ptr<RowCursor> make_resolving_cursor(const std::vector<RowExtent>& extents, SortMemory& memory,
                                                 ItemResolver resolve_item) {
  return std::make_unique<ResolvingCursor>(extents, memory, std::move(resolve_item));
}

}  // namespace tideline
