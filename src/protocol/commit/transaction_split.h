// Splits a transaction into one piece per shard, and assigns the rows of its request id.
#pragma once

#include <string>

#include "model/topology.h"
#include "protocol/commit/decider_rank.h"
#include "protocol/execution/piece.h"
#include "protocol/messages/commit.h"
#include "protocol/messaging/cluster_view.h"

namespace tideline {

struct RemotePiece {
  ShardId shard = 0;
  Contention contention;
  // Concatenated pairs of an operation index and an Operation.
  std::string operations;
  ShardRequestId request_id;
  bool has_expressions = false;
  bool skips_operations = false;
  // As in PieceRequest.
  RefusedShare refused_share = 0;
  // Set by export_results.
  std::vector<ImportedResult> imports;

  PieceRequest make_request(const Piece& origin) const {
    return {operations,       request_id,
            imports,          origin.lock_plan.intends_to_write,
            skips_operations, origin.lock_plan.priority_boost_us,
            refused_share,    origin.content.home_append_mebibytes};
  }
};

// What the origin must know about the transaction, besides its own piece.
struct TransactionSplit {
  absl::InlinedVector<RemotePiece, 2> remote_pieces;
  bool is_write = false;
  // It has a write other than a delete.
  bool adds_data = false;
  // It writes the topology. Only such a write can move copies off a full disk, so no disk refuses it.
  bool is_system_write = false;
  // It has an operation that conflicts with deltas on a remote shard.
  bool has_remote_exact_access = false;
  // A remote partition has HotPartition::batches_reads.
  bool has_remote_batched_reads = false;
  bool discards_rejection = false;
  bool intends_to_write = false;
  // Those of Transaction. With a reason, the origin's piece has only the rows of the request id.
  RejectReason reject_reason = RejectReason::kNone;
  uint16_t failed_operation = 0;
  uint16_t append_count = 0;
  // Transaction::token_clock.
  uint64_t token_clock = 0;
  // Transaction::age is not 0.
  bool is_resend = false;
  // An expression of a remote piece reads a get of the origin.
  bool exports_results = false;
  // A provisional answer can assume that the remote pieces pass and return nothing.
  bool are_remote_pieces_predictable = true;
};

// Fills `content` with the piece of `origin`, and `split` with the rest. Both point into `transaction`, an
// encoded Transaction. Returns false if it is malformed.
[[nodiscard]] bool split_transaction(std::string_view transaction, ShardId origin, const Topology& topology,
                                     const ClusterView& cluster_view, PieceContent& content,
                                     TransactionSplit& split);

// Gives each remote piece the results that its expressions read, from the `results` of the origin's piece.
// The origin must keep the locks of those gets until the decision.
void export_results(std::string_view results, TransactionSplit& split);

}  // namespace tideline
