// Walks the items of a range in scan order, merging the rows of a ScanBuffer with the keys of the overlay.
#pragma once

#include "protocol/execution/scan_buffer.h"

namespace tideline {

class RangeCursor {
 public:
  // `buffer` must have loaded `range`, which is not empty.
  RangeCursor(ScanBuffer& buffer, const ItemRange& range, bool is_reverse)
      : is_reverse_(is_reverse),
        first_row_(buffer.get_rows().lower_bound(range.begin)),
        end_row_(buffer.get_rows().lower_bound(range.end)),
        first_key_(buffer.get_range_key().partition->keys.lower_bound({KeySpace::kItem, range.begin})),
        end_key_(buffer.get_range_key().partition->keys.lower_bound({KeySpace::kItem, range.end})) {}

  // Moves to the next item. Returns false at the end of the range.
  bool advance_item() {
    auto* row = first_row_ == end_row_ ? nullptr : &*(is_reverse_ ? std::prev(end_row_) : first_row_);
    key_ = first_key_ == end_key_ ? nullptr : &*(is_reverse_ ? std::prev(end_key_) : first_key_);
    if (row != nullptr && key_ != nullptr && row->first != key_->get_item()) {
      if ((row->first < key_->get_item()) != is_reverse_) {
        key_ = nullptr;
      } else {
        row = nullptr;
      }
    }
    row_ = row != nullptr ? &row->second : nullptr;
    if (row != nullptr) {
      item_ = row->first;
      is_reverse_ ? --end_row_ : ++first_row_;
    }
    if (key_ != nullptr) {
      item_ = key_->get_item();
      is_reverse_ ? --end_key_ : ++first_key_;
    }
    return row != nullptr || key_ != nullptr;
  }

  std::string_view get_item() const { return item_; }
  // Returns null if the store lacks the item.
  ScanBuffer::Row* get_row() const { return row_; }
  // Returns null if the overlay lacks the item.
  Key* get_key() const { return key_; }

 private:
  bool is_reverse_;
  // The rows and the keys that remain.
  ScanBuffer::Rows::iterator first_row_;
  ScanBuffer::Rows::iterator end_row_;
  Partition::KeySet::iterator first_key_;
  Partition::KeySet::iterator end_key_;

  std::string_view item_;
  ScanBuffer::Row* row_ = nullptr;
  Key* key_ = nullptr;
};

}  // namespace tideline
