// Walks the items of a range in scan order, merging a ScanBuffer with the overlay.
#pragma once

#include "protocol/execution/scan_loader.h"

namespace tideline {

class RangeCursor {
 public:
  enum class Step : uint8_t {
    kItem,
    kEnd,
    // The buffer was cut short by its limits, so the next item is unknown.
    kBufferExhausted,
  };

  RangeCursor(const Operation& scan, Partition& partition, const ScanBuffer& buffer);

  Step read_next_item();
  // After Step::kItem: the item with its value in the store, and its key in the overlay or null.
  const Entry& get_stored_entry() const { return entry_; }
  Key* get_key() const { return key_; }

 private:
  void read_row();
  void move_to_next_key();

  const Operation& scan_;
  const ScanBuffer& buffer_;
  Decoder rows_;
  size_t row_count_ = 0;
  bool has_row_ = false;
  Entry row_;
  // The keys after next_key_.
  Partition::KeySet::iterator begin_;
  Partition::KeySet::iterator end_;
  Key* next_key_ = nullptr;

  Entry entry_;
  Key* key_ = nullptr;
};

}  // namespace tideline
