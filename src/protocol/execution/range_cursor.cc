#include "protocol/execution/range_cursor.h"

#include "base/check.h"

namespace tideline {

RangeCursor::RangeCursor(const Operation& scan, Partition& partition, const ScanBuffer& buffer)
    : scan_(scan),
      buffer_(buffer),
      rows_(buffer.entries),
      begin_(partition.keys.lower_bound({KeySpace::kItem, scan.item})),
      end_(scan.end_item.empty()
               ? partition.keys.lower_bound({KeySpace::kRequest, ""})
               : partition.keys.lower_bound({KeySpace::kItem, std::max(scan.item, scan.end_item)})) {
  read_row();
  move_to_next_key();
}

void RangeCursor::read_row() {
  has_row_ = !rows_.is_empty();
  if (!has_row_) return;
  row_ = {};
  TIDELINE_CHECK(rows_.read(row_));
  ++row_count_;
}

void RangeCursor::move_to_next_key() {
  if (begin_ == end_) {
    next_key_ = nullptr;
  } else {
    next_key_ = scan_.is_reverse ? &*--end_ : &*begin_++;
  }
}

RangeCursor::Step RangeCursor::read_next_item() {
  if (!has_row_ && (row_count_ >= buffer_.max_entries || buffer_.entries.size() >= buffer_.max_bytes)) {
    return Step::kBufferExhausted;
  }
  if (!has_row_ && next_key_ == nullptr) return Step::kEnd;
  bool takes_row = has_row_;
  bool takes_key = next_key_ != nullptr;
  if (takes_row && takes_key && row_.item != next_key_->get_item()) {
    takes_row = (row_.item < next_key_->get_item()) != scan_.is_reverse;
    takes_key = !takes_row;
  }
  entry_ = takes_row ? row_ : Entry{next_key_->get_item()};
  key_ = takes_key ? next_key_ : nullptr;
  if (takes_row) read_row();
  if (takes_key) move_to_next_key();
  return Step::kItem;
}

}  // namespace tideline
