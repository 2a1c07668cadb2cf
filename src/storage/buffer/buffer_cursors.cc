#include "storage/buffer/buffer_cursors.h"

#include <algorithm>

namespace tideline {
namespace {

// Reads the rows of sorted entries, and prefetches them in bursts.
class EntryReader {
 public:
  void set_entries(std::span<const SortEntry> entries) {
    next_ = prefetched_end_ = entries.data();
    end_ = next_ + entries.size();
  }
  bool has_entry() const { return next_ != end_; }

  const SortEntry& read_entry() {
    constexpr ptrdiff_t kBurstCount = 8;
    constexpr ptrdiff_t kMinDistance = 48;
    while (prefetched_end_ - next_ < kMinDistance && prefetched_end_ != end_) {
      for (ptrdiff_t count = std::min(kBurstCount, end_ - prefetched_end_); count > 0; --count)
        prefetch_buffered_row(prefetched_end_++->row);
    }
    return *next_++;
  }

 private:
  const SortEntry* next_ = nullptr;
  const SortEntry* prefetched_end_ = nullptr;
  const SortEntry* end_ = nullptr;
};

class SortedCursor final : public RowCursor {
 public:
  SortedCursor(const std::vector<RowExtent>& extents, SortMemory& memory, RowOrder order)
      : sorter_(extents, order, memory) {}

  bool advance_row() override {
    if (!entries_.has_entry() && !load_next_bucket()) [[unlikely]]
      return false;
    const BufferedRow& row = *entries_.read_entry().row;
    key_ = row.get_key();
    value_ = row.get_value();
    return true;
  }

 private:
  [[gnu::noinline]] bool load_next_bucket() {
    const std::span<SortEntry> entries = sorter_.sort_next_bucket();
    size_t count = 0;
    // A branch would be unpredictable.
    for (const SortEntry entry : entries) {
      entries[count] = entry;
      count += BufferSorter::is_replaced(entry) ? 0 : 1;
    }
    entries_.set_entries(entries.first(count));
    return count > 0;
  }

  BufferSorter sorter_;
  EntryReader entries_;
};

class ResolvingCursor final : public RowCursor {
 public:
  ResolvingCursor(const std::vector<RowExtent>& extents, SortMemory& memory, ItemResolver resolve_item)
      : sorter_(extents, RowOrder::kByKey, memory), resolve_item_(std::move(resolve_item)) {}

  bool advance_row() override {
    do {
      if (!entries_.has_entry()) entries_.set_entries(sorter_.sort_next_bucket());
      if (!entries_.has_entry()) return false;
      writes_.clear();
      for (bool is_replaced = true; is_replaced;) {
        const SortEntry& entry = entries_.read_entry();
        append_write(writes_, *entry.row);
        is_replaced = BufferSorter::is_replaced(entry);
      }
      key_ = writes_.back().row->get_key();
      value_ = resolve_item_(writes_);
    } while (value_.empty());
    return true;
  }

 private:
  BufferSorter sorter_;
  EntryReader entries_;
  ItemResolver resolve_item_;
  ItemWrites writes_;
};

}  // namespace

std::unique_ptr<RowCursor> make_sorted_cursor(const std::vector<RowExtent>& extents, SortMemory& memory,
                                              RowOrder order) {
  return std::make_unique<SortedCursor>(extents, memory, order);
}

std::unique_ptr<RowCursor> make_resolving_cursor(const std::vector<RowExtent>& extents, SortMemory& memory,
                                                 ItemResolver resolve_item) {
  return std::make_unique<ResolvingCursor>(extents, memory, std::move(resolve_item));
}

}  // namespace tideline
