// The memberships of one replica's log, from its applied index on.
#pragma once

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "protocol/records/membership.h"

namespace tideline {

class MembershipLog {
 public:
  // `base` applies to all epochs before the first call of append_membership.
  explicit MembershipLog(Membership base) : entries_{{0, std::move(base)}} {}

  const Membership& get_latest() const { return entries_.back().membership; }
  // Returns the index of the epoch that has the latest membership, or 0 if a checkpoint has it.
  EpochIndex get_latest_index() const { return entries_.back().index; }
  const Membership& get_membership(EpochIndex index) const { return find_entry(index)->membership; }

  void append_membership(EpochIndex index, Membership membership) {
    TIDELINE_CHECK(index > get_latest_index());
    entries_.push_back({index, std::move(membership)});
  }
  // Reverts to the membership at `last_index`.
  void truncate_after(EpochIndex last_index) { entries_.erase(find_entry(last_index) + 1, entries_.end()); }
  // No later call may name an index before `index`.
  void forget_before(EpochIndex index) { entries_.erase(entries_.begin(), find_entry(index)); }

 private:
  struct Entry {
    EpochIndex index = 0;
    Membership membership;
  };

  std::vector<Entry>::const_iterator find_entry(EpochIndex index) const {
    TIDELINE_CHECK(index >= entries_.front().index);
    return std::ranges::upper_bound(entries_, index, {}, &Entry::index) - 1;
  }

  std::vector<Entry> entries_;
};

}  // namespace tideline
