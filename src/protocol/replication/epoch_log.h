// One replica's log: the terms of all its epochs, the recent epochs themselves, their memberships, its vote,
// and how much of that is synced.
#pragma once

#include <optional>
#include <vector>

#include "base/ring_queue.h"
#include "base/time.h"
#include "ports/log.h"
#include "protocol/records/term_history.h"
#include "protocol/replication/membership_log.h"

namespace tideline {

class EpochLog {
 public:
  // `checkpoint_terms` describes the log up to the store's checkpoint, and has a membership.
  EpochLog(ShardId shard, Log& log, TermHistory checkpoint_terms, RecoveredLog recovered);

  EpochIndex get_last_index() const { return cuts_.empty() ? 0 : cuts_.back().last_index; }
  Term get_last_term() const { return cuts_.empty() ? 0 : cuts_.back().term; }
  LogEnd get_end() const { return {get_last_term(), get_last_index()}; }
  LogEnd get_synced_end() const { return {get_term(synced_index_), synced_index_}; }
  // Returns 0 for index 0 and past the end.
  Term get_term(EpochIndex index) const;
  // Returns the last index whose term is at most `term`.
  EpochIndex find_last_index(Term term) const;
  // Returns the cuts of the log up to `last_index`.
  std::vector<Cut> get_cuts(EpochIndex last_index) const;
  TermHistory get_term_history(EpochIndex last_index) const;
  const MembershipLog& get_memberships() const { return memberships_; }
  // Returns that of the last epoch that has one.
  const LogEnd& get_common_end() const { return common_end_; }
  // `index` is at most the last one.
  EpochIdentity get_epoch_identity(EpochIndex index) const;
  bool contains_epoch(const EpochIdentity& epoch) const;
  HistorySummary summarize_history(EpochIndex durable_index) const;
  // True if this log, which is durable up to `durable_index`, cannot be of the same history as `other`.
  bool conflicts_with(const HistorySummary& other, EpochIndex durable_index) const;
  // Returns null unless the epoch is in memory.
  const Epoch* find_epoch(EpochIndex index) const;
  EpochIndex get_first_cached_index() const { return get_last_index() + 1 - epochs_.size(); }
  // Returns the payload bytes in memory after `index`.
  size_t get_bytes_after(EpochIndex index) const;

  // Replaces the log from epoch.index on, which is at most one past the end.
  void append_epoch(Epoch epoch);
  // Drops the epochs up to `index` from memory.
  void evict_epochs(EpochIndex index);
  // Makes a snapshot with `terms` the start of the log. Later epochs are kept if they continue it.
  void restart_from_snapshot(TermHistory terms);

  const VoteState& get_vote_state() const { return vote_state_; }
  void set_vote_state(const VoteState& vote_state);
  void set_vote(Term term, const Voter& candidate);
  // Enters the later `term` without a vote.
  void set_term(Term term) { set_vote(term, {}); }
  void raise_bound(const LogEnd& bound);
  // See VoteState::promised_end.
  void promise_bound(const LogEnd& bound);
  bool is_vote_synced() const { return synced_vote_version_ == vote_version_; }

  bool has_unsubmitted_writes() const { return has_unsubmitted_writes_; }
  bool has_unsynced_batches() const { return !batches_.empty(); }
  void on_batch_submitted(LogSequence sequence, Time now);
  void on_log_synced(LogSequence sequence);
  EpochIndex get_synced_index() const { return synced_index_; }
  // Returns the age of the oldest unsynced batch.
  Duration get_sync_delay(Time now) const {
    return batches_.empty() ? Duration(0) : now - batches_.front().submitted_at;
  }

 private:
  struct CachedEpoch {
    Epoch epoch;
    // The payload bytes of all earlier epochs, from an arbitrary origin.
    size_t byte_offset = 0;
  };
  struct Batch {
    LogSequence sequence = 0;
    EpochIndex last_index = 0;
    uint64_t vote_version = 0;
    Time submitted_at;
  };

  // Returns none if the log has no epoch of `term`.
  std::optional<TermId> find_term_id(Term term) const;
  void push_epoch(Epoch epoch);
  void truncate_log(EpochIndex last_index);

  ShardId shard_;
  Log& log_;
  std::vector<Cut> cuts_;
  // One for each cut.
  std::vector<TermId> term_ids_;
  MembershipLog memberships_;
  LogEnd common_end_;
  RingQueue<CachedEpoch> epochs_;
  size_t end_byte_offset_ = 0;
  VoteState vote_state_;
  uint64_t vote_version_ = 0;

  bool has_unsubmitted_writes_ = false;
  RingQueue<Batch> batches_;
  EpochIndex synced_index_ = 0;
  uint64_t synced_vote_version_ = 0;
};

}  // namespace tideline
