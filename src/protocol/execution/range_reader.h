// Reads the ranges of one evaluation as the piece sees them: the store's rows, under the overlay's writes,
// under the piece's own.
//
// Each method that returns bool returns false if it has ended the evaluation.
#pragma once

#include <string>
#include <vector>

#include "model/horizons.h"
#include "protocol/execution/access_table.h"
#include "protocol/execution/key_observer.h"
#include "protocol/execution/range_cursor.h"

namespace tideline {

class RangeReader {
 public:
  struct Result {
    // Concatenated Entries. The scan stops after the one that takes them past kMaxResultBytes.
    std::string entries;
    size_t entry_count = 0;
    // The part of the range that determines the entries. A scan that reaches its limit ends at its last
    // entry.
    ItemRange covered_range;
  };

  RangeReader(KeyObserver& observer, AccessTable& accesses, const Horizons& horizons)
      : observer_(observer), accesses_(accesses), horizons_(horizons) {}

  void begin_evaluation(PieceContent& content);
  bool read_range(const PieceOperation& scan);
  // Returns what the last successful read_range found.
  const Result& get_result() const { return result_; }
  // The piece has given `key` a value.
  void record_write(const Key& key);
  void release_large_buffers();

 private:
  struct PartitionState {
    // Ranges in which this evaluation has found nothing visible. Later scans skip them, so that many scans
    // behind many deletes take linear time.
    ItemRangeSet empty_ranges;
    // Ranges whose prefixes of stamped puts this evaluation has checked.
    ItemRangeSet checked_ranges;
    // What the scans have visited, which must stay in the buffer.
    std::vector<ItemRange> visited_ranges;
  };

  bool check_stamped_puts(Partition& partition, const ItemRange& range, PartitionState& state);
  // Visits `loaded_part`, which is the start of remaining_range_, and removes what it has passed from that.
  bool read_loaded_part(const PieceOperation& scan, const ItemRange& loaded_part, PartitionState& state);
  // Sets `value` to the item's value, or to nothing if it is the stored row's.
  bool read_overlay_value(Key& key, std::optional<Value>& value);
  // Remembers that nothing is visible from the first to the last of hidden_items_.
  void record_hidden_items(PartitionState& state);
  // Starts to load remaining_range_, and blocks the piece.
  bool load_remaining_range(const PieceOperation& scan, PartitionState& state);
  bool is_full(const Operation& scan) const;

  KeyObserver& observer_;
  AccessTable& accesses_;
  const Horizons& horizons_;
  PieceContent* content_ = nullptr;
  absl::flat_hash_map<const Partition*, PartitionState> partitions_;
  // Of the scan in progress.
  ItemRange remaining_range_;
  // The first and the last of the items that were hidden since the last visible one, in scan order.
  std::optional<std::pair<std::string_view, std::string_view>> hidden_items_;
  Result result_;
};

}  // namespace tideline
