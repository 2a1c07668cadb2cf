// The messages of snapshot reads: their clocks, pins, staleness probes and rows.
#pragma once

#include <string_view>
#include <vector>

#include "admission/fair_queue.h"
#include "model/answer.h"
#include "ports/incarnation.h"
#include "protocol/durability/dependency_vector.h"
#include "protocol/messages/schema.h"
#include "protocol/records/attempt.h"

namespace tideline {

// Asks every leader for a ClockReply to the sender's gateway `worker`.
struct ClockRequest {
  static constexpr MessageSchema kSchema{80, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  uint16_t worker = 0;
  uint64_t round = 0;
  TIDELINE_FIELDS(worker, round)
};

// If `position` becomes durable, `clock` covers every stamp of its shard that was confirmed before the
// ClockRequest was sent.
struct LeaderClock {
  Position position;
  uint64_t clock = 0;
  // Ownership::get_last_child. The clock does not cover the stamps of children.
  ShardId last_child = 0;
  TIDELINE_FIELDS(position, clock, last_child)
};

// From a worker, for all its leaders.
struct ClockReply {
  static constexpr MessageSchema kSchema{81, Route::kGateway, Lane::kControl, Relay::kAllowed, kVersion5};

  uint64_t round = 0;
  std::vector<LeaderClock> leaders;
  TIDELINE_FIELDS(round, leaders)
};

// A replica serves snapshot reads, so the leader should log its clock at every heartbeat.
struct ClockDemand {
  static constexpr MessageSchema kSchema{82, Route::kLeader, Lane::kControl, Relay::kAllowed, kVersion5};

  void visit_fields(auto& /*visit*/) {}
};

// Every replica pins the snapshot at `clock`, or extends the lease of that pin.
struct PinLease {
  static constexpr MessageSchema kSchema{83, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  uint64_t clock = 0;
  // True if the sender has just granted the pin to `client`. No replica then refuses it for its limit.
  bool is_granted = false;
  ClientId client = 0;
  TIDELINE_FIELDS(clock, is_granted, client)
};

// From the leader to a follower, or the reverse. See StalenessProber.
struct AgeProbe {
  static constexpr MessageSchema kSchema{84, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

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
  // The follower's, once the probe has passed it.
  Incarnation follower_incarnation = kInitialIncarnation;
  TIDELINE_FIELDS(nonce, elapsed_time_us, term, is_from_leader, last_index, clock, follower_incarnation)
};

// The receiver of `probe` was still in its term.
struct AgeReply {
  static constexpr MessageSchema kSchema{85, Route::kReplica, Lane::kControl, Relay::kNever, kVersion5};

  AgeProbe probe;
  TIDELINE_FIELDS(probe)
};

// From a gateway: one shard's part of a snapshot read.
struct ReplicaRead {
  static constexpr MessageSchema kSchema{86, Route::kReplica, Lane::kTransaction, Relay::kAllowed, kVersion5};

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

struct ReplicaReadReply {
  static constexpr MessageSchema kSchema{87, Route::kGateway, Lane::kTransaction, Relay::kAllowed, kVersion5};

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

using SnapshotReadMessages = MessageList<ClockRequest, ClockReply, ClockDemand, PinLease, AgeProbe, AgeReply,
                                         ReplicaRead, ReplicaReadReply>;

}  // namespace tideline
