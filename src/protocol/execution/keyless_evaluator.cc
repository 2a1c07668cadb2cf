#include "protocol/execution/keyless_evaluator.h"

#include "protocol/execution/escrow.h"
#include "protocol/execution/lock_set.h"

namespace tideline {
namespace {

// The items of a piece are compared in pairs.
constexpr size_t kMaxKeylessOperationCount = 8;
// Each piece decodes the effects of all its peers.
constexpr size_t kMaxPeerCount = 7;
// A larger value must count in the LoadBudget.
constexpr size_t kMaxKeylessValueBytes = 4096;

bool is_supported(const Operation& operation) {
  return operation.expressions.empty() && !operation.is_range() && operation.kind != OperationKind::kAppend &&
         operation.kind != OperationKind::kCheckCondition;
}

// A stamped put could create a longer item.
bool commutes_with_peers(const Operation& operation) {
  return operation.kind == OperationKind::kStampedPut ||
         (operation.kind == OperationKind::kAdd && operation.item.size() < kStampSuffixBytes);
}

bool share_item(const Operation& left, const Operation& right) {
  return left.kind != OperationKind::kStampedPut && right.kind != OperationKind::kStampedPut &&
         left.item == right.item;
}

RowKey make_row_key(const PieceOperation& operation) {
  return {RowKind::kItem, operation.partition, operation.item, operation.partition_name.stored_hash};
}

}  // namespace

bool KeylessEvaluator::is_eligible(const PieceContent& content, const LockPlan& lock_plan) {
  const std::span operations(content.operations);
  // Intents, claims and the reservation of a preliminary piece are attached to keys.
  if (content.is_bound || lock_plan.intends_to_write || lock_plan.is_preliminary || operations.empty() ||
      operations.size() > kMaxKeylessOperationCount || content.request_rows.size() > 1) {
    return false;
  }
  const PartitionName& partition = operations.front().partition_name;
  if (overlay_.may_have_keys(partition)) return false;
  allows_peers_ = true;
  for (size_t index = 0; index < operations.size(); ++index) {
    const PieceOperation& operation = operations[index];
    if (!is_supported(operation) || operation.partition_name != partition) return false;
    allows_peers_ &= commutes_with_peers(operation);
    for (const PieceOperation& earlier : operations.first(index)) {
      if (share_item(earlier, operation)) return false;
    }
  }
  const DeferredKeyTable::UserList peers = overlay_.get_deferred_keys().find_users(partition.table_hash);
  has_peers_ = !peers.empty();
  if (has_peers_ && (!allows_peers_ || peers.size() > kMaxPeerCount)) return false;
  peer_adds_.clear();
  for (DeferredKeys* peer : peers) {
    if (!read_peer(*peer, content)) return false;
  }
  return content.request_rows.empty() ||
         (content.request_rows[0].partition_name == partition &&
          overlay_.is_request_absent_in_store(partition.name, partition.stored_hash, content.request_id.id));
}

[[gnu::flatten]] bool KeylessEvaluator::read_peer(DeferredKeys& peer, const PieceContent& content) {
  if (!peer.deferral.allows_peers) return false;
  peer.deferral.has_peers = true;
  const DeferredKeys::Contents contents = peer.get_contents();
  const int64_t* result = peer.deferral.delta_results.data();
  bool commutes = true;
  TIDELINE_CHECK(visit_effects(contents.effects, [&](const Effect& effect, uint64_t /*partition_hash*/) {
    commutes &= are_equal_bytes(effect.partition, content.operations.front().partition);
    if (effect.kind == EffectKind::kAdd) {
      const int64_t own_amount = contents.state == DeferredKeys::State::kResolved ? 0 : effect.amount;
      peer_adds_.push_back({effect.item, contents.state, effect.amount,
                            static_cast<int64_t>(static_cast<uint64_t>(*result++) - own_amount),
                            get_permitted_values(effect)});
    } else if (effect.kind != EffectKind::kStampedPut) {
      // This is the peer's request row.
      commutes &= !are_equal_bytes(effect.item, content.request_id.id);
    }
  }));
  return commutes;
}

// Inlining specializes the encoder for the kind of each effect.
[[gnu::flatten]] bool KeylessEvaluator::run_operations(const PieceContent& content, bool takes_locks,
                                                       EffectWriter& effects, std::string& results,
                                                       Evaluation& evaluation) {
  const PartitionName& partition_name = content.operations.front().partition_name;
  const std::string_view partition = partition_name.name;
  for (const PieceOperation& operation : content.operations) {
    if (operation.kind == OperationKind::kStampedPut) {
      effects.append_effect({.kind = EffectKind::kStampedPut,
                             .partition = partition,
                             .item = operation.item,
                             .value = operation.value,
                             .operation_index = operation.index});
    } else if (takes_locks && operation.item.size() >= kStampSuffixBytes) {
      effects.append_effect({EffectKind::kReadPrefix, partition, get_stamp_prefix(operation.item)});
    }
  }
  KeyDeferral& deferral =
      evaluation.key_deferral.emplace(KeyDeferral{partition_name.table_hash, {}, allows_peers_, has_peers_});
  for (const PieceOperation& operation : content.operations) {
    if (operation.kind == OperationKind::kAdd) {
      if (!run_add(operation, takes_locks, effects, deferral)) return false;
    } else if (!operation.is_write()) {
      if (!run_read(operation, results)) return false;
      if (takes_locks) effects.append_effect({EffectKind::kRead, partition, operation.item});
    } else if (operation.kind != OperationKind::kStampedPut) {
      effects.append_effect({EffectKind::kPut, partition, operation.item, operation.value});
    }
  }
  if (!content.has_writes()) evaluation.key_deferral.reset();
  return results.size() <= content.max_result_bytes;
}

bool KeylessEvaluator::run_add(const PieceOperation& add, bool takes_locks, EffectWriter& effects,
                               KeyDeferral& deferral) {
  std::optional<Value> base;
  DeltaSums pending_sums;
  Interval permitted_values;
  for (const PeerAdd& peer : peer_adds_) {
    if (!are_equal_bytes(peer.item, add.item)) continue;
    base = Value::make_integer(peer.base);
    if (peer.state == DeferredKeys::State::kResolved || is_planted(PlantedBug::ignore_deferred_peers))
      continue;
    pending_sums.add_amount(peer.amount);
    if (peer.state == DeferredKeys::State::kLocked)
      permitted_values = permitted_values.intersect_interval(peer.permitted_values);
  }
  if (!base.has_value()) base = reader_.read_cached(make_row_key(add));
  if (!base.has_value() || base->kind == ValueKind::kBytes) return false;
  if (!base->is_present()) {
    // Whether a later add finds the item would depend on the fate of this one.
    if (add.must_exist || has_peers_) return false;
    deferral.allows_peers = false;
  }
  // The bounds of this add and of all locks must hold however the pending adds end, so it depends on none.
  const Interval base_values{base->integer, base->integer};
  const Interval allowed_values = Interval().intersect_interval(get_allowed_values(add, 0));
  if (!allowed_values.contains_interval(base_values.widen_interval(pending_sums))) return false;
  pending_sums.add_amount(add.amount);
  if (!permitted_values.contains_interval(base_values.widen_interval(pending_sums))) return false;
  deferral.delta_results.push_back(base->integer + add.amount);
  effects.append_effect(make_add_effect(add.partition_name.name, add.item, add.amount,
                                        takes_locks ? allowed_values : Interval()));
  return true;
}

[[gnu::noinline]] bool KeylessEvaluator::run_read(const PieceOperation& read, std::string& results) {
  const std::optional<Value> value = reader_.read_cached(make_row_key(read));
  if (!value.has_value() || value->bytes.size() > kMaxKeylessValueBytes) return false;
  if (read.kind != OperationKind::kGet) return read.accepts_value(*value);
  entry_.clear();
  append_encoded(entry_, Entry{.value = *value});
  append_encoded(results, OperationResult{.operation_index = read.index, .entries = entry_.get_view()});
  return true;
}

}  // namespace tideline
