#include "protocol/execution/range_reader.h"

#include "protocol/execution/piece_loader.h"

namespace tideline {
namespace {

// Returns the part of the range of `scan` that it has visited if `remaining_range` is left.
ItemRange get_visited_part(const PieceOperation& scan, const ItemRange& remaining_range) {
  const ItemRange range = scan.get_range();
  return range.intersect_range(range.get_part_after(remaining_range, !scan.is_reverse));
}

}  // namespace

void RangeReader::begin_evaluation(PieceContent& content) {
  content_ = &content;
  if (!partitions_.empty()) partitions_.clear();
}

void RangeReader::release_large_buffers() {
  if (result_.entries.capacity() > kMaxRetainedBufferBytes) std::string().swap(result_.entries);
}

void RangeReader::record_write(const Key& key) {
  if (partitions_.empty()) return;
  const auto state = partitions_.find(key.partition);
  if (state != partitions_.end()) state->second.empty_ranges.erase_item(key.get_item());
}

bool RangeReader::read_range(const PieceOperation& scan) {
  result_.entries.clear();
  result_.entry_count = 0;
  hidden_items_.reset();
  remaining_range_ = scan.get_range();
  PartitionState& state = partitions_[scan.key->partition];
  if (!check_stamped_puts(*scan.key->partition, remaining_range_, state)) return false;
  while (!remaining_range_.is_empty() && !is_full(scan)) {
    const std::optional<ItemRange> loaded_part =
        scan.scan_buffer->get_loaded_ranges().find_leading_part(remaining_range_, scan.is_reverse);
    if (!loaded_part.has_value()) return load_remaining_range(scan, state);
    if (!read_loaded_part(scan, *loaded_part, state)) return false;
  }
  record_hidden_items(state);
  result_.covered_range = get_visited_part(scan, remaining_range_);
  state.visited_ranges.push_back(result_.covered_range);
  return true;
}

bool RangeReader::is_full(const Operation& scan) const {
  return result_.entry_count == scan.get_row_limit() || result_.entries.size() > kMaxResultBytes;
}

bool RangeReader::check_stamped_puts(Partition& partition, const ItemRange& range, PartitionState& state) {
  const auto check_prefix = [&](Key& prefix_key) {
    if (!range.overlaps_prefix(prefix_key.get_item())) return true;
    if (!observer_.check_lock(prefix_key, LockMode::kRead)) return false;
    Overlay::index_stamped_rows(prefix_key);
    return true;
  };
  Partition::KeySet& keys = partition.keys;
  // Of the keys before the range, only the prefixes of its begin can overlap it. None lies between a key and
  // the prefix that it shares with the begin, so each step skips to that.
  for (std::string_view bound = range.begin; !bound.empty();) {
    const auto next = keys.lower_bound({KeySpace::kPrefix, bound});
    if (next == keys.begin()) break;
    bound = bound.substr(0, std::ranges::mismatch(std::prev(next)->get_item(), bound).in2 - bound.begin());
    const auto common_key = keys.find({KeySpace::kPrefix, bound});
    if (common_key != keys.end() && !check_prefix(*common_key)) return false;
  }
  // The partition's range key follows its prefix keys. Indexing its rows may erase a prefix key.
  bool has_checked_keys = false;
  for (auto key = keys.lower_bound({KeySpace::kPrefix, range.begin});
       key->space == KeySpace::kPrefix && key->get_item() < range.end;) {
    if (const std::optional<ItemRange> checked_range = state.checked_ranges.find_range(key->get_item())) {
      key = keys.lower_bound({KeySpace::kPrefix, checked_range->end});
      continue;
    }
    if (!check_prefix(*key++)) return false;
    has_checked_keys = true;
  }
  if (has_checked_keys) state.checked_ranges.insert_range(range);
  return true;
}

bool RangeReader::read_loaded_part(const PieceOperation& scan, const ItemRange& loaded_part,
                                   PartitionState& state) {
  ItemRangeSet& empty_ranges = state.empty_ranges;
  const auto hide_item = [&](std::string_view item) {
    hidden_items_ = {hidden_items_.has_value() ? hidden_items_->first : item, item};
  };
  ItemRange passed_part = loaded_part;
  for (RangeCursor cursor(*scan.scan_buffer, loaded_part, scan.is_reverse); cursor.advance_item();) {
    const std::string_view item = cursor.get_item();
    std::optional<Value> value;
    if (cursor.get_key() != nullptr) {
      if (const std::optional<ItemRange> empty_range = empty_ranges.find_range(item)) {
        passed_part = *empty_range;
        hide_item(item);
        break;
      }
      if (!read_overlay_value(*cursor.get_key(), value)) return false;
    }
    if (ScanBuffer::Row* row = cursor.get_row(); row != nullptr && !value.has_value()) {
      if (!row->value.is_present()) {
        remaining_range_ = remaining_range_.intersect_range(
            scan.is_reverse ? ItemRange{"", empty_ranges.make_item_range(item).end}
                            : ItemRange{item, kEndOfItems});
        return load_remaining_range(scan, state);
      }
      row->is_used = true;
      value = row->value;
    }
    if (!value.has_value() || !value->is_present() || horizons_.has_item_expired(item)) {
      hide_item(item);
      continue;
    }
    record_hidden_items(state);
    append_encoded(result_.entries, Entry{item, *value});
    ++result_.entry_count;
    if (!is_full(scan)) continue;
    passed_part = empty_ranges.make_item_range(item);
    break;
  }
  remaining_range_ = remaining_range_.get_part_after(passed_part, scan.is_reverse);
  return true;
}

void RangeReader::record_hidden_items(PartitionState& state) {
  if (!hidden_items_.has_value()) return;
  const auto [least, greatest] = std::minmax(hidden_items_->first, hidden_items_->second);
  state.empty_ranges.insert_range({least, state.empty_ranges.make_item_range(greatest).end});
  hidden_items_.reset();
}

bool RangeReader::read_overlay_value(Key& key, std::optional<Value>& value) {
  if (const Access* access = accesses_.find_access(key); access != nullptr && access->has_value) {
    value = access->value;
    return true;
  }
  if (!observer_.check_lock(key, LockMode::kRead)) return false;
  if (!key.versions.has_value() && key.versions.get_unresolved_writes().empty()) return true;
  if (!observer_.load_value(key)) return false;
  value = key.versions.get_value();
  if (!value->is_present() && is_planted(PlantedBug::scan_ignores_deletes)) return true;
  return observer_.observe_value(key);
}

bool RangeReader::load_remaining_range(const PieceOperation& scan, PartitionState& state) {
  ScanBuffer& buffer = *scan.scan_buffer;
  if (!buffer.is_loading()) {
    buffer.continue_load(remaining_range_, scan.is_reverse, scan.get_row_limit() - result_.entry_count);
    // Rows that the overlay hides count against no limit of the transaction, so they must not accumulate.
    if (count_buffered_bytes(*content_) > kMaxReadBytes) {
      state.visited_ranges.push_back(get_visited_part(scan, remaining_range_));
      for (ScanBuffer& other : content_->scan_buffers)
        other.trim_rows(partitions_[other.get_range_key().partition].visited_ranges);
    }
  }
  return observer_.block_piece(Evaluation::Status::kLoading, *scan.key);
}

}  // namespace tideline
