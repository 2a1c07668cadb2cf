#include "storage/store/buffer_cursors.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

namespace tideline {
namespace {

struct SortEntry {
  uint64_t prefix;
  const BufferedRow* row;
};

using EntrySpan = std::span<SortEntry>;

// Covers a typical row without reading its size.
void prefetch_row(const BufferedRow& row) {
  for (const size_t offset : {8, 56, 104}) prefetch_memory(reinterpret_cast<const char*>(&row) + offset);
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
    std::fill_n(offsets.begin(), digit_count, 0);
    for (const SortEntry& entry : source) ++offsets[(entry.prefix >> digit_shift) & (digit_count - 1)];
    std::exclusive_scan(offsets.begin(), offsets.begin() + digit_count, offsets.begin(), 0U);
    for (const SortEntry& entry : source) {
      destination[offsets[(entry.prefix >> digit_shift) & (digit_count - 1)]++] = entry;
    }
  };
  distribute(entries, scratch, shift);
  distribute({scratch, entries.size()}, entries.data(), shift + digit_bits);
  return UINT64_MAX << shift;
}

bool is_before(const SortEntry& left, const SortEntry& right) {
  return left.prefix != right.prefix ? left.prefix < right.prefix
                                     : left.row->get_key() < right.row->get_key();
}

// Returns the leading entries whose prefixes agree in the bits of `mask`.
EntrySpan get_first_group(EntrySpan entries, uint64_t mask) {
  size_t size = 1;
  while (size < entries.size() && ((entries[size].prefix ^ entries[0].prefix) & mask) == 0) ++size;
  return entries.first(size);
}

// Calls `visit` with each entry and its key.
void visit_keys(EntrySpan entries, auto visit) {
  constexpr size_t kPrefetchDistance = 24;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index + kPrefetchDistance < entries.size()) prefetch_row(*entries[index + kPrefetchDistance].row);
    visit(entries[index], entries[index].row->get_key());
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

// A stable sort by whole keys. Equal keys keep equal prefixes.
void sort_entries(EntrySpan entries, SortEntry* scratch, int depth = 0) {
  constexpr size_t kMaxInsertionSortCount = 16;
  constexpr int kMaxDepth = 16;
  if (entries.size() <= kMaxInsertionSortCount) {
    for (size_t end = 1; end < entries.size(); ++end) {
      for (size_t index = end; index > 0 && is_before(entries[index], entries[index - 1]); --index) {
        std::swap(entries[index], entries[index - 1]);
      }
    }
    return;
  }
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

// Sorts by the high bits of the keys at once, and each group of equal bits only when the cursor reaches it,
// so that sorting and reading a row share one cache miss.
class SortedCursor final : public RowCursor {
 public:
  explicit SortedCursor(const std::vector<RowExtent>& extents) {
    constexpr size_t kTypicalRowsPerExtent = 1024;
    entries_.reserve(extents.size() * kTypicalRowsPerExtent);
    for (const RowExtent& extent : extents) {
      visit_rows(extent, [this](const BufferedRow& row) {
        entries_.push_back({load_key_prefix(row.get_key()), &row});
      });
    }
    scratch_ = std::make_unique_for_overwrite<SortEntry[]>(entries_.size());
    sorted_bits_ = sort_by_high_bits(entries_, scratch_.get());
  }

  bool advance_row() override {
    for (; next_index_ < entries_.size(); ++next_index_) {
      prefetch_next_rows();
      if (next_index_ == sorted_end_) sort_next_group();
      const BufferedRow& row = *entries_[next_index_].row;
      if (next_index_ + 1 < sorted_end_ && entries_[next_index_ + 1].row->get_key() == row.get_key())
        continue;
      key_ = row.get_key();
      value_ = row.get_value();
      ++next_index_;
      return true;
    }
    return false;
  }

 private:
  void prefetch_next_rows() const {
    constexpr size_t kPrefetchDistance = 24;
    if (next_index_ + kPrefetchDistance < entries_.size())
      prefetch_row(*entries_[next_index_ + kPrefetchDistance].row);
  }

  void sort_next_group() {
    const EntrySpan group = get_first_group(EntrySpan(entries_).subspan(sorted_end_), sorted_bits_);
    if (group.size() > 1) sort_entries(group, scratch_.get());
    sorted_end_ += group.size();
  }

  std::vector<SortEntry> entries_;
  std::unique_ptr<SortEntry[]> scratch_;
  uint64_t sorted_bits_ = 0;
  size_t next_index_ = 0;
  size_t sorted_end_ = 0;
};

// A heap, because a scan usually takes few of a long chain's rows.
class ChainCursor final : public RowCursor {
 public:
  ChainCursor(const BufferedRow* row, const KeyRange& range, size_t& visited_row_count)
      : is_after_{range.is_reverse} {
    for (; row != nullptr; row = row->previous) {
      ++visited_row_count;
      if (range.contains_key(row->get_key())) heap_.push_back({row, heap_.size()});
    }
    std::make_heap(heap_.begin(), heap_.end(), is_after_);
  }

  bool advance_row() override {
    while (!heap_.empty()) {
      std::pop_heap(heap_.begin(), heap_.end(), is_after_);
      const BufferedRow& row = *heap_.back().row;
      heap_.pop_back();
      if (row.get_key() == key_) continue;
      key_ = row.get_key();
      value_ = row.get_value();
      return true;
    }
    return false;
  }

 private:
  struct HeapEntry {
    const BufferedRow* row;
    size_t age;
  };
  struct IsAfter {
    bool is_reverse;
    bool operator()(const HeapEntry& left, const HeapEntry& right) const {
      const int order = left.row->get_key().compare(right.row->get_key());
      return order == 0 ? left.age > right.age : (order > 0) != is_reverse;
    }
  };

  const IsAfter is_after_;
  std::vector<HeapEntry> heap_;
};

}  // namespace

std::unique_ptr<RowCursor> make_sorted_cursor(const std::vector<RowExtent>& extents) {
  return std::make_unique<SortedCursor>(extents);
}

std::unique_ptr<RowCursor> make_chain_cursor(const BufferedRow* newest_row, const KeyRange& range,
                                             size_t& visited_row_count) {
  return std::make_unique<ChainCursor>(newest_row, range, visited_row_count);
}

}  // namespace tideline
