#include "protocol/execution/keyless_evaluator.h"

#include "protocol/execution/escrow.h"

namespace tideline {
namespace {

// The items of a piece are compared in pairs.
constexpr size_t kMaxKeylessOperationCount = 8;
// A larger value must count in the LoadBudget.
constexpr size_t kMaxKeylessValueBytes = 4096;

bool is_supported(const Operation& operation) {
  return operation.expressions.empty() && !operation.is_range() && operation.kind != OperationKind::kAppend &&
         operation.kind != OperationKind::kCheckCondition;
}

bool share_item(const Operation& left, const Operation& right) {
  return left.kind != OperationKind::kStampedPut && right.kind != OperationKind::kStampedPut &&
         left.item == right.item;
}

RowKey make_row_key(const PieceOperation& operation) {
  return {RowKind::kItem, operation.partition, operation.item, operation.partition_name.stored_hash};
}

}  // namespace

bool KeylessEvaluator::is_eligible(const PieceContent& content, const LockPlan& lock_plan) const {
  const std::span operations(content.operations);
  // Intents, claims and the reservation of a preliminary piece are attached to keys.
  if (content.is_bound || lock_plan.intends_to_write || lock_plan.is_preliminary || operations.empty() ||
      operations.size() > kMaxKeylessOperationCount || content.request_rows.size() > 1) {
    return false;
  }
  const PartitionName& partition = operations.front().partition_name;
  if (overlay_.may_use_partition(partition)) return false;
  for (size_t index = 0; index < operations.size(); ++index) {
    const PieceOperation& operation = operations[index];
    if (!is_supported(operation) || operation.partition_name != partition) return false;
    for (const PieceOperation& earlier : operations.first(index)) {
      if (share_item(earlier, operation)) return false;
    }
  }
  return content.request_rows.empty() ||
         (content.request_rows[0].partition_name == partition &&
          overlay_.is_request_absent_in_store(partition.name, partition.stored_hash, content.request_id.id));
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
  DeltaResults& delta_results =
      evaluation.exclusive_access.emplace(ExclusivePartitionAccess{partition_name.table_hash}).delta_results;
  for (const PieceOperation& operation : content.operations) {
    if (operation.kind == OperationKind::kAdd) {
      if (!run_add(operation, takes_locks, effects, delta_results)) return false;
    } else if (!operation.is_write()) {
      if (!run_read(operation, results)) return false;
      if (takes_locks) effects.append_effect({EffectKind::kRead, partition, operation.item});
    } else if (operation.kind != OperationKind::kStampedPut) {
      effects.append_effect({EffectKind::kPut, partition, operation.item, operation.value});
    }
  }
  if (!content.has_writes()) evaluation.exclusive_access.reset();
  return results.size() <= content.max_result_bytes;
}

bool KeylessEvaluator::run_add(const PieceOperation& add, bool takes_locks, EffectWriter& effects,
                               DeltaResults& delta_results) {
  const std::optional<Value> value = reader_.read_cached(make_row_key(add));
  if (!value.has_value() || value->kind == ValueKind::kBytes || (add.must_exist && !value->is_present()))
    return false;
  const Interval allowed_values = Interval().intersect_interval(get_allowed_values(add, 0));
  if (!allowed_values.contains_interval({value->integer, value->integer})) return false;
  delta_results.push_back(value->integer + add.amount);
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
