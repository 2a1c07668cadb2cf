// What a worker reports for status pages, metrics and tests.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "model/answer.h"
#include "model/ids.h"

namespace tideline {

// X(name, description) for every counter.
#define TIDELINE_COUNTERS(X)                                                                       \
  X(sends, "Sends that this gateway accepted")                                                     \
  X(commits, "Sends answered as committed")                                                        \
  X(rejections, "Sends answered as rejected")                                                      \
  X(aborts, "Sends answered as aborted, for any reason")                                           \
  X(rollbacks, "Sends answered as aborted because they were rolled back")                          \
  X(refusals, "Sends answered as aborted because a shard was overloaded")                          \
  X(unknown_outcomes, "Sends answered as unknown")                                                 \
  X(snapshot_reads, "Sends answered from a snapshot")                                              \
  X(snapshot_failovers, "Snapshot reads of a shard that were passed to another copy")              \
  X(undone_writes, "Sets of writes that a leader rolled back")                                     \
  X(cascaded_writes, "Sets of writes rolled back because of a shard that they did not touch")      \
  X(lock_waits, "Pieces that waited for a lock")                                                   \
  X(postponed_pieces, "Pieces that waited behind an older piece in a lock queue")                  \
  X(retried_attempts, "Attempts that an origin repeated after a lock conflict")                    \
  X(store_reads, "Reads and scans that missed the cache")                                          \
  X(inquiries, "Questions to a decider about an undecided attempt")                                \
  X(epochs_sealed, "Epochs sealed")                                                                \
  X(pre_votes, "Pre-vote rounds started")                                                          \
  X(elections, "Elections started after a timeout")                                                \
  X(handovers, "Planned leadership transfers started")                                             \
  X(log_reads, "Reads of the disk log for a slow follower")                                        \
  X(snapshots_installed, "Snapshots installed")                                                    \
  X(replicas_recovered, "Replicas that completed a recovery from an empty, corrupt or stale disk") \
  X(copies_moved, "Slots that a leader gave to an incoming copy")                                  \
  X(malformed_messages, "Peer messages dropped because they could not be decoded")

struct Counters {
#define TIDELINE_DECLARE_COUNTER(name, description) uint64_t name = 0;
  TIDELINE_COUNTERS(TIDELINE_DECLARE_COUNTER)
#undef TIDELINE_DECLARE_COUNTER

  // Counts a final answer of a gateway.
  void count_answer(const Verdict& verdict) {
    commits += verdict.outcome == Outcome::kCommitted ? 1 : 0;
    rejections += verdict.outcome == Outcome::kRejected ? 1 : 0;
    snapshot_reads += verdict.outcome == Outcome::kSnapshot ? 1 : 0;
    unknown_outcomes += verdict.outcome == Outcome::kUnknown ? 1 : 0;
    aborts += verdict.outcome == Outcome::kAborted ? 1 : 0;
    rollbacks += verdict.abort_reason == AbortReason::kRolledBack ? 1 : 0;
    refusals += verdict.abort_reason == AbortReason::kOverloaded ? 1 : 0;
  }
};

enum class Role : uint8_t { kFollower, kCandidate, kLeader };

// Why a replica that runs cannot do a leader's work well (see ReplicaHealth).
enum class Impairment : uint8_t {
  kNone,
  // A write of the log has not been synced for two election timeouts.
  kLogStalled,
  // The store is far behind the durable epochs.
  kStoreBacklogged,
  // Reads of the store are pending, and none completes.
  kReadsStalled,
  // The round trips to both other replicas exceed their normal values by an election timeout.
  kSlowLinks,
  // The leader's epochs do not become durable, although a follower is fit.
  kReplicationStalled,
  // The leader's worker lacks CPU time, and that of a follower does not.
  kWorkerLate,
  kLast = kWorkerLate,
};

constexpr std::string_view get_name(Impairment impairment) {
  constexpr std::array kNames{"none",       "log_stalled",         "store_backlogged", "reads_stalled",
                              "slow_links", "replication_stalled", "worker_late"};
  return kNames[static_cast<size_t>(impairment)];
}

// A leader's latest membership, and its progress towards the desired copies.
struct PlacementStatus {
  // See Membership::copies.
  std::vector<NodeId> copies;
  // The nodes of both lists, arbiters too.
  std::vector<NodeId> voters;
  bool is_durable = false;
  // It is durable, is not joint, and has exactly the desired copies.
  bool is_settled = false;
  // See Membership::placement_version.
  uint64_t version = 0;
  uint64_t learner_lag_epochs = 0;
  // Of the snapshot that the learner receives.
  uint64_t snapshot_sent_bytes = 0;
  uint64_t snapshot_total_bytes = 0;
};

// One replica on this worker.
struct ReplicaStatus {
  ShardId shard = 0;
  Role role = Role::kFollower;
  Term term = 0;
  // See ReplicaIncarnation::is_rebuilding.
  bool is_recovering = false;
  // The opposite of ReplicaIncarnation::is_admitted.
  bool is_unverified = false;
  // See HistoryCheck::has_conflict.
  bool has_history_conflict = false;
  // See ElectionVeto.
  NodeId vetoing_node = kNoNode;
  bool is_receiving_snapshot = false;
  Impairment impairment = Impairment::kNone;
  EpochIndex last_index = 0;
  EpochIndex applied_index = 0;
  // The highest clock in the applied epochs.
  uint64_t applied_clock = 0;
  // The age of the oldest epoch that this leader sealed and that is not durable.
  Duration replication_lag{0};
  bool is_lagging = false;
  // See Handover::is_pinned.
  bool is_pinned = false;
  // Speculative work on a leader.
  uint64_t unconfirmed_write_count = 0;
  uint64_t undecided_prepare_count = 0;
  uint64_t retained_commit_count = 0;
  uint64_t waiting_piece_count = 0;
  // Log records that no applied record has closed, and the bytes of the epochs in memory.
  uint64_t open_record_count = 0;
  uint64_t epoch_bytes = 0;
  // The result of the last Worker::request_digest. Replicas with equal digest_index must have equal digests.
  EpochIndex digest_index = 0;
  uint64_t digest = 0;
  bool is_computing_digest = false;
  // The size of the records that this process has applied.
  uint64_t applied_bytes = 0;
  // The rows that those records have written.
  uint64_t applied_row_count = 0;
  // See DominanceMeter.
  bool has_dominant_partition = false;
  // It is incoming or outgoing, so the shard has three copies without it.
  bool is_learner = false;
  // Only a leader has it.
  PlacementStatus placement;
};

// What this worker knows about one shard of the cluster.
struct ShardView {
  NodeId leader = kNoNode;
  Term term = 0;
  EpochIndex durable_index = 0;
  // The sends and writes on this worker that wait for a position of this shard.
  uint64_t waiter_count = 0;
  // How long something has waited without the shard's watermark advancing.
  Duration stalled_for{0};
};

struct WorkerStatus {
  Counters counters;
  uint64_t pending_send_count = 0;
  // The snapshot reads that this worker's replicas hold, and the snapshots that they have pinned.
  uint64_t snapshot_read_count = 0;
  uint64_t pin_count = 0;
  // The replicas that have not caught up, and those that their shards cannot spare. See RestartReadiness.
  uint64_t lagging_replica_count = 0;
  uint64_t needed_replica_count = 0;
  std::vector<ReplicaStatus> replicas;
  // Indexed by ShardId.
  std::vector<ShardView> shards;
  // The shards without a replica whose vote state may be outdated, because no leader has released this
  // process.
  uint64_t unreleased_shard_count = 0;
};

}  // namespace tideline
