// Appends one replica's epochs and vote states to the log, and checks what the log reads back.
#pragma once

#include "storage_sim/driver/replica_state.h"
#include "storage_sim/model/log_model.h"

namespace tideline::storage_sim {

class LogDriver {
 public:
  // Records are added to both `log` and `open_batch`. The worker submits them.
  LogDriver(ReplicaState& replica, Log& log, LogModel::Batch& open_batch, const RecoveredLog& recovered);

  // The log has the committed epochs up to it, apart from those that a checkpoint covers.
  EpochIndex get_matched_index() const { return matched_index_; }
  // The same for the synced batches.
  EpochIndex get_synced_index() const { return synced_index_; }
  size_t get_pending_read_count() const { return reads_.size(); }

  void append_committed_epoch();
  void append_uncommitted_epoch();
  void append_vote_state();
  void start_random_read();

  void handle_submitted_batch(LogSequence sequence);
  void handle_synced_sequence(LogSequence sequence);
  void handle_installed_snapshot();
  // The epochs up to `unreliable_index` need not be the committed ones.
  void check_read(const LogRead& read, EpochIndex unreliable_index);

 private:
  struct PendingRead {
    size_t max_bytes = 0;
    // When the read started.
    EpochIndex synced_index = 0;
  };

  void append_epoch(const Epoch& epoch);

  ReplicaState& replica_;
  Log& log_;
  LogModel::Batch& open_batch_;
  VoteState vote_state_;
  EpochIndex matched_index_ = 0;
  EpochIndex synced_index_ = 0;
  // Uncommitted epochs follow matched_index_ up to it.
  EpochIndex last_index_ = 0;
  // The matched_index_ of each unsynced batch.
  std::map<LogSequence, EpochIndex> unsynced_indexes_;
  // By their first index.
  std::map<EpochIndex, PendingRead> reads_;
};

}  // namespace tideline::storage_sim
