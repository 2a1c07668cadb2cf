#include "protocol/execution/scan_buffer.h"

#include "base/check.h"

namespace tideline {
namespace {

constexpr size_t kMaxHiddenRowMargin = size_t{1} << 16;

}  // namespace

ScanBuffer::ScanBuffer(ScanLoader& loader, Key& range_key) : loader_(loader), range_key_(range_key) {}

ScanBuffer::~ScanBuffer() {
  cancel_loads();
  set_byte_count(0);
}

void ScanBuffer::set_byte_count(size_t byte_count) {
  loader_.budget_.remove_bytes(std::exchange(byte_count_, byte_count));
  loader_.budget_.add_bytes(byte_count);
}

void ScanBuffer::release_rows() {
  cancel_loads();
  trim_rows({});
  unlink();
}

void ScanBuffer::cancel_loads() {
  for (const Load& load : loads_) {
    loader_.loading_buffers_.erase(load.id);
    loader_.reader_.cancel_read(load.id);
  }
  loads_.clear();
}

void ScanBuffer::start_load(const ItemRange& range, bool is_reverse, size_t row_count) {
  if (!loader_.budget_.admit_load(refused_byte_count_)) return;
  if (!is_linked()) {
    applied_index_ = loader_.applied_index_;
    loader_.buffers_.push_back(*this);
  }
  const size_t max_entries = row_count + hidden_row_margin_;
  const ReadId id =
      loader_.reader_.start_scan({range_key_->partition->get_name(), range.begin, range.get_end_item(),
                                  is_reverse, max_entries, kMaxScanPageBytes});
  loads_.push_back({id, range, is_reverse, max_entries, loader_.budget_.get_guaranteed_bytes()});
  loader_.loading_buffers_.emplace(id, this);
}

void ScanBuffer::continue_load(const ItemRange& range, bool is_reverse, size_t row_count) {
  hidden_row_margin_ = std::min(2 * hidden_row_margin_ + row_count, kMaxHiddenRowMargin);
  start_load({store_bound(range.begin), store_bound(range.end)}, is_reverse, row_count);
}

void ScanBuffer::finish_load(ReadId id, std::string page) {
  const auto* position = std::ranges::find(loads_, id, &Load::id);
  const Load load = *position;
  loads_.erase(position);
  // The guarantee covers all pages together, because a scan can need any number of them.
  const size_t guaranteed_bytes = load.guaranteed_bytes - std::min(load.guaranteed_bytes, byte_count_);
  if (!loader_.budget_.can_keep_result(page.size(), guaranteed_bytes)) {
    refused_byte_count_ = byte_count_ + page.size();
    return;
  }
  set_byte_count(byte_count_ + page.size());
  const std::string_view bytes = pages_.emplace_front(std::move(page));
  size_t entry_count = 0;
  std::string_view last_item;
  auto hint = rows_.end();
  for (Decoder decoder(bytes); !decoder.is_empty(); ++entry_count) {
    Entry entry;
    TIDELINE_CHECK(decoder.read(entry));
    hint = rows_.try_emplace(hint, entry.item);
    hint->second.value = entry.value;
    if (!load.is_reverse) ++hint;
    last_item = entry.item;
  }
  ItemRange loaded_range = load.range;
  if (entry_count >= load.max_entries || bytes.size() > kMaxScanPageBytes) {
    // The store stopped at a limit, so it may have more rows.
    if (load.is_reverse) {
      loaded_range.begin = store_bound(last_item);
    } else {
      loaded_range.end = bounds_.emplace_front(last_item).append(1, '\0');
    }
  }
  loaded_ranges_.insert_range(loaded_range);
}

void ScanBuffer::trim_rows(std::span<const ItemRange> kept_ranges) {
  ItemRangeSet loaded_ranges;
  for (const ItemRange& range : kept_ranges)
    loaded_ranges.insert_range({store_bound(range.begin), store_bound(range.end)});
  std::forward_list<std::string> pages;
  Rows rows;
  size_t byte_count = 0;
  for (auto [item, row] : rows_) {
    if (!loaded_ranges.find_range(item).has_value()) continue;
    if (!row.is_used) row.value = {};
    const std::string_view bytes = pages.emplace_front(item).append(row.value.bytes);
    row.value.bytes = bytes.substr(item.size());
    rows.emplace_hint(rows.end(), bytes.substr(0, item.size()), row);
    byte_count += bytes.size();
  }
  set_byte_count(byte_count);
  loaded_ranges_ = std::move(loaded_ranges);
  rows_ = std::move(rows);
  pages_ = std::move(pages);
}

std::string_view ScanBuffer::store_bound(std::string_view bytes) {
  return bytes == kEndOfItems ? kEndOfItems : bounds_.emplace_front(bytes);
}

Key* ScanLoader::finish_load(ReadCompleted& read) {
  const auto entry = loading_buffers_.extract(read.id);
  if (entry.empty()) return nullptr;
  entry.mapped()->finish_load(read.id, std::move(read.bytes));
  return &entry.mapped()->get_range_key();
}

EpochIndex ScanLoader::advance_eviction_index(EpochIndex applied_index) {
  applied_index_ = applied_index;
  return buffers_.empty() ? applied_index : buffers_.front().get_applied_index();
}

}  // namespace tideline
