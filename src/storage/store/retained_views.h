// The views of one store that reads at earlier clocks need. It belongs to the store's worker.
//
// A table keeps one version of each row, so a read needs tables without any write above its clock, and all
// buffers since. When a checkpoint replaces buffers with tables, the view before it therefore stays for a
// while.
#pragma once

#include <chrono>
#include <deque>

#include "storage/store/background_reads.h"

namespace tideline {

class RetainedViews {
 public:
  RetainedViews(StoreContext& context, std::shared_ptr<const StoreView> view)
      : context_(context), views_{{std::move(view)}} {}

  enum class Change : uint8_t { kNoBufferRetired, kBuffersRetained, kBudgetExceeded };
  // Follows the store's view. The buffers that leave it are charged to the node's RetentionBudget. If that is
  // exhausted, only `view` remains.
  Change set_view(std::shared_ptr<const StoreView> view);
  // Forgets the earlier views, and sets the highest clock in the tables of the current one.
  void reset_clock(uint64_t table_clock);
  // Drops the views that exceed the budget, and the expired ones that no clock from `min_pinned_clock` on
  // needs.
  void release_views(uint64_t min_pinned_clock);

  bool has_earlier_view() const { return views_.size() > 1; }
  uint64_t get_oldest_clock() const { return views_.front().table_clock; }
  // It has the buffers of all views.
  const StoreView& get_oldest_view() const { return *views_.front().view; }
  const StoreView& get_current_view() const { return *views_.back().view; }
  // Returns the newest view that can read at `clock`, or null.
  const std::shared_ptr<const StoreView>* find_view(uint64_t clock) const;

 private:
  struct Entry {
    std::shared_ptr<const StoreView> view;
    // No row of the view's tables has a higher clock.
    uint64_t table_clock = kNoReadableClock;
    std::chrono::steady_clock::time_point retirement_time;
  };

  void drop_oldest_view();

  StoreContext& context_;
  // Oldest first. The last is the store's current view.
  std::deque<Entry> views_;
};

}  // namespace tideline
