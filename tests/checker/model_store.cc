#include "checker/model_store.h"

#include <bit>

#include "checker/id_partitions.h"
#include "model/computed_operation.h"

namespace tideline::checker {

Answer ModelStore::execute_transaction(const Transaction& transaction) {
  const Operation& first = transaction.operations.front();
  const bool is_look_up = first.kind == OperationKind::kLookUp;
  const std::string_view id = is_look_up ? first.item : transaction.request_id;
  const std::string payload = encode(transaction.operations);
  auto stored = requests_.end();
  for (const std::string_view partition : list_checked_partitions(transaction)) {
    const auto row = requests_.find({partition, id});
    if (row == requests_.end() || ignores_stored_id(transaction, partition, row->second.scope)) continue;
    if (stored == requests_.end()) stored = row;
  }
  if (stored != requests_.end() && !is_triggered(Defect::kIgnoreRequestId)) {
    if (!transaction.id_partition.empty()) {
      auto copy = stored->second;
      copy.scope = transaction.id_scope;
      requests_.try_emplace({transaction.id_partition, id}, std::move(copy));
    }
    if (!is_look_up && stored->second.payload != payload) {
      return {
          true,
          {.outcome = Outcome::kIdConflict, .results = bytes_.emplace_back(encode(stored->second.verdict))}};
    }
    return {.is_final = true, .verdict = stored->second.verdict, .is_duplicate = true};
  }
  if (is_look_up) return {true, {Outcome::kNotFound}};

  const bool is_read_only = transaction.request_id.empty();
  States& source = is_read_only && is_triggered(Defect::kStaleRead) ? previous_states_ : states_;
  States states;
  for (const Operation& operation : transaction.operations)
    states[operation.partition] = source[operation.partition];
  Verdict verdict = execute_operations(transaction.operations, states);
  if (is_read_only) return {true, verdict};
  if (verdict.outcome == Outcome::kCommitted) commit_states(transaction.operations, states, verdict);
  for (const std::string_view partition : list_storing_partitions(transaction))
    requests_[{partition, id}] = {payload, verdict, transaction.id_scope};
  return {true, is_triggered(Defect::kAbortAfterCommit) ? Verdict{Outcome::kAborted} : verdict};
}

Verdict ModelStore::execute_operations(const std::vector<Operation>& operations, States& states) {
  std::string results;
  std::vector<Value> get_results(operations.size());
  for (size_t index = 0; index < operations.size(); ++index) {
    Operation operation = operations[index];
    const auto operation_index = static_cast<uint16_t>(index);
    PartitionState& state = states[operation.partition];
    if (resolve_expressions(operation, [&](uint16_t get_index) { return get_results[get_index]; }).is_skipped)
      continue;
    if (operation.kind == OperationKind::kGet) {
      Entry entry;
      if (decode(state.read_entries(operation), entry))
        get_results[index] = {entry.value.kind, entry.value.integer};
    }
    if (is_triggered(Defect::kIgnoreBounds)) operation.has_min = false;
    if (operation.has_min && is_triggered(Defect::kSpuriousRejection)) {
      return {Outcome::kRejected, RejectReason::kBelowMin, operation_index};
    }
    if (const ReasonSet reasons = state.find_failures(operation); reasons != 0) {
      return {Outcome::kRejected, static_cast<RejectReason>(std::countr_zero(reasons)), operation_index};
    }
    if (operation.kind == OperationKind::kGet || operation.kind == OperationKind::kScan) {
      append_encoded(results, OperationResult{operation_index, operation.kind == OperationKind::kScan,
                                              state.read_entries(operation)});
    }
    if (operation.kind != OperationKind::kDelete || !is_triggered(Defect::kLoseDelete))
      state.apply_write(operation);
  }
  return {.outcome = Outcome::kCommitted, .results = bytes_.emplace_back(std::move(results))};
}

void ModelStore::commit_states(const std::vector<Operation>& operations, States& states, Verdict& verdict) {
  verdict.stamp.clock = ++clock_ - (is_triggered(Defect::kOldStamp) ? 500'000 : 0);
  for (size_t index = 0; index < operations.size(); ++index) {
    if (operations[index].kind != OperationKind::kStampedPut) continue;
    std::string& item = bytes_.emplace_back(operations[index].item);
    append_stamp_suffix(item, verdict.stamp, static_cast<uint16_t>(index));
    states[operations[index].partition].set_value(item, operations[index].value);
  }
  if (is_triggered(Defect::kLoseCommit)) return;
  if (states.size() > 1 && is_triggered(Defect::kPartialCommit)) states.erase(states.begin());
  for (auto& [partition, state] : states) {
    previous_states_[partition] = std::exchange(states_[partition], std::move(state));
  }
}

}  // namespace tideline::checker
