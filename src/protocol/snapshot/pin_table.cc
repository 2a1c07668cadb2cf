#include "protocol/snapshot/pin_table.h"

namespace tideline {
namespace {

// The pins of one client count against the others only up to this number, so that it cannot lock them out.
constexpr size_t kMaxCountedPinsPerHolder = kMaxPinCount / 4;

}  // namespace

bool PinTable::has_capacity(const Holder& holder) const {
  absl::btree_map<std::optional<Holder>, size_t> counts;
  size_t total = 0;
  for (const auto& [clock, lease] : leases_)
    total += lease.holder == holder || ++counts[lease.holder] <= kMaxCountedPinsPerHolder ? 1 : 0;
  return total < kMaxPinCount;
}

void PinTable::renew_lease(uint64_t clock, Time now, std::optional<Holder> holder) {
  const Time expiry = now + std::chrono::milliseconds(kPinLeaseMs);
  if (const auto lease = leases_.find(clock); lease != leases_.end()) {
    lease->second.expiry = expiry;
    return;
  }
  if (!holder.has_value() && is_full()) return;
  Lease lease{expiry, holder};
  for (ReplicaSource* source : sources_) {
    if (source->reader.create_pin(clock, clock)) lease.pins[source->shard] = {source};
  }
  // A worker without replicas must still count what it grants.
  if (holder.has_value() || !lease.pins.empty()) leases_.emplace(clock, std::move(lease));
}

PinTable::State PinTable::get_state(uint64_t clock, ShardId shard) const {
  const auto lease = leases_.find(clock);
  if (lease == leases_.end()) return State::kAbsent;
  const auto pin = lease->second.pins.find(shard);
  return pin == lease->second.pins.end() ? State::kAbsent : pin->second.state;
}

void PinTable::run_timers(Time now) {
  for (auto lease = leases_.begin(); lease != leases_.end();) {
    const uint64_t clock = lease->first;
    const bool has_expired = lease->second.expiry <= now;
    for (auto& [shard, pin] : lease->second.pins) {
      ReplicaSource& source = *pin.source;
      if (has_expired) {
        source.reader.release_pin(clock);
      } else if (pin.state == State::kUnresolved && source.state.get_clock() >= clock &&
                 source.resolved_clock.compute_shard_clock() >= clock) {
        pin.state = source.reader.seal_pin(clock, clock) ? State::kSealed : State::kAbsent;
      }
    }
    lease = has_expired ? leases_.erase(lease) : std::next(lease);
  }
}

}  // namespace tideline
