#include "storage/store/buffer_cursors.h"

#include <algorithm>
#include <numeric>
#include <span>

namespace tideline {
namespace {

struct SortEntry {
  uint64_t prefix;
  const BufferedRow* row;
};

// A stable LSD radix sort by the first `byte_count` bytes of the prefixes.
void sort_by_prefix(std::span<SortEntry> entries, std::span<SortEntry> scratch, size_t byte_count) {
  std::span<SortEntry> source = entries;
  std::span<SortEntry> destination = scratch.first(entries.size());
  for (size_t shift = 64 - 8 * byte_count; shift < 64; shift += 8) {
    std::array<uint32_t, 256> offsets{};
    for (const SortEntry& entry : source) ++offsets[(entry.prefix >> shift) & 0xFF];
    if (offsets[(source.front().prefix >> shift) & 0xFF] == source.size()) continue;
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const SortEntry& entry : source) destination[offsets[(entry.prefix >> shift) & 0xFF]++] = entry;
    std::swap(source, destination);
  }
  if (source.data() != entries.data()) std::copy(source.begin(), source.end(), entries.begin());
}

// Sorts by the first bytes in which the keys differ. The rows of each group of equal prefixes are sorted only
// when the cursor reaches them, so that sorting and reading a row share one cache miss.
class SortedCursor final : public RowCursor {
 public:
  explicit SortedCursor(const std::vector<RowExtent>& extents) {
    constexpr size_t kTypicalRowsPerExtent = 1024;
    entries_.reserve(extents.size() * kTypicalRowsPerExtent);
    visit_rows(extents, [this](const BufferedRow& row) {
      entries_.push_back({load_key_prefix(row.get_key()) & kPrefixMask, &row});
    });
    scratch_ = std::make_unique_for_overwrite<SortEntry[]>(entries_.size());
    if (!entries_.empty()) sort_by_prefix(entries_, {scratch_.get(), entries_.size()}, kPrefixBytes);
  }

  bool advance_row() override {
    for (; next_index_ < entries_.size(); ++next_index_) {
      if (next_index_ == sorted_end_) sort_next_group();
      const BufferedRow& row = *entries_[next_index_].row;
      if (next_index_ + 1 < sorted_end_ && entries_[next_index_ + 1].row->get_key() == row.get_key())
        continue;
      key_ = row.get_key();
      value_ = row.get_value();
      prefetch_rows(++next_index_);
      return true;
    }
    return false;
  }

 private:
  static constexpr size_t kPrefixBytes = 3;
  static constexpr uint64_t kPrefixMask = ~uint64_t{0} << (64 - 8 * kPrefixBytes);
  static constexpr size_t kMaxInsertionSortCount = 16;
  static constexpr size_t kPrefetchDistance = 24;

  static bool is_before(const SortEntry& left, const SortEntry& right) {
    return left.row->get_key() < right.row->get_key();
  }

  static size_t get_group_size(std::span<const SortEntry> entries) {
    size_t size = 1;
    while (size < entries.size() && entries[size].prefix == entries[0].prefix) ++size;
    return size;
  }

  void prefetch_rows(size_t index) {
    prefetched_end_ = std::max(prefetched_end_, index);
    for (; prefetched_end_ < std::min(index + kPrefetchDistance, entries_.size()); ++prefetched_end_) {
      const auto* row = reinterpret_cast<const char*>(entries_[prefetched_end_].row);
      for (const size_t offset : {8, 64, 120}) __builtin_prefetch(row + offset);
    }
  }

  void sort_next_group() {
    const std::span<SortEntry> remainder = std::span(entries_).subspan(sorted_end_);
    const size_t size = get_group_size(remainder);
    if (size > 1) sort_group(remainder.first(size));
    sorted_end_ += size;
  }

  // A stable sort by whole keys.
  void sort_group(std::span<SortEntry> group) {
    if (group.size() <= kMaxInsertionSortCount) {
      for (size_t end = 1; end < group.size(); ++end) {
        for (size_t index = end; index > 0 && is_before(group[index], group[index - 1]); --index) {
          std::swap(group[index], group[index - 1]);
        }
      }
      return;
    }
    load_distinguishing_prefixes(group);
    sort_by_prefix(group, {scratch_.get(), group.size()}, sizeof(uint64_t));
    if (group.front().prefix == group.back().prefix) {
      // The keys are equal, or differ only after zero bytes that look like padding.
      if (!std::is_sorted(group.begin(), group.end(), is_before)) {
        std::stable_sort(group.begin(), group.end(), is_before);
      }
      return;
    }
    for (size_t size = 0; !group.empty(); group = group.subspan(size)) {
      size = get_group_size(group);
      sort_group(group.first(size));
    }
  }

  static void load_distinguishing_prefixes(std::span<SortEntry> group) {
    std::string_view common_prefix = group.front().row->get_key();
    for (const SortEntry& entry : group) {
      common_prefix = common_prefix.substr(0, get_common_prefix_size(common_prefix, entry.row->get_key()));
    }
    for (SortEntry& entry : group) {
      entry.prefix = load_key_prefix(entry.row->get_key().substr(common_prefix.size()));
    }
  }

  std::vector<SortEntry> entries_;
  std::unique_ptr<SortEntry[]> scratch_;
  size_t next_index_ = 0;
  size_t sorted_end_ = 0;
  size_t prefetched_end_ = 0;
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
