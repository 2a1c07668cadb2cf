// The messages between workers. A packet is a sequence of length-prefixed messages, each of which is an
// Envelope followed by the message's fields. These structs do not own their bytes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string_view>
#include <tuple>
#include <vector>

#include "admission/disk_space.h"
#include "admission/fair_queue.h"
#include "model/answer.h"
#include "ports/log.h"
#include "ports/network.h"
#include "protocol/durability/dependency_vector.h"
#include "protocol/durability/tracker.h"
#include "protocol/records/attempt.h"
#include "protocol/records/id_scope.h"
#include "protocol/records/term_history.h"

namespace tideline {

// To every worker of every node.

// The sender has synced these positions, each in its replica's current term.
struct Publications {
  absl::InlinedVector<Position, 32> positions;
  TIDELINE_FIELDS(positions)
};

// A leader's heartbeat.
struct LeaderStatus {
  ShardId shard = 0;
  Term term = 0;
  EpochIndex last_index = 0;
  // The watermark of `term`, or 0.
  EpochIndex durable_index = 0;
  bool is_handing_over = false;
  bool is_lagging = false;
  uint64_t clock = 0;
  TIDELINE_FIELDS(shard, term, last_index, durable_index, is_handing_over, is_lagging, clock)
};

struct CutAnnouncement {
  ShardId shard = 0;
  CutTable table;
  bool is_final = false;
  TIDELINE_FIELDS(shard, table, is_final)
};

struct HotPartition {
  uint64_t partition_hash = 0;
  uint32_t exact_accesses_per_second = 0;
  bool has_cross_shard_reads = false;
  // Cross-shard reads are frequent, and delay more writers than their own number. They then start in batches.
  bool batches_reads = false;
  TIDELINE_FIELDS(partition_hash, exact_accesses_per_second, has_cross_shard_reads, batches_reads)
};

// Replaces the shard's earlier list.
struct HotPartitionList {
  ShardId shard = 0;
  std::vector<HotPartition> partitions;
  TIDELINE_FIELDS(shard, partitions)
};

// The sender repeats this with every heartbeat.
struct DiskStatus {
  DiskSpace space = DiskSpace::kSufficient;
  TIDELINE_FIELDS(space)
};

// Nobody waits for these read-only sends of the sender's gateway `worker`. Pieces that have not run are
// aborted.
struct CancelledSends {
  uint16_t worker = 0;
  // Ascending values of SendAddress::id.
  std::vector<uint64_t> ids;

  bool contains_send(NodeId sender, const SendAddress& send) const {
    return send.node == sender && send.worker == worker && std::ranges::binary_search(ids, send.id);
  }
  TIDELINE_FIELDS(worker, ids)
};

// Asks every leader for a ClockReply to the sender's gateway `worker`.
struct ClockRequest {
  uint16_t worker = 0;
  uint64_t round = 0;
  TIDELINE_FIELDS(worker, round)
};

// The highest stamp that the sender knows of. It leaves before the epochs can be durable, so it usually
// reaches a leader before any transaction that began after that stamp was confirmed.
struct StampAnnouncement {
  uint64_t clock = 0;
  TIDELINE_FIELDS(clock)
};

// Every replica pins the snapshot at `clock`, or extends the lease of that pin.
struct PinLease {
  uint64_t clock = 0;
  // True if the sender has just granted the pin to `client`. No replica then refuses it for its limit.
  bool is_granted = false;
  ClientId client = 0;
  TIDELINE_FIELDS(clock, is_granted, client)
};

// Messages between two nodes without a link, on their way to the relay and from it. Each link delivers a
// packet at most once, and a relay never uses another, so the messages are still delivered at most once.
struct RelayedPacket {
  NodeId source = 0;
  NodeId destination = 0;
  std::string_view packet;
  // On both links.
  Lane lane = Lane::kControl;
  TIDELINE_FIELDS(source, destination, packet, lane)
};

// To one replica of a shard.

struct VoteRequest {
  // For a pre-vote, the term that the candidate would take.
  Term term = 0;
  bool is_pre_vote = false;
  Term last_term = 0;
  EpochIndex last_index = 0;
  TIDELINE_FIELDS(term, is_pre_vote, last_term, last_index)
};

struct VoteReply {
  Term requested_term = 0;
  bool is_pre_vote = false;
  bool is_granted = false;
  Term voter_term = 0;
  TIDELINE_FIELDS(requested_term, is_pre_vote, is_granted, voter_term)
};

// From an unverified or recovering replica to its peers.
struct SurveyQuery {
  uint64_t round = 0;
  HistorySummary history;
  // The receiver must take this term, so that it refuses the epochs of the third replica's earlier processes.
  Term min_term = 0;
  TIDELINE_FIELDS(round, history, min_term)
};

struct SurveyReply {
  uint64_t round = 0;
  Term term = 0;
  // Zero if the replier is recovering.
  LogEnd log_end;
  // The replier's process has been connected to the third replica.
  bool was_connected_to_other = false;
  // No earlier process of the replier has led in this term or a later one.
  Term fencing_term = 0;
  // The replier lacks epochs that it may have acknowledged.
  bool is_rebuilding = false;
  // The replier's log was rolled back before its start, and has not grown since.
  bool is_rolled_back = false;
  HistorySummary history;
  // These two compare the replier's log with the history in the query.
  bool has_conflict = false;
  bool has_durable_epoch = false;
  TIDELINE_FIELDS(round, term, log_end, was_connected_to_other, fencing_term, is_rebuilding, is_rolled_back,
                  history, has_conflict, has_durable_epoch)
};

// From a candidate that gets no vote. See TailTransfer.
struct TailRequest {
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
  EpochIndex first_index = 0;
  std::vector<TailEpoch> epochs;
  TIDELINE_FIELDS(first_index, epochs)
};

// Carries the epoch after previous_index. With an empty payload, it only tests that the logs match.
struct Append {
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

// Serves flow control only: durability follows from publications.
struct FollowerStatus {
  Term term = 0;
  EpochIndex match_index = 0;
  // If not 0, an Append of this stream did not match. The logs can agree up to conflict_index at most, where
  // the follower has conflict_term.
  uint32_t rejected_stream = 0;
  EpochIndex conflict_index = 0;
  Term conflict_term = 0;
  // If not 0, the follower is recovering and asks for a RecoveryPoint.
  uint64_t recovery_nonce = 0;
  bool is_congested = false;
  // The missed epochs do not fit on the follower's disk, but a snapshot may.
  bool requests_snapshot = false;
  bool accepts_leadership = false;
  // ReplicaHealth::is_handover_eligible.
  bool is_handover_eligible = false;
  // HeartbeatDelay::get_average.
  uint32_t heartbeat_delay_us = 0;
  TIDELINE_FIELDS(term, match_index, rejected_stream, conflict_index, conflict_term, recovery_nonce,
                  is_congested, requests_snapshot, accepts_leadership, is_handover_eligible,
                  heartbeat_delay_us)
};

// The leader sealed epoch `index` after it first saw recovery_nonce.
struct RecoveryPoint {
  Term term = 0;
  uint64_t recovery_nonce = 0;
  EpochIndex index = 0;
  TIDELINE_FIELDS(term, recovery_nonce, index)
};

// The leader has stepped down, and the receiver should campaign if it has the log up to last_index.
struct TakeOver {
  Term term = 0;
  EpochIndex last_index = 0;
  // An operator chose the receiver, so it does not return the shard to its home.
  bool is_pinned = false;
  TIDELINE_FIELDS(term, last_index, is_pinned)
};

// The leader no longer has epoch missing_index.
struct SnapshotOffer {
  Term term = 0;
  EpochIndex missing_index = 0;
  TIDELINE_FIELDS(term, missing_index)
};

struct SnapshotRequest {
  uint64_t sequence = 0;
  std::string_view request;
  TIDELINE_FIELDS(sequence, request)
};

struct SnapshotChunk {
  uint64_t sequence = 0;
  std::string_view chunk;
  TIDELINE_FIELDS(sequence, chunk)
};

struct CutRequest {
  void visit_fields(auto& /*visit*/) {}
};

// From the leader to a follower, or the reverse. See StalenessProber.
struct AgeProbe {
  uint64_t nonce = 0;
  // The sender's WorkerClock::elapsed_time.
  uint64_t elapsed_time_us = 0;
  Term term = 0;
  bool is_from_leader = false;
  // The leader's, once the probe has passed it.
  EpochIndex last_index = 0;
  // The lower of the two nodes' cluster clocks, or the leader's for its own probe. It keeps the clock of a
  // snapshot as recent as its rows, but no proof relies on it.
  uint64_t clock = 0;
  TIDELINE_FIELDS(nonce, elapsed_time_us, term, is_from_leader, last_index, clock)
};

// The receiver of `probe` was still in its term.
struct AgeReply {
  AgeProbe probe;
  TIDELINE_FIELDS(probe)
};

// From a gateway: one shard's part of a snapshot read.
struct ReplicaRead {
  enum class Kind : uint8_t {
    // Asks for the resolved clock of the operations' partitions, once it covers `clock` and
    // max_staleness_ms.
    kProbe,
    // Also runs the operations at that resolved clock.
    kNewest,
    // Runs the operations at `clock`.
    kExact,
    // Reads a page of the pin at `clock`.
    kPage,
    kLast = kPage,
  };

  SendAddress send;
  uint16_t part_index = 0;
  Kind kind = Kind::kExact;
  uint64_t clock = 0;
  // An encoded PageQuery, or concatenated pairs of an operation index and an Operation.
  std::string_view body;
  // For kProbe and kNewest. It counts from the arrival of this message.
  uint32_t max_staleness_ms = 0;
  TIDELINE_FIELDS(send, part_index, kind, clock, body, max_staleness_ms)
};

// To the leader of a shard. A replica that does not lead forwards these.

struct MoveRequest {
  NodeId node = 0;
  TIDELINE_FIELDS(node)
};

struct DigestRequest {
  void visit_fields(auto& /*visit*/) {}
};

// A replica serves snapshot reads, so the leader should log its clock at every heartbeat.
struct ClockDemand {
  void visit_fields(auto& /*visit*/) {}
};

// The leaders of `origins` have seen the announced handover of `term`, and have already sent every attempt
// that names that term as its decider.
struct HandoverAcknowledgement {
  Term term = 0;
  std::vector<ShardId> origins;
  TIDELINE_FIELDS(term, origins)
};

// From a gateway to the origin.
struct Submit {
  SendAddress send;
  // Priority::start_timestamp.
  uint64_t start_timestamp = 0;
  ClientId client = 0;
  // From estimate_cost.
  uint32_t cost = 0;
  std::string_view transaction;
  // Only for a look-up: an encoded, confirmed Verdict, which the row of the request id gets if it is absent.
  // An id conflict becomes a marker, and kNotFound stores nothing. With these two, a row that is present is
  // reported as an id conflict.
  std::string_view verdict_to_store;
  // After a ReturnedSubmit: the encoded Verdict of the provisional answer that the client has, if any.
  std::string_view provisional_verdict;
  // As in ClientTag.
  bool is_provisional_declined = false;
  TIDELINE_FIELDS(send, start_timestamp, client, cost, transaction, verdict_to_store, provisional_verdict,
                  is_provisional_declined)
};

// The rows of a request id that one shard must check, lock and store. It is empty for a read.
struct RequestIdRows {
  std::string_view request_id;
  // If there are `partitions`: the encoded operations of the whole transaction. A stored digest can only be
  // compared by computing it again with its own salt.
  std::string_view digest_input;
  // The first operation's partition, the anchor, or both in that order.
  absl::InlinedVector<std::string_view, 2> partitions;
  // It determines the rows of the piece's other partitions (PieceContent::add_operation_rows).
  IdScope scope = IdScope::kGlobal;
  // PieceContent::are_other_pieces_unconditional.
  bool are_other_pieces_unconditional = false;

  void visit_fields(auto& visit) {
    visit(request_id);
    if (!request_id.empty()) visit(digest_input, partitions, scope, are_other_pieces_unconditional);
  }
};

// The result of a get on the origin, for the expressions of another shard. A bytes value comes without its
// bytes.
struct ImportedResult {
  uint16_t operation_index = 0;
  Value value;
  TIDELINE_FIELDS(operation_index, value)
};

// What the origin asks of another shard.
struct PieceRequest {
  // Concatenated pairs of an operation index and an Operation.
  std::string_view operations;
  RequestIdRows claim;
  std::vector<ImportedResult> imports;
  // Transaction::intends_to_write.
  bool intends_to_write = false;
  // The origin's piece has not passed, so `operations` only name the partitions of `claim`.
  bool skips_operations = false;
  // LockPlan::priority_boost_us.
  uint32_t priority_boost_us = 0;
  TIDELINE_FIELDS(operations, claim, imports, intends_to_write, skips_operations, priority_boost_us)
};

// The result of a participant's piece.
struct Vote {
  ShardId shard = 0;
  Verdict verdict;
  DependencyVector dependencies;
  uint64_t clock = 0;
  // The verdict comes from a row of the request id.
  bool is_stored = false;
  // The participant has logged a PrepareRecord, and needs the decision.
  bool is_prepared = false;
  // See RequestRow::Role.
  bool has_primary_rows = false;
  uint16_t secondary_row_count = 0;
  // After a lock conflict: how long the origin should wait before it repeats the attempt.
  uint32_t retry_delay_us = 0;
  // Evaluation::is_outside_id_partitions.
  bool is_outside_id_partitions = false;
  // As in Evaluation.
  uint64_t appended_byte_count = 0;
  uint16_t last_append = 0;
  // The voter's NodeMemoryLimits::appended_bytes. The decider may have a smaller budget.
  uint64_t max_appended_bytes = 0;

  void visit_fields(auto& visit) {
    visit(shard, verdict);
    if (verdict.outcome == Outcome::kAborted) return visit(retry_delay_us);
    visit(dependencies, clock, is_stored, is_prepared, has_primary_rows, secondary_row_count,
          appended_byte_count);
    if (is_stored) visit(is_outside_id_partitions);
    if (appended_byte_count > 0) visit(last_append, max_appended_bytes);
  }
};

// From the origin to a participant.
struct PrepareRequest {
  Attempt attempt;
  PieceRequest piece;
  // The origin's longest round trip to a shard of the attempt, which the decision cannot precede.
  uint32_t longest_round_trip_us = 0;
  TIDELINE_FIELDS(attempt, piece, longest_round_trip_us)
};

// From the origin to the decider.
struct DecideRequest {
  Attempt attempt;
  PieceRequest piece;
  // Transaction::discards_rejection.
  bool discards_rejection = false;
  // The origin's, unless it is the decider.
  Vote vote;
  // If set, the attempt only looks for the request id, and is aborted with this cause unless that is stored.
  Cause refusal = Cause::kNone;
  TIDELINE_FIELDS(attempt, piece, discards_rejection, vote, refusal)
};

// From a participant other than the origin to the decider.
struct PrepareReply {
  Attempt attempt;
  Vote vote;
  TIDELINE_FIELDS(attempt, vote)
};

// From a participant without a decision to the decider.
struct DecisionQuery {
  Attempt attempt;
  ShardId participant = 0;
  TIDELINE_FIELDS(attempt, participant)
};

// From the decider to a participant.
struct Decision {
  enum class Kind : uint8_t {
    // The participant must install its writes. The decider keeps the commit until it is acknowledged.
    kCommit,
    // The attempt has a verdict but writes nothing: it only reads, or its rejection is discarded.
    kNoWrites,
    // The verdict comes from a row of the request id, and the attempt writes nothing.
    kStored,
    kAbort,
    // The decider has no commit of the attempt, but may have forgotten one.
    kPresumedAbort,
    kLast = kPresumedAbort,
  };

  AttemptId attempt;
  ShardId decider = 0;
  Kind kind = Kind::kAbort;
  // The decider's.
  uint64_t clock = 0;
  Verdict verdict;
  DependencyVector dependencies;
  // As in Vote.
  uint32_t retry_delay_us = 0;
  TIDELINE_FIELDS(attempt, decider, kind, clock, verdict, dependencies, retry_delay_us)
};

// The participant position.shard has logged the decision at or before `position`.
struct Acknowledgement {
  AttemptId attempt;
  Position position;
  TIDELINE_FIELDS(attempt, position)
};

// To a gateway.

// If answer.is_final, the answer holds once `dependencies` is durable. Otherwise it is provisional, and
// `dependencies` has the position of the origin's prepare, if it has logged one.
struct Report {
  uint64_t send_id = 0;
  Answer answer;
  DependencyVector dependencies;
  TIDELINE_FIELDS(send_id, answer, dependencies)
};

// The origin's leader has stepped down after an attempt of the send, which the next leader cannot repeat. If
// the send is aborted, the gateway submits it again.
struct ReturnedSubmit {
  Submit submit;
  TIDELINE_FIELDS(submit)
};

struct ReplicaReadReply {
  uint64_t send_id = 0;
  uint16_t part_index = 0;
  ReplicaRead::Kind kind = ReplicaRead::Kind::kExact;
  // kUnknown means that the replica is far behind, but keeps the read.
  Verdict verdict;
  // The snapshot's clock, or the resolved clock for a probe.
  uint64_t clock = 0;
  // For a probe: the lowest clock that the replica can read, and that is recent enough.
  uint64_t oldest_clock = 0;
  TIDELINE_FIELDS(send_id, part_index, kind, verdict, clock, oldest_clock)
};

// If `position` becomes durable, `clock` covers every stamp of its shard that was confirmed before the
// ClockRequest was sent.
struct LeaderClock {
  Position position;
  uint64_t clock = 0;
  TIDELINE_FIELDS(position, clock)
};

// From a worker, for all its leaders.
struct ClockReply {
  uint64_t round = 0;
  std::vector<LeaderClock> leaders;
  TIDELINE_FIELDS(round, leaders)
};

// A message's index in this list is its type on the wire.
using MessageTypes =
    std::tuple<Publications, LeaderStatus, CutAnnouncement, HotPartitionList, DiskStatus, CancelledSends,
               ClockRequest, StampAnnouncement, PinLease, RelayedPacket, VoteRequest, VoteReply, SurveyQuery,
               SurveyReply, TailRequest, TailReply, Append, FollowerStatus, RecoveryPoint, TakeOver,
               SnapshotOffer, SnapshotRequest, SnapshotChunk, CutRequest, AgeProbe, AgeReply, ReplicaRead,
               MoveRequest, DigestRequest, ClockDemand, HandoverAcknowledgement, Submit, PrepareRequest,
               DecideRequest, PrepareReply, DecisionQuery, Decision, Acknowledgement, Report,
               ReplicaReadReply, ClockReply, ReturnedSubmit>;

template <typename Message, size_t kIndex = 0>
constexpr uint8_t get_message_type() {
  if constexpr (std::is_same_v<Message, std::tuple_element_t<kIndex, MessageTypes>>) {
    return kIndex;
  } else {
    return get_message_type<Message, kIndex + 1>();
  }
}

constexpr bool is_broadcast(uint8_t type) { return type < get_message_type<VoteRequest>(); }
constexpr bool is_for_gateway(uint8_t type) { return type >= get_message_type<Report>(); }
constexpr bool is_for_leader(uint8_t type) {
  return type >= get_message_type<MoveRequest>() && !is_for_gateway(type);
}

// What transactions need may be relayed. Replicas need direct links: a relayed heartbeat would keep a leader
// that cannot replicate, and a relayed vote or publication would bypass the witnesses of a stale disk.
constexpr bool is_relayable(uint8_t type) {
  return is_for_leader(type) || is_for_gateway(type) || type == get_message_type<LeaderStatus>() ||
         type == get_message_type<CutAnnouncement>() || type == get_message_type<CutRequest>() ||
         type == get_message_type<DiskStatus>() || type == get_message_type<CancelledSends>() ||
         type == get_message_type<ClockRequest>() || type == get_message_type<PinLease>() ||
         type == get_message_type<ReplicaRead>() || type == get_message_type<StampAnnouncement>();
}

struct Envelope {
  uint8_t type = 0;
  // A worker index for a gateway, 0 for a broadcast, and otherwise a shard.
  uint16_t target = 0;
  TIDELINE_FIELDS(type, target)
};

// Decodes `fields` as a message of `type` and passes it to `handle`. Returns false if either fails.
template <size_t kIndex = 0>
bool dispatch_message(uint8_t type, std::string_view fields, const auto& handle) {
  if constexpr (kIndex == std::tuple_size_v<MessageTypes>) {
    return false;
  } else {
    if (type != kIndex) return dispatch_message<kIndex + 1>(type, fields, handle);
    std::tuple_element_t<kIndex, MessageTypes> message;
    return decode(fields, message) && handle(message);
  }
}

}  // namespace tideline
