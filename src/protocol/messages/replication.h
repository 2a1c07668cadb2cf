// The messages between the replicas of a shard, and an operator's requests to its leader.
#pragma once

#include <string_view>
#include <vector>

#include "ports/log.h"
#include "protocol/messages/schema.h"
#include "protocol/records/term_history.h"
#include "protocol/replication/replica_identity.h"

namespace tideline {

// A relay does not address a message to one process, so each relayable reply names its requester.

struct VoteRequest {
  static constexpr MessageSchema kSchema{24, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  // For a pre-vote, the term that the candidate would take.
  Term term = 0;
  bool is_pre_vote = false;
  LogEnd log_end;
  ProcessId process = 0;
  Incarnation incarnation = kInitialIncarnation;
  Membership membership;
  HistorySummary history;
  TIDELINE_FIELDS(term, is_pre_vote, log_end, process, incarnation, membership, history)
};

struct VoteReply {
  static constexpr MessageSchema kSchema{25, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  Term requested_term = 0;
  bool is_pre_vote = false;
  bool is_granted = false;
  Term voter_term = 0;
  ProcessId requester = 0;
  ReplicaIdentity identity;
  // The greater of the voter's log end and its bound.
  LogEnd acknowledged_end;
  // As in QuorumReply.
  bool ignores_bound = false;
  HistorySummary history;
  TIDELINE_FIELDS(requested_term, is_pre_vote, is_granted, voter_term, requester, identity, acknowledged_end,
                  ignores_bound, history)
};

// From a started replica to its peers, until it follows a leader and is admitted. See HistoryCheck.
struct HistoryQuery {
  static constexpr MessageSchema kSchema{26, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  ProcessId process = 0;
  HistorySummary history;
  TIDELINE_FIELDS(process, history)
};

struct HistoryReply {
  static constexpr MessageSchema kSchema{27, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  ProcessId requester = 0;
  Term term = 0;
  DataLoss data_loss = DataLoss::kNone;
  // ReplicaIncarnation::is_rebuilding.
  bool is_rebuilding = false;
  Membership membership;
  HistorySummary history;
  // The results of comparing the replier's log with the history in the query.
  bool has_conflict = false;
  bool has_durable_epoch = false;
  ProcessId process = 0;
  TIDELINE_FIELDS(requester, term, data_loss, is_rebuilding, membership, history, has_conflict,
                  has_durable_epoch, process)
};

// Asks a voter to acknowledge the leader's epoch `index` without storing it, by raising its bound. With the
// index 0, it only asks for the voter's identity.
struct BoundRequest {
  static constexpr MessageSchema kSchema{32, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  Term term = 0;
  EpochIndex index = 0;
  ProcessId process = 0;
  // For an arbiter: the incarnation to which a durable membership has given its slot.
  Incarnation admitted_incarnation = kInitialIncarnation;
  TIDELINE_FIELDS(term, index, process, admitted_incarnation)
};

// The sender was in `term`, and has synced a bound of at least `index` in that term.
struct BoundReply {
  static constexpr MessageSchema kSchema{39, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  Term term = 0;
  EpochIndex index = 0;
  ProcessId requester = 0;
  ReplicaIdentity identity;
  TIDELINE_FIELDS(term, index, requester, identity)
};

// From a candidate that gets no vote. See TailTransfer.
struct TailRequest {
  static constexpr MessageSchema kSchema{28, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  EpochIndex first_index = 0;
  LogEnd log_end;
  TIDELINE_FIELDS(first_index, log_end)
};

struct TailEpoch {
  Term term = 0;
  std::string_view payload;
  TIDELINE_FIELDS(term, payload)
};

struct TailReply {
  static constexpr MessageSchema kSchema{29, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  EpochIndex first_index = 0;
  std::vector<TailEpoch> epochs;
  TIDELINE_FIELDS(first_index, epochs)
};

// From a follower whose leader's node is silent to the other follower. See SuccessorElection.
struct SilenceReport {
  static constexpr MessageSchema kSchema{40, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  Term term = 0;
  // False withdraws the previous report.
  bool is_leader_silent = false;
  ReplicaIdentity identity;
  // The greater of the sender's log end and its bound.
  LogEnd log_end;
  bool can_lead = false;
  // ReplicaHealth::is_handover_eligible.
  bool is_healthy = false;
  bool is_receiver_on_probation = false;
  // False once the sender has failed to read the epochs that the receiver lacks.
  bool can_send_tail = false;
  // The sender's result of choose_successor.
  NodeId preferred_node = 0;
  TIDELINE_FIELDS(term, is_leader_silent, identity, log_end, can_lead, is_healthy, is_receiver_on_probation,
                  can_send_tail, preferred_node)
};

// A synced vote that the receiver has not requested, from the other follower or from a leader that hands
// over. Its lane is that of the leader's last epochs, which it must follow.
struct SuccessorVote {
  static constexpr MessageSchema kSchema{41, Route::kReplica, Lane::kReplication, Relay::kNever, kVersion5};

  VoteReply reply;
  // The end of the voter's log, from where that of the receiver's SilenceReport ended.
  TailReply tail;
  TIDELINE_FIELDS(reply, tail)
};

// Carries the epoch after previous_index. With an empty payload, it only tests that the logs match.
struct Append {
  static constexpr MessageSchema kSchema{30, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  Term term = 0;
  // Changes whenever the leader rewinds, so that it reacts to one gap once.
  uint32_t stream = 0;
  EpochIndex previous_index = 0;
  Term previous_term = 0;
  Term epoch_term = 0;
  std::string_view payload;
  // The leader has applied the epoch, so the follower has missed it.
  bool is_missed = false;
  TIDELINE_FIELDS(term, stream, previous_index, previous_term, epoch_term, payload, is_missed)
};

// Of the snapshot that a follower is receiving.
struct SnapshotProgress {
  // It will need the epochs after this index at most.
  EpochIndex min_index = 0;
  uint64_t received_bytes = 0;
  uint64_t total_bytes = 0;
  TIDELINE_FIELDS(min_index, received_bytes, total_bytes)
};

// Serves flow control, and the quorums that the leader counts.
struct FollowerStatus {
  static constexpr MessageSchema kSchema{31, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  Term term = 0;
  EpochIndex match_index = 0;
  // If not 0, an Append of this stream did not match. The logs can agree up to conflict_index at most, where
  // the follower has conflict_term.
  uint32_t rejected_stream = 0;
  EpochIndex conflict_index = 0;
  Term conflict_term = 0;
  // The part of match_index that is synced.
  EpochIndex synced_index = 0;
  ReplicaIdentity identity;
  bool is_congested = false;
  // The missed epochs do not fit on the follower's disk, but a snapshot may.
  bool requests_snapshot = false;
  // It can take over, at the latest once it is admitted.
  bool accepts_leadership = false;
  bool awaits_admission = false;
  // ReplicaHealth::is_handover_eligible.
  bool is_handover_eligible = false;
  // HeartbeatDelay::get_average.
  uint32_t heartbeat_delay_us = 0;
  SnapshotProgress snapshot;
  TIDELINE_FIELDS(term, match_index, rejected_stream, conflict_index, conflict_term, synced_index, identity,
                  is_congested, requests_snapshot, accepts_leadership, awaits_admission, is_handover_eligible,
                  heartbeat_delay_us, snapshot)
};

// The leader has stepped down, and the receiver should campaign if it has the log up to last_index.
struct TakeOver {
  static constexpr MessageSchema kSchema{33, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  Term term = 0;
  EpochIndex last_index = 0;
  // An operator chose the receiver, so it does not return the shard to its home.
  bool is_pinned = false;
  ProcessId process = 0;
  TIDELINE_FIELDS(term, last_index, is_pinned, process)
};

// The leader no longer has epoch missing_index.
struct SnapshotOffer {
  static constexpr MessageSchema kSchema{34, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  Term term = 0;
  EpochIndex missing_index = 0;
  // A recent epoch that the leader has applied. A snapshot must include it, so that the log continues it.
  EpochIdentity min_epoch;
  // The copies that can send one.
  std::vector<NodeId> sources;
  TIDELINE_FIELDS(term, missing_index, min_epoch, sources)
};

// To any replica. See SnapshotFetcher.
struct SnapshotRequest {
  static constexpr MessageSchema kSchema{35, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};
  // 32 MiB fill 150 MB/s over a round trip of 200 ms.
  static constexpr size_t kMaxPendingCount = 16;

  uint64_t sequence = 0;
  // The sender awaits no earlier chunk.
  bool is_first = false;
  EpochIdentity min_epoch;
  std::string_view request;
  TIDELINE_FIELDS(sequence, is_first, min_epoch, request)
};

struct SnapshotChunk {
  static constexpr MessageSchema kSchema{36, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};
  // About the size of a chunk.
  static constexpr size_t kChargedBytes = size_t{2} << 20;

  uint64_t sequence = 0;
  std::string_view chunk;
  TIDELINE_FIELDS(sequence, chunk)
};

struct MoveRequest {
  static constexpr MessageSchema kSchema{37, Route::kLeader, Lane::kControl, Relay::kAllowed, kVersion5};

  NodeId node = 0;
  TIDELINE_FIELDS(node)
};

struct DigestRequest {
  static constexpr MessageSchema kSchema{38, Route::kLeader, Lane::kControl, Relay::kAllowed, kVersion5};

  void visit_fields(auto& /*visit*/) {}
};

using ReplicationMessages =
    MessageList<VoteRequest, VoteReply, HistoryQuery, HistoryReply, TailRequest, TailReply, Append,
                FollowerStatus, BoundRequest, BoundReply, TakeOver, SnapshotOffer, SnapshotRequest,
                SnapshotChunk, MoveRequest, DigestRequest, SilenceReport, SuccessorVote>;

}  // namespace tideline
