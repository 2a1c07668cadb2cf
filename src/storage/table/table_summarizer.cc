#include "storage/table/table_summarizer.h"

namespace tideline {

void TableSummarizer::add_page(const PendingPage& page) {
  if (family_ != kStampedFamily) {
    for (const TableRow& row : page.rows) hashes_.push_back(hash_bytes(page.get_key(row)));
  }
  if (family_ == kRequestFamily) {
    for (const TableRow& row : page.rows) info_.expiry.add_request(page.get_key(row), page.get_value(row));
    return;
  }
  page.visit_heads([this](std::string_view head) { hashes_.push_back(hash_bytes(head)); });
  add_items(page);
}

void TableSummarizer::add_items(const PendingPage& page) {
  const size_t stamp_size = family_ == kStampedFamily ? kStampSuffixBytes : 0;
  for (const TableRow& row : page.rows) {
    const std::string_view item(page.get_key(row).begin() + row.head_size, page.get_key(row).end());
    const StringEnds name(item.data(), item.size() - stamp_size);
    const uint64_t clock = stamp_size > 0 ? load_stamp_clock(item) : 0;
    CoveredItems& covered = covered_items_[name.compute_hash() >> (64 - kCoveredSlotBits)];
    if (covered.name == name && covered.clocks.contains_clock(clock)) [[likely]]
      continue;
    const ClockRange clocks = add_uncovered_item(item);
    if (name.size <= StringEnds::kMaxIdentifiedBytes) covered = {name, clocks};
  }
}

ClockRange TableSummarizer::add_uncovered_item(std::string_view item) {
  const ItemSummary::Interval* interval = item_summary_.add_item(item);
  if (family_ != kStampedFamily) return {0, 0};
  const uint64_t clock = load_stamp_clock(item);
  info_.stamp_clocks.add_range({clock, clock});
  info_.expiry.add_stamped_item(item);
  if (interval == nullptr || !have_same_stamp_prefix(interval->first_item, item) ||
      !have_same_stamp_prefix(interval->last_item, item))
    return {};
  // Both ends are items of the table, so the other summaries have their clocks.
  return {load_stamp_clock(interval->first_item) + 1, load_stamp_clock(interval->last_item) - 1};
}

}  // namespace tideline
