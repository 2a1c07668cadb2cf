// The pins of one store, and their temporary files, which keep the values that later purges remove from the
// store's own tables. Thread-safe, and it never waits for the disk.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <vector>

#include "model/horizons.h"

namespace tideline {

class PurgeBlockers {
 public:
  // Until `token` expires, it blocks every purge after `scope`, which is that of the checkpoint that it
  // reads.
  void add_blocker(const PurgeScope& scope, std::weak_ptr<const void> token) {
    const std::lock_guard lock(mutex_);
    std::erase_if(blockers_, [](const Blocker& blocker) { return blocker.token.expired(); });
    blockers_.push_back({scope, std::move(token)});
  }

  bool is_blocked(const PurgeScope& scope) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(
        blockers_, [&](const Blocker& blocker) { return blocker.scope < scope && !blocker.token.expired(); });
  }

 private:
  struct Blocker {
    PurgeScope scope;
    std::weak_ptr<const void> token;
  };

  mutable std::mutex mutex_;
  std::vector<Blocker> blockers_;
};

}  // namespace tideline
