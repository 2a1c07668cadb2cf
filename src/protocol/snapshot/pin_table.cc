#include "protocol/snapshot/pin_table.h"

namespace tideline {

void PinTable::renew_lease(uint64_t clock, Time now) {
  const Time expiry = now + std::chrono::milliseconds(kPinLeaseMs);
  if (const auto lease = leases_.find(clock); lease != leases_.end()) {
    lease->second.expiry = expiry;
    return;
  }
  if (is_full()) return;
  Lease lease{expiry};
  for (ReplicaSource* source : sources_) {
    if (source->reader.create_pin(clock, clock)) lease.states[source->shard] = State::kUnresolved;
  }
  if (!lease.states.empty()) leases_.emplace(clock, std::move(lease));
}

PinTable::State PinTable::advance_pin(uint64_t clock, ReplicaSource& source) {
  const auto lease = leases_.find(clock);
  if (lease == leases_.end()) return State::kAbsent;
  const auto entry = lease->second.states.find(source.shard);
  if (entry == lease->second.states.end()) return State::kAbsent;
  State& state = entry->second;
  if (state == State::kUnresolved && source.resolved_clock.get_logged_clock() >= clock &&
      source.resolved_clock.compute_shard_clock() >= clock) {
    state = source.reader.seal_pin(clock, clock) ? State::kSealed : State::kAbsent;
  }
  return state;
}

void PinTable::run_timers(Time now) {
  for (auto lease = leases_.begin(); lease != leases_.end();) {
    const uint64_t clock = lease->first;
    const bool has_expired = lease->second.expiry <= now;
    for (ReplicaSource* source : sources_) {
      if (!has_expired) {
        advance_pin(clock, *source);
      } else if (lease->second.states.contains(source->shard)) {
        source->reader.release_pin(clock);
      }
    }
    lease = has_expired ? leases_.erase(lease) : std::next(lease);
  }
}

}  // namespace tideline
