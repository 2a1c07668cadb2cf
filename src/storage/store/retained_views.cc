#include "storage/store/retained_views.h"

#include <algorithm>

namespace tideline {
namespace {

// Several times the age of a resolved clock.
constexpr auto kRetentionTime = std::chrono::seconds(2);
// When memory is short, the views that a read is least likely to need go first.
constexpr auto kShortRetentionTime = std::chrono::milliseconds(600);

}  // namespace

RetainedViews::Change RetainedViews::set_view(std::shared_ptr<const StoreView> view) {
  const std::shared_ptr<const StoreView> previous_view = views_.back().view;
  if (previous_view->buffers.empty() || previous_view->buffers.front() != view->buffers.front()) {
    for (Entry& entry : views_) {
      StoreView extended_view = *entry.view;
      extended_view.buffers.insert(extended_view.buffers.begin(), view->buffers.front());
      entry.view = std::make_shared<const StoreView>(std::move(extended_view));
    }
  }
  Change change = Change::kNoBufferRetired;
  uint64_t table_clock = views_.back().table_clock;
  for (const std::shared_ptr<WriteBuffer>& buffer : previous_view->buffers) {
    if (std::ranges::find(view->buffers, buffer) != view->buffers.end()) continue;
    table_clock = std::max(table_clock, buffer->get_max_clock());
    if (change == Change::kBudgetExceeded) continue;
    change = buffer->move_to_budget(context_.retention.retired_buffers) ? Change::kBuffersRetained
                                                                        : Change::kBudgetExceeded;
  }
  if (table_clock == views_.back().table_clock) {
    // The new view can read every clock that the previous one can.
    views_.back().view = std::move(view);
  } else {
    views_.back().retirement_time = std::chrono::steady_clock::now();
    views_.push_back({std::move(view), table_clock});
  }
  if (change == Change::kBudgetExceeded) reset_clock(table_clock);
  return change;
}

void RetainedViews::reset_clock(uint64_t table_clock) {
  while (has_earlier_view()) drop_oldest_view();
  views_.back().table_clock = table_clock;
}

void RetainedViews::release_views(uint64_t min_pinned_clock) {
  const auto max_retirement_time =
      std::chrono::steady_clock::now() -
      (context_.retention.is_nearly_full() ? kShortRetentionTime : kRetentionTime);
  while (has_earlier_view() &&
         (context_.retention.is_exceeded() || (views_.front().retirement_time <= max_retirement_time &&
                                               views_[1].table_clock <= min_pinned_clock))) {
    drop_oldest_view();
  }
}

const std::shared_ptr<const StoreView>* RetainedViews::find_view(uint64_t clock) const {
  for (auto entry = views_.rbegin(); entry != views_.rend(); ++entry) {
    if (entry->table_clock <= clock && entry->table_clock != kNoReadableClock) return &entry->view;
  }
  return nullptr;
}

void RetainedViews::drop_oldest_view() {
  context_.release_in_background(std::move(views_.front().view));
  views_.pop_front();
}

}  // namespace tideline
