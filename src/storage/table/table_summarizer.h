#pragma once

#include "storage/table/column_page.h"
#include "storage/table/item_summary.h"
#include "storage/table/manifest.h"

namespace tideline {

// Derives the filter's hashes, the item summary, and the clocks and expiry of a table from its pages.
class TableSummarizer {
 public:
  // It updates `info` and appends to `hashes`.
  TableSummarizer(Family family, TableInfo& info, std::vector<uint64_t>& hashes)
      : family_(family), info_(info), hashes_(hashes) {}

  void add_page(const PendingPage& page);
  const ItemSummary& get_item_summary() const { return item_summary_; }

 private:
  // Items that would change no summary: those with one name, and in kStampedFamily with a stamp whose clock
  // is in a range. Other items have the clock 0.
  struct CoveredItems {
    StringEnds name;
    ClockRange clocks;
  };
  static constexpr int kCoveredSlotBits = 6;

  void add_items(const PendingPage& page);
  // Returns the clocks that are then covered for the name of `item`.
  ClockRange add_uncovered_item(std::string_view item);

  const Family family_;
  TableInfo& info_;
  std::vector<uint64_t>& hashes_;
  ItemSummary item_summary_;
  // A direct-mapped cache, because the partitions of a table mostly have the same few names.
  std::array<CoveredItems, 1 << kCoveredSlotBits> covered_items_;
};

}  // namespace tideline
