// Computes the value of one item at a clock from its buffered writes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "storage/buffer/buffered_row.h"

namespace tideline {

// A read at this clock sees every write.
constexpr uint64_t kLatestClock = UINT64_MAX;

// `bytes` come from a buffer or from a verified page, and must outlive the result.
inline Value decode_value(std::string_view bytes) {
  Value value;
  TIDELINE_CHECK(decode(bytes, value));
  return value;
}

struct ItemWrite {
  const BufferedRow* row;
  // A copy, so that passing over a later write does not load its row.
  uint64_t clock;
  // The highest clock of this write and the earlier ones in its list.
  uint64_t max_clock;
  // In a SortedChain, the number of earlier rows in the chain.
  size_t chain_index;
};

// Writes of one item, in log order.
using ItemWrites = absl::InlinedVector<ItemWrite, 1>;

inline void append_write(ItemWrites& writes, const BufferedRow& row, size_t chain_index = 0) {
  const uint64_t clock = row.get_clock();
  writes.push_back(
      {&row, clock, writes.empty() ? clock : std::max(clock, writes.back().max_clock), chain_index});
}

// Deltas reach the log out of clock order, so the logged result of one may include a delta with a higher
// clock. The resolver takes a logged result only if the read sees every earlier write, and otherwise adds the
// amount.
class ValueResolver {
 public:
  explicit ValueResolver(uint64_t clock) : clock_(clock) {}

  // Takes the lists of writes from the newest to the oldest, until is_complete. No write before `writes` has
  // a clock above both `older_clock` and that of the read.
  void add_writes(std::span<const ItemWrite> writes, uint64_t older_clock) {
    has_write_ |= !writes.empty();
    for (auto write = writes.rbegin(); write != writes.rend(); ++write) {
      if (write->clock > clock_) continue;
      if (!write->row->is_delta() || std::max(write->max_clock, older_clock) <= clock_) {
        base_row_ = write->row;
        return;
      }
      // A total that no replica has logged may pass through values beyond 64 bits.
      amount_ = amount_.value_or(0) + static_cast<uint64_t>(write->row->get_delta_amount());
    }
  }
  // True if no older write matters.
  bool is_complete() const { return base_row_ != nullptr; }
  bool has_write() const { return has_write_; }
  bool has_visible_write() const { return is_complete() || amount_.has_value(); }

  // These two return an encoded Value, which may be in `storage`. The first needs is_complete. The second
  // takes the value that precedes all lists.
  std::string_view get_value(std::string& storage) const {
    return add_amount(base_row_->get_value(), storage);
  }
  std::string_view add_amount(std::string_view base_value, std::string& storage) const {
    if (!amount_) return base_value;
    const Value value = decode_value(base_value);
    storage =
        encode(Value::make_integer(static_cast<int64_t>(static_cast<uint64_t>(value.integer) + *amount_)));
    return storage;
  }

 private:
  uint64_t clock_;
  bool has_write_ = false;
  const BufferedRow* base_row_ = nullptr;
  std::optional<uint64_t> amount_;
};

}  // namespace tideline
