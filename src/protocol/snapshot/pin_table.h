// The snapshots that are pinned on one worker's replicas, and their leases. A pin is named by its clock
// alone, so a lease may be lost or repeated, and any replica that has the pin can continue a pass.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "admission/fair_queue.h"
#include "base/time.h"
#include "model/limits.h"
#include "protocol/snapshot/replica_source.h"

namespace tideline {

class PinTable {
 public:
  enum class State : uint8_t { kAbsent, kUnresolved, kSealed };
  // A gateway node, and one of its clients.
  using Holder = std::pair<NodeId, ClientId>;

  PinTable() = default;
  PinTable(const PinTable&) = delete;
  PinTable& operator=(const PinTable&) = delete;

  // `source` must exist until remove_source.
  void add_source(ReplicaSource& source) { sources_.push_back(&source); }
  void remove_source(const ReplicaSource& source) {
    std::erase(sources_, &source);
    for (auto& [clock, lease] : leases_) lease.pins.erase(source.shard);
  }
  // Extends the lease of `clock`. If there is none, pins the clock on every replica that can still read it.
  // That needs a free entry, unless a gateway has already granted the pin to `holder`.
  void renew_lease(uint64_t clock, Time now, std::optional<Holder> holder = std::nullopt);
  bool has_lease(uint64_t clock) const { return leases_.contains(clock); }
  // True if a gateway may grant `holder` another pin.
  bool has_capacity(const Holder& holder) const;
  State get_state(uint64_t clock, ShardId shard) const;
  // Seals the pins whose clocks are resolved, and releases those whose leases have expired.
  void run_timers(Time now);

  bool is_full() const { return leases_.size() >= kMaxPinCount; }
  size_t get_count() const { return leases_.size(); }

 private:
  struct Pin {
    ReplicaSource* source = nullptr;
    State state = State::kUnresolved;
  };
  struct Lease {
    Time expiry;
    // None if this worker has missed the grant.
    std::optional<Holder> holder;
    // The replicas that have the pin.
    absl::btree_map<ShardId, Pin> pins;
  };

  std::vector<ReplicaSource*> sources_;
  // By clock, which is also the PinId.
  absl::btree_map<uint64_t, Lease> leases_;
};

}  // namespace tideline
