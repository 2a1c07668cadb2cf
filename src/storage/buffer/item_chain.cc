#include "storage/buffer/item_chain.h"

#include <algorithm>

namespace tideline {
namespace {

// Following this many rows costs about as much as a look-up in a SortedChain and its extension.
constexpr size_t kMaxUnsortedLength = 64;

using RowList = absl::InlinedVector<const BufferedRow*, kMaxUnsortedLength>;

// Sets `rows` to the rows of the chain whose keys match, in log order. Returns false if the chain is too
// long.
bool collect_rows(const BufferedRow* row, size_t max_length, auto is_match, RowList& rows) {
  for (size_t length = 0; row != nullptr; row = row->previous) {
    if (++length > max_length) return false;
    if (is_match(row->get_key())) rows.push_back(row);
  }
  std::ranges::reverse(rows);
  return true;
}

// Yields keys from batches that a subclass resolves.
class ResolvingCursor : public RowCursor {
 public:
  ResolvingCursor(uint64_t clock, uint64_t older_clock, ScanBudget& budget)
      : clock_(clock), older_clock_(older_clock), budget_(budget) {}

  bool advance_row() final {
    if (next_index_ == batch_.size()) {
      batch_.clear();
      next_index_ = 0;
      load_batch();
      if (batch_.empty()) return false;
    }
    const auto& [key, resolver] = batch_[next_index_++];
    key_ = key;
    value_ = resolver.is_complete() ? resolver.get_value(value_storage_) : kUnresolvedValue;
    return true;
  }

 protected:
  // Calls add_key for the next keys, until the batch has one or none remains.
  virtual void load_batch() = 0;

  void add_key(std::string_view key, std::span<const ItemWrite> writes) {
    ++budget_.buffered_row_count;
    ValueResolver resolver(clock_);
    resolver.add_writes(writes, older_clock_);
    if (resolver.has_visible_write()) batch_.emplace_back(key, resolver);
  }
  size_t get_batch_size() const { return batch_.size(); }

 private:
  const uint64_t clock_;
  const uint64_t older_clock_;
  ScanBudget& budget_;
  absl::InlinedVector<std::pair<std::string_view, ValueResolver>, 4> batch_;
  size_t next_index_ = 0;
  std::string value_storage_;
};

class ShortChainCursor final : public ResolvingCursor {
 public:
  // `rows` are in log order.
  ShortChainCursor(RowList& rows, bool is_reverse, uint64_t clock, uint64_t older_clock, ScanBudget& budget)
      : ResolvingCursor(clock, older_clock, budget), rows_(std::move(rows)) {
    std::ranges::stable_sort(rows_, [is_reverse](const BufferedRow* left, const BufferedRow* right) {
      return is_reverse ? is_key_less(right->get_key(), left->get_key())
                        : is_key_less(left->get_key(), right->get_key());
    });
  }

 private:
  void load_batch() override {
    while (get_batch_size() == 0 && next_row_index_ < rows_.size()) {
      const std::string_view key = rows_[next_row_index_]->get_key();
      ItemWrites writes;
      while (next_row_index_ < rows_.size() && rows_[next_row_index_]->get_key() == key) {
        append_write(writes, *rows_[next_row_index_++]);
      }
      add_key(key, writes);
    }
  }

  RowList rows_;
  size_t next_row_index_ = 0;
};

// Locks the chain for one batch at a time, because its caller also waits for the disk.
class SortedChainCursor final : public ResolvingCursor {
 public:
  SortedChainCursor(SortedChainPrefix prefix, const KeyRange& range, uint64_t clock, uint64_t older_clock,
                    ScanBudget& budget)
      : ResolvingCursor(clock, older_clock, budget), prefix_(prefix), range_(range) {}

 private:
  static constexpr size_t kMaxBatchSize = 32;

  void load_batch() override {
    const std::lock_guard lock(prefix_.chain->mutex);
    const auto& keys = prefix_.chain->writes_by_key;
    auto begin =
        last_key_ && !range_.is_reverse ? keys.upper_bound(*last_key_) : keys.lower_bound(range_.begin);
    auto end = keys.lower_bound(last_key_ && range_.is_reverse ? *last_key_ : range_.end);
    while (begin != end && get_batch_size() < kMaxBatchSize) {
      const auto& [key, writes] = range_.is_reverse ? *--end : *begin++;
      add_key(key, prefix_.select_writes(writes));
      last_key_ = key;
    }
  }

  const SortedChainPrefix prefix_;
  const KeyRange& range_;
  std::optional<std::string_view> last_key_;
};

}  // namespace

bool ItemChain::resolve_if_short(std::string_view stored_key, size_t max_length,
                                 ValueResolver& resolver) const {
  RowList rows;
  if (!collect_rows(
          newest_row, max_length, [&](std::string_view key) { return key == stored_key; }, rows)) {
    return false;
  }
  ItemWrites writes;
  for (const BufferedRow* row : rows) append_write(writes, *row);
  resolver.add_writes(writes, older_clock);
  return true;
}

bool ItemChain::resolve_key(std::string_view stored_key, ValueResolver& resolver, ScanBudget& budget) const {
  if (resolve_if_short(stored_key, kMaxUnsortedLength, resolver)) return true;
  const auto prefix = sorted_chains->update_chain(hash, newest_row, buffer_row_count, budget);
  if (!prefix) return false;
  const std::lock_guard lock(prefix->chain->mutex);
  const auto& keys = prefix->chain->writes_by_key;
  if (const auto entry = keys.find(stored_key); entry != keys.end()) {
    resolver.add_writes(prefix->select_writes(entry->second), older_clock);
  }
  return true;
}

std::unique_ptr<RowCursor> ItemChain::make_cursor(const KeyRange& range, uint64_t clock,
                                                  ScanBudget& budget) const {
  TIDELINE_CHECK(range.begin < range.end);
  RowList rows;
  if (collect_rows(
          newest_row, kMaxUnsortedLength, [&](std::string_view key) { return range.contains_key(key); },
          rows)) {
    return std::make_unique<ShortChainCursor>(rows, range.is_reverse, clock, older_clock, budget);
  }
  const auto prefix = sorted_chains->update_chain(hash, newest_row, buffer_row_count, budget);
  if (!prefix) return nullptr;
  return std::make_unique<SortedChainCursor>(*prefix, range, clock, older_clock, budget);
}

}  // namespace tideline
