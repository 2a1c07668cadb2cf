// The horizons of a store at each clock that it can still read. It belongs to the store's worker.
#pragma once

#include <deque>
#include <memory>

#include "model/horizons.h"

namespace tideline {

class HorizonHistory {
 public:
  // Adds the newest horizons, and forgets those that no clock from `oldest_clock` on needs.
  void add_horizons(std::shared_ptr<const Horizons> horizons, uint64_t oldest_clock) {
    entries_.push_back(std::move(horizons));
    while (entries_.size() > 1 && entries_[1]->clock <= oldest_clock) entries_.pop_front();
  }

  // Returns those that govern the items at `clock`, or null if no item has expired.
  std::shared_ptr<const Horizons> find_item_horizons(uint64_t clock) const {
    for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
      if ((*entry)->clock <= clock) return (*entry)->history.empty() ? nullptr : *entry;
    }
    return nullptr;
  }

 private:
  // Oldest first.
  std::deque<std::shared_ptr<const Horizons>> entries_;
};

}  // namespace tideline
