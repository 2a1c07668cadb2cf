// The messages of a strictly serializable transaction, from its gateway to the leaders and back.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "admission/fair_queue.h"
#include "model/answer.h"
#include "model/wait.h"
#include "protocol/durability/dependency_vector.h"
#include "protocol/messages/schema.h"
#include "protocol/messages/status.h"
#include "protocol/records/attempt.h"
#include "protocol/request_id/finding.h"

namespace tideline {

// From a gateway to the origin.
struct Submit {
  static constexpr MessageSchema kSchema{56, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

  SendAddress send;
  // Priority::start_timestamp.
  uint64_t start_timestamp = 0;
  ClientId client = 0;
  // From estimate_cost.
  uint32_t cost = 0;
  std::string_view transaction;
  // After a ReturnedSubmit: the encoded Verdict of the provisional answer that the client has, if any.
  std::string_view provisional_verdict;
  // As in ClientTag.
  bool is_provisional_declined = false;
  TIDELINE_FIELDS(send, start_timestamp, client, cost, transaction, provisional_verdict,
                  is_provisional_declined)
};

// Nobody waits for these read-only sends of the sender's gateway `worker`. Pieces that have not run are
// aborted.
struct CancelledSends {
  static constexpr MessageSchema kSchema{57, Route::kAllWorkers, Lane::kTransaction, Relay::kAllowed,
                                         kVersion5};

  uint16_t worker = 0;
  // Ascending values of SendAddress::id.
  std::vector<uint64_t> ids;

  bool contains_send(NodeId sender, const SendAddress& send) const {
    return send.node == sender && send.worker == worker && std::ranges::binary_search(ids, send.id);
  }
  TIDELINE_FIELDS(worker, ids)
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
  ShardRequestId request_id;
  std::vector<ImportedResult> imports;
  // Transaction::intends_to_write.
  bool intends_to_write = false;
  // The origin's piece has not passed, so `operations` only name the partitions in which to check
  // `request_id`.
  bool skips_operations = false;
  // LockPlan::priority_boost_us.
  uint32_t priority_boost_us = 0;
  // That of the PieceLimit under which the origin has admitted the send.
  RefusedShare refused_share = 0;
  // As in PieceContent.
  uint32_t home_append_mebibytes = 0;

  [[maybe_unused]] static constexpr const char* kFieldNames =
      "operations, request_id, imports, intends_to_write, skips_operations, priority_boost_us, refused_share";
  void visit_fields(auto& visit) {
    visit(operations, request_id, imports, intends_to_write, skips_operations, priority_boost_us,
          refused_share);
    if (visit.has_version(kVersion6)) visit(home_append_mebibytes);
  }
};

// The result of a participant's piece.
struct Vote {
  ShardId shard = 0;
  Verdict verdict;
  DependencyVector dependencies;
  uint64_t clock = 0;
  // Unless it is kNone, the verdict comes from a row of the request id.
  Finding finding = Finding::kNone;
  // The participant has logged a PrepareRecord, and needs the decision.
  bool is_prepared = false;
  // See RequestRowKind.
  bool has_primary_rows = false;
  uint16_t secondary_row_count = 0;
  // As in Evaluation. It implies is_prepared.
  bool has_empty_id_partition = false;
  // After a lock conflict: how long the origin should wait before it repeats the attempt.
  uint32_t retry_delay_us = 0;
  // As in Evaluation.
  uint64_t appended_byte_count = 0;
  uint16_t last_append = 0;
  // The voter's Admission::get_append_limit. The decider may have a smaller budget.
  uint64_t max_appended_bytes = 0;
  // As in Evaluation.
  bool has_conclusive_conflict = false;

  void visit_fields(auto& visit) {
    visit(shard, verdict);
    if (verdict.outcome == Outcome::kAborted) return visit(retry_delay_us);
    visit(dependencies, clock, finding, is_prepared, has_primary_rows, secondary_row_count,
          has_empty_id_partition, appended_byte_count);
    if (appended_byte_count > 0) visit(last_append, max_appended_bytes);
    if (finding != Finding::kNone && visit.has_version(kVersion6)) visit(has_conclusive_conflict);
  }
};

// From the origin to a participant.
struct PrepareRequest {
  static constexpr MessageSchema kSchema{58, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

  Attempt attempt;
  PieceRequest piece;
  // The origin's longest round trip to a shard of the attempt, which the decision cannot precede.
  uint32_t longest_round_trip_us = 0;
  // DeciderRank::access_rate of the decider.
  uint32_t decider_access_rate = UINT32_MAX;

  [[maybe_unused]] static constexpr const char* kFieldNames = "attempt, piece, longest_round_trip_us";
  void visit_fields(auto& visit) {
    visit(attempt, piece, longest_round_trip_us);
    if (visit.has_version(kVersion6)) visit(decider_access_rate);
  }
};

// The leader to which an origin has sent a PrepareRequest.
struct ExpectedVoter {
  ShardId shard = 0;
  Term term = 0;
  TIDELINE_FIELDS(shard, term)
};
using ExpectedVoters = absl::InlinedVector<ExpectedVoter, 2>;

// An encoded PrepareRequest, which the decider sends to `shard` once the other participants have voted.
struct DeferredRequest {
  ShardId shard = 0;
  std::string fields;
  TIDELINE_FIELDS(shard, fields)
};

// From the origin to the decider.
struct DecideRequest {
  static constexpr MessageSchema kSchema{59, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

  Attempt attempt;
  PieceRequest piece;
  // Transaction::discards_rejection.
  bool discards_rejection = false;
  // The origin's, unless it is the decider.
  Vote vote;
  // If set, the attempt only looks for the request id, and is aborted with this cause unless that is stored.
  Cause refusal = Cause::kNone;
  // The participants other than the origin.
  ExpectedVoters other_voters;
  // Those of the punctual shards among `other_voters`, if another of them lags. Requires kVersion6.
  std::vector<DeferredRequest> deferred_requests;

  static constexpr const char* kFieldNames =
      "attempt, piece, discards_rejection, vote, refusal, other_voters";
  void visit_fields(auto& visit) {
    visit(attempt, piece, discards_rejection, vote, refusal, other_voters);
    // Only an attempt with two other voters has any, so the others need no further byte.
    if (other_voters.size() > 1 && visit.has_version(kVersion6)) visit(deferred_requests);
  }
};

// From a participant other than the origin to the decider.
struct PrepareReply {
  static constexpr MessageSchema kSchema{60, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

  Attempt attempt;
  Vote vote;
  TIDELINE_FIELDS(attempt, vote)
};

// From a participant without a decision to the decider.
struct DecisionQuery {
  static constexpr MessageSchema kSchema{61, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

  Attempt attempt;
  ShardId participant = 0;
  TIDELINE_FIELDS(attempt, participant)
};

// From the decider to a participant.
struct Decision {
  static constexpr MessageSchema kSchema{62, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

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
    // Like kAbort after a lock conflict, but the participant first copies the verdict, which comes from a row
    // of
    // the request id, into its empty id_partition.
    kFillIdPartition,
    kLast = kFillIdPartition,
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
  // As in ProofRequirement.
  uint16_t proof_count = 0;
  TIDELINE_FIELDS(attempt, decider, kind, clock, verdict, dependencies, retry_delay_us, proof_count)
};

// The participant position.shard has logged the decisions of `attempts` at or before `position`.
struct Acknowledgement {
  static constexpr MessageSchema kSchema{63, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

  Position position;
  absl::InlinedVector<AttemptId, 8> attempts;
  TIDELINE_FIELDS(position, attempts)
};

// The leaders of `origins` have seen the announced handover of `term`, and have already sent every attempt
// that names that term as its decider.
struct HandoverAcknowledgement {
  static constexpr MessageSchema kSchema{64, Route::kLeader, Lane::kTransaction, Relay::kAllowed, kVersion5};

  Term term = 0;
  std::vector<ShardId> origins;
  TIDELINE_FIELDS(term, origins)
};

// The highest stamp that the sender knows of. It leaves before the epochs can be durable, so it usually
// reaches a leader before any transaction that began after that stamp was confirmed.
struct StampAnnouncement {
  static constexpr MessageSchema kSchema{65, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  uint64_t clock = 0;
  TIDELINE_FIELDS(clock)
};

// From a participant of a read-only attempt to the gateway. The leader of `position` still held the locks
// when it learned that the decider had finished with the attempt.
struct LockProof {
  static constexpr MessageSchema kSchema{68, Route::kGateway, Lane::kTransaction, Relay::kAllowed, kVersion5};

  uint64_t send_id = 0;
  AttemptId attempt;
  Position position;
  TIDELINE_FIELDS(send_id, attempt, position)
};

// The verdict of a cross-shard read needs a LockProof from each of its `proof_count` participants.
struct ProofRequirement {
  uint16_t proof_count = 0;
  AttemptId attempt;

  void visit_fields(auto& visit) {
    visit(proof_count);
    if (proof_count > 0) visit(attempt);
  }
};

// If answer.is_final, the answer holds once `dependencies` and the required proofs are durable. Otherwise it
// is provisional, and `dependencies` has the position of the origin's prepare, if it has logged one.
struct Report {
  static constexpr MessageSchema kSchema{66, Route::kGateway, Lane::kTransaction, Relay::kAllowed, kVersion5};

  uint64_t send_id = 0;
  Answer answer;
  DependencyVector dependencies;
  ProofRequirement required_proofs;
  TIDELINE_FIELDS(send_id, answer, dependencies, required_proofs)
};

// The origin's leader has stepped down after an attempt of the send, which the next leader cannot repeat, or
// another shard should repeat it. If the send is aborted, the gateway submits it again.
struct ReturnedSubmit {
  static constexpr MessageSchema kSchema{67, Route::kGateway, Lane::kTransaction, Relay::kAllowed, kVersion5};

  Submit submit;
  TIDELINE_FIELDS(submit)
};

// From a leader to the gateway, for the log of slow requests. Nothing else depends on it.
struct WaitReport {
  static constexpr MessageSchema kSchema{79, Route::kGateway, Lane::kTransaction, Relay::kAllowed, kVersion5};

  uint64_t send_id = 0;
  Wait wait;
  TIDELINE_FIELDS(send_id, wait)
};

using CommitMessages = MessageList<Submit, CancelledSends, PrepareRequest, DecideRequest, PrepareReply,
                                   DecisionQuery, Decision, Acknowledgement, HandoverAcknowledgement,
                                   StampAnnouncement, Report, ReturnedSubmit, LockProof, WaitReport>;

}  // namespace tideline
