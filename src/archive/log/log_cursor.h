// Decodes a shard's log outside a node, as a follower does. It does no I/O.
#pragma once

#include "protocol/records/log_state.h"
#include "protocol/records/term_history.h"

namespace tideline::archive {

// Returns the identity of `epoch`. Throws unless its header continues `previous`.
EpochIdentity identify_epoch(const EpochIdentity& previous, const Epoch& epoch);

// The state of a log after one of its epochs.
class LogCursor {
 public:
  // `metadata` is the encoded CheckpointMetadata at `index`.
  LogCursor(EpochIndex index, const std::string& metadata);
  // Returns the end of a new log whose only epoch, in term 1, has logged `clock` and `horizons`. It has no
  // retention policy, so nothing more expires.
  static LogCursor start_new_log(TermId term_id, uint64_t clock, const Horizons& horizons = {});
  // Returns the start of the log of `child`, or none if this log has not had its split. Its horizons are
  // those of this cursor, if `inherits_horizons`.
  std::optional<LogCursor> start_child_log(ShardId child, bool inherits_horizons) const;

  // Applies the next epoch, and passes its confirmed rows to `write_row`. The cursor is unusable if it
  // throws.
  void apply_epoch(const Epoch& epoch, LogState::RowWriter write_row,
                   TransactionObserver* observer = nullptr);
  void apply_epoch(const Epoch& epoch);

  const EpochIdentity& get_last_epoch() const { return last_epoch_; }
  const LogState& get_state() const { return state_; }
  // No row so far has a higher clock.
  uint64_t get_logged_clock() const { return state_.get_clock(); }
  const Horizons& get_horizons() const { return state_.get_retention().horizons; }
  const Ownership& get_ownership() const { return state_.get_ownership(); }
  // No later transaction has this clock or a lower one. It visits every open record.
  uint64_t compute_resolved_clock() const;
  // Returns what the constructor needs to continue here. It has only the last term, and no membership.
  std::string encode_metadata() const;

 private:
  LogCursor() = default;

  LogState state_;
  EpochIdentity last_epoch_;
};

// The applied epochs of one shard.
class EpochSource {
 public:
  virtual ~EpochSource() = default;

  // Returns some of the epochs that follow `after`, or none if the source ends there. Throws LogGapError if
  // it has only later ones.
  virtual std::vector<Epoch> read_epochs(const EpochIdentity& after) = 0;
};

}  // namespace tideline::archive
