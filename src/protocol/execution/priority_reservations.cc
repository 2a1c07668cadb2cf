#include "protocol/execution/priority_reservations.h"

#include <absl/hash/hash.h>

#include "base/check.h"

namespace tideline {
namespace {

// A transaction that keeps reading without a commit delays others for this many lifetimes of a claim.
constexpr int kMaxLifetimeCount = 3;

bool checks_written_key(const PieceOperation& operation) {
  return operation.mode == LockMode::kWrite &&
         (operation.kind == OperationKind::kCheckEquals || operation.kind == OperationKind::kCheckAbsent);
}

}  // namespace

std::optional<PriorityReservations::Blocker> PriorityReservations::find_blocker(const Piece& piece, Time now,
                                                                                Duration lifetime) const {
  for (const PieceOperation& operation : piece.content.operations) {
    if (!checks_written_key(operation)) continue;
    for (Key* key : {operation.key.get(), operation.key->partition->range_key}) {
      const auto entry = keys_.find(key);
      if (entry == keys_.end()) continue;
      for (const auto& [start_timestamp, claim] : entry->second.claims) {
        if (start_timestamp + lifetime.count() >= piece.lock_plan.priority.start_timestamp) break;
        if (const Time expiry = std::min(claim.expiry, claim.max_expiry); now < expiry)
          return Blocker{key, expiry};
      }
    }
  }
  return std::nullopt;
}

void PriorityReservations::renew_claims(const Piece& piece, Time now, Duration lifetime) {
  const uint64_t start_timestamp = piece.lock_plan.get_original_timestamp();
  for (const PieceOperation& operation : piece.content.operations) {
    Key& key = *operation.key;
    auto entry = keys_.find(&key);
    const bool is_new = entry == keys_.end() || !entry->second.claims.contains(start_timestamp);
    if (is_new && !piece.lock_plan.intends_to_write) continue;
    if (entry == keys_.end()) entry = keys_.emplace(&key, ClaimedKey{KeyRef(key)}).first;
    Claim& claim = entry->second.claims[start_timestamp];
    const size_t read_hash = absl::HashOf(operation.item, operation.end_item);
    if (is_new) claim.first_read_hash = read_hash;
    if (is_new || (claim.write_count != entry->second.write_count && claim.first_read_hash == read_hash)) {
      claim.max_expiry = now + kMaxLifetimeCount * lifetime;
      claim.write_count = entry->second.write_count;
    }
    claim.expiry = now + lifetime;
    if (is_new) expiries_.push_back({claim.expiry, &key, start_timestamp});
  }
}

void PriorityReservations::record_commit(const EffectList& effects, uint64_t start_timestamp) {
  TIDELINE_CHECK(visit_effects(effects, [&](const Effect& effect, uint64_t partition_hash) {
    if (effect.kind != EffectKind::kPut) return;
    const KeyRef key = Overlay::find_or_create_key(
        overlay_.find_or_create_partition(effect.partition, partition_hash), KeySpace::kItem, effect.item);
    for (Key* claimed_key : {key.get(), key->partition->range_key}) {
      const auto entry = keys_.find(claimed_key);
      if (entry == keys_.end()) continue;
      ++entry->second.write_count;
      if (entry->second.claims.erase(start_timestamp) > 0) overlay_.notify_waiters(*claimed_key);
    }
  }));
}

void PriorityReservations::remove_expired_claims(Time now) {
  for (; !expiries_.empty() && expiries_.front().time <= now; expiries_.pop_front()) {
    const Expiry expiry = expiries_.front();
    const auto entry = keys_.find(expiry.key);
    if (entry == keys_.end()) continue;
    auto& claims = entry->second.claims;
    if (const auto claim = claims.find(expiry.start_timestamp);
        claim != claims.end() && claim->second.expiry > now) {
      expiries_.push_back({claim->second.expiry, expiry.key, expiry.start_timestamp});
      continue;
    }
    claims.erase(expiry.start_timestamp);
    if (claims.empty()) keys_.erase(entry);
  }
}

}  // namespace tideline
