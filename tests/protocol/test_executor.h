// The executor of shard 0 in term 1, with helpers that take the place of the commit protocol.
#pragma once

#include <list>
#include <memory>

#include "protocol/replication/replica_state.h"
#include "protocol/test_worker.h"

namespace tideline {

using Operations = std::vector<Operation>;

// These build operations on the partition "0/p".
Operation make_operation(OperationKind kind, std::string_view item, Value value = {});
Operation make_get(std::string_view item);
Operation make_put(std::string_view item, int64_t integer);
Operation make_add(std::string_view item, int64_t amount);
// Rejects if the result is negative.
Operation make_debit(std::string_view item, int64_t amount);
Operation make_scan(std::string_view begin_item, std::string_view end_item, uint32_t limit = 0,
                    bool is_reverse = false);

// Returns the results as "index:value" for a get and "index:[item=value ...]" for a scan.
std::string format_results(std::string_view results);

struct PieceOptions {
  std::string_view request_id;
  // If set, a piece that passes is prepared, and otherwise it commits at once.
  bool takes_locks = false;
  bool holds_locks_elsewhere = false;
  uint64_t start_timestamp = 100;
  // Of the other shards' votes. The writes stay unconfirmed until these are durable.
  DependencyVector dependencies;
};

// What has become of one piece.
struct PieceState {
  // "waiting", "aborted", "rejected at N", "id conflict", or "passed" or "stored" with the formatted results.
  std::string summary = "waiting";
  RejectReason reject_reason = RejectReason::kNone;
  Cause abort_cause = Cause::kNone;
  // What the evaluation observed.
  std::string dependencies;
  // The overlay had keys during the evaluation.
  bool had_keys = false;
  uint64_t effect_hash = 0;
  std::vector<Wait> long_waits;

  std::string effect_bytes;
  EffectList effects;
  std::optional<LockSet> locks;
};

class TestExecutor {
 public:
  TestExecutor() { builder.resume_from_state(replica.applier.get_state()); }

  // Runs the piece, and all others, until none can continue.
  PieceState& run_piece(const Operations& operations, const PieceOptions& options = {});
  // Like run_piece, but completes no read of the store.
  PieceState& start_piece(const Operations& operations, const PieceOptions& options = {});
  void run_until_idle();
  // These decide a prepared piece.
  void commit_piece(PieceState& state, const DependencyVector& dependencies = {});
  void abort_piece(PieceState& state);
  // Seals the open epoch, makes it durable and applies it to the store.
  void apply_epoch();
  void store_integer(std::string_view item, int64_t integer);

  TestWorker worker;
  WorkerServices& services = worker.services;
  testing::NiceMock<FakeStore> store;
  ReplicaState replica{services.replication, {.store = &store}};
  EpochBuilder builder{{0, 1, 1}, {}};
  Executor executor{services.options, services.clock,    services.cluster_view,
                    services.tracker, services.counters, replica.reader,
                    builder,          *services.memory,  services.outbox.get_versions(),
                    /*digest_salt=*/1};

 private:
  struct TestPiece;

  std::list<PieceState> states_;
};

}  // namespace tideline
