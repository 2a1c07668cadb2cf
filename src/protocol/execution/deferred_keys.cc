#include "protocol/execution/deferred_keys.h"

#include "base/byte_comparison.h"
#include "base/check.h"

namespace tideline {
namespace {

// The rest of a user's object, and the effects that follow it in its arena.
constexpr size_t kPrefetchedUserBytes = 7 * kCacheLineBytes;

}  // namespace

void DeferredKeyTable::prefetch_users(uint64_t table_hash) const {
  users_.find_object(table_hash, [](const DeferredKeys& user) {
    prefetch_bytes(&user, kPrefetchedUserBytes);
    return false;
  });
}

void DeferredKeyTable::add_user(DeferredKeys& user, const KeyDeferral& deferral) {
  user.deferral = deferral;
  user.table_ = this;
  user.sequence_ = ++last_sequence_;
  users_.insert_object(deferral.table_hash, &user);
}

[[gnu::flatten]] void DeferredKeyTable::update_peers(const DeferredKeys& user) const {
  if (is_planted(PlantedBug::resolve_without_peers)) return;
  const UserList peers = find_users(user.deferral.table_hash);
  if (peers.size() == 1) return;
  struct Add {
    std::string_view partition;
    std::string_view item;
    int64_t amount = 0;
  };
  absl::InlinedVector<Add, 4> adds;
  TIDELINE_CHECK(
      visit_effects(user.get_contents().effects, [&](const Effect& effect, uint64_t /*partition_hash*/) {
        if (effect.kind == EffectKind::kAdd) adds.push_back({effect.partition, effect.item, effect.amount});
      }));
  for (DeferredKeys* peer : peers) {
    if (peer == &user) continue;
    int64_t* result = peer->deferral.delta_results.data();
    TIDELINE_CHECK(
        visit_effects(peer->get_contents().effects, [&](const Effect& effect, uint64_t /*partition_hash*/) {
          if (effect.kind != EffectKind::kAdd) return;
          for (const auto& [partition, item, amount] : adds) {
            if (are_equal_bytes(item, effect.item) && are_equal_bytes(partition, effect.partition))
              *result = static_cast<int64_t>(static_cast<uint64_t>(*result) + amount);
          }
          ++result;
        }));
  }
}

void DeferredKeyTable::create_keys(uint64_t table_hash) {
  UserList users = find_users(table_hash);
  std::ranges::sort(users, {}, &DeferredKeys::sequence_);
  for (DeferredKeys* user : users) users_.extract_object(table_hash, *user)->table_ = nullptr;
  if (is_planted(PlantedBug::drop_deferred_keys)) return;
  for (DeferredKeys* user : users) user->create_keys();
}

}  // namespace tideline
