// The interface between one protocol worker and its node's write-ahead log.
#pragma once

#include <algorithm>
#include <compare>
#include <memory>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "model/ids.h"
#include "ports/incarnation.h"

namespace tideline {

// One entry of a shard's replicated log.
struct Epoch {
  EpochIndex index = 0;
  Term term = 0;
  // Opaque to the log.
  std::shared_ptr<const std::string> payload;
};

// The last epoch of a log. Of two logs, the one with the greater end has every durable epoch of the other.
struct LogEnd {
  Term term = 0;
  EpochIndex index = 0;

  auto operator<=>(const LogEnd&) const = default;
  TIDELINE_FIELDS(term, index)
};

// The election state of one node in one shard, of which it need not have a copy.
struct VoteState {
  Term term = 0;
  NodeId voted_for = kNoNode;
  Incarnation voted_incarnation = kInitialIncarnation;
  // The *bound*: the replica may have acknowledged epochs up to here, even if it does not have them. Its
  // incarnation votes for no shorter log, not even its own.
  LogEnd min_log_end;
  // The last incarnation of this node to which a durable epoch in this log has given a slot.
  Incarnation admitted_incarnation = kInitialIncarnation;
  // The storage sets it when it begins a new incarnation, whose admission clears it.
  DataLoss data_loss = DataLoss::kNone;
  // The highest bound that came from a leader. Two sites have stored it, so a vote never ignores it, unlike
  // the end of a lost log.
  LogEnd promised_end;

  bool operator==(const VoteState&) const = default;
  bool can_vote_for(NodeId node, Incarnation incarnation) const {
    return voted_for == kNoNode || (voted_for == node && voted_incarnation == incarnation);
  }
  void set_vote(Term new_term, NodeId node, Incarnation incarnation) {
    term = new_term;
    voted_for = node;
    voted_incarnation = incarnation;
  }
  void promise_bound(const LogEnd& bound) {
    promised_end = std::max(promised_end, bound);
    min_log_end = std::max(min_log_end, bound);
  }
  bool is_damaged() const { return data_loss == DataLoss::kLogLost; }

  TIDELINE_FIELDS(term, voted_for, voted_incarnation, min_log_end, admitted_incarnation, data_loss,
                  promised_end)
};

// What the log held for one shard when the node started. All of it is synced.
struct RecoveredLog {
  VoteState vote_state;
  // Consecutive epochs. Those that the store's checkpoint covers are omitted.
  std::vector<Epoch> epochs;
};

struct LogRead {
  ShardId shard = 0;
  EpochIndex first_index = 0;
  // Consecutive epochs from first_index. Empty if the log no longer has that epoch. If damage has cost the
  // end of the log, those that a checkpoint covers may be replaced ones, so the reader must check their
  // terms.
  std::vector<Epoch> epochs;
};

// Counts a node's submitted batches. It grows across restarts, and batches are synced in its order.
using LogSequence = uint64_t;

// No method blocks. The implementation wakes the worker when a sync or a read completes. It truncates
// itself behind the stores' checkpoints, and keeps the last VoteState of each shard. If a write or a sync
// fails, the node stops.
class Log {
 public:
  virtual ~Log() = default;

  // Adds `epoch` to the open batch. It replaces the shard's epochs from epoch.index on. After a snapshot,
  // epoch.index may be past the shard's last epoch + 1; then it replaces all of them.
  virtual void append_epoch(ShardId shard, const Epoch& epoch) = 0;
  virtual void append_vote_state(ShardId shard, const VoteState& vote_state) = 0;
  // Returns what the log held when the node started. `shard` need not have a copy on this node.
  virtual VoteState get_recovered_vote_state(ShardId shard) const = 0;
  // Starts to write the open batch, which is not empty. A crash keeps all of a batch or none of it.
  virtual LogSequence submit_batch() = 0;
  virtual LogSequence get_synced_sequence() const = 0;
  // Returns how long the disk usually takes to sync a small write. Less load would not shorten that.
  virtual Duration get_sync_latency() const = 0;

  // Starts to read synced epochs: at least one, and then up to `max_bytes`.
  virtual void start_read(ShardId shard, EpochIndex first_index, size_t max_bytes) = 0;
  // The same, but prefers the epochs that the replica had before it lost its store or older epochs. They stay
  // readable during its rebuild.
  virtual void start_tail_read(ShardId shard, EpochIndex first_index, size_t max_bytes) {
    start_read(shard, first_index, max_bytes);
  }
  virtual std::vector<LogRead> take_completed_reads() = 0;
  // Reports the first epoch that some copy of `shard` lacks. Until the next call, the log tries to keep the
  // epochs from `first_index` on readable, however old they get. Not durable, and cheap.
  virtual void set_catch_up_index(ShardId /*shard*/, EpochIndex /*first_index*/) {}
};

}  // namespace tideline
