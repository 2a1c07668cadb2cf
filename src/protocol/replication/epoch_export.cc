#include "protocol/replication/epoch_export.h"

#include <algorithm>

#include "protocol/replica.h"

namespace tideline {

void EpochExport::add_stored_epochs(std::vector<Epoch> stored_epochs) {
  for (Epoch& epoch : stored_epochs) {
    const auto cut = std::ranges::lower_bound(cuts, epoch.index, {}, &Cut::last_index);
    if (cut == cuts.end() || cut->term != epoch.term) return;
    epochs.push_back(std::move(epoch));
  }
}

EpochExport export_epochs(Replica& replica, const EpochExportRequest& request) {
  ReplicaState& state = replica.get_state();
  const EpochIndex applied_index = state.applier.get_applied_index();
  if (applied_index == 0 || !replica.is_history_known()) return {.result = EpochExport::Result::kBehind};

  AppliedEpochCache& cache = state.applier.get_epoch_cache();
  cache.record_demand(state.context.clock.now, request.max_cache_bytes);
  const TermHistory terms = state.log.get_term_history(applied_index);
  EpochExport result{.applied_index = applied_index, .cuts = terms.cuts};
  if (!request.after) {
    const std::string log_state(state.applier.get_state().encode_state());
    result.metadata = encode(CheckpointMetadata{.terms = terms, .log_state = log_state});
    return result;
  }

  const EpochIdentity& after = *request.after;
  const bool is_behind = after.index > applied_index;
  if (state.log.conflicts_with({.durable_epoch = after}, applied_index) ||
      (is_behind && after.term < terms.cuts.back().term)) {
    result.result = EpochExport::Result::kOtherHistory;
  } else if (is_behind) {
    result.result = EpochExport::Result::kBehind;
  } else {
    result.epochs = cache.read_epochs(after.index + 1, request.max_bytes);
  }
  return result;
}

}  // namespace tideline
