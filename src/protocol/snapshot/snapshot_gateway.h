// The gateway of snapshot reads. It chooses the snapshot's clock, asks one copy of each shard, fails over to
// the others, and joins their results.
//
// A local read of one shard lets the replica choose the clock. One of several shards first probes their
// resolved clocks, and then reads at the lowest.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <span>
#include <vector>

#include "model/transaction.h"
#include "protocol/messages/snapshot_read.h"
#include "protocol/snapshot/clock_poller.h"
#include "protocol/snapshot/pin_table.h"

namespace tideline {

class SnapshotGateway {
 public:
  // `pool` bounds the large results that wait for those of other shards. `pins` is this worker's table.
  SnapshotGateway(const CommitContext& context, WorkerHost& host, MemoryPool& pool, const PinTable& pins,
                  uint16_t worker_index, uint64_t random_bits);
  ~SnapshotGateway();

  // `transaction` is an encoded snapshot read that passed validate_transaction.
  void submit_read(ClientTag tag, ClientId client, std::string_view transaction);
  // See Worker::cancel_reads.
  void cancel_reads(std::span<const uint64_t> requests);
  // Both return false if the reply is malformed.
  bool handle_reply(NodeId sender, const ReplicaReadReply& reply);
  bool handle_clock_reply(const ClockReply& reply) { return poller_.handle_reply(reply); }
  // Returns when to call it again.
  Time run_timers();
  uint64_t get_pending_count() const { return sends_.size(); }

 private:
  struct Part;
  struct Send;

  void add_part(Send& send, ShardId shard) const;
  void split_operations(Send& send);
  void start_local_read(Send& send, const ReadOptions& options);
  void start_fresh_read(Send& send, uint64_t clock);
  void start_pinned_read(Send& send, const ReadOptions& options);
  void broadcast_lease(uint64_t clock);

  // These may finish and destroy `send`. Those that return false have done so.
  void ask_all_shards(Send& send);
  bool ask_next_copy(Send& send, Part& part);
  // Postpones `part` or aborts `send`, for the cause of the part.
  bool give_up_part(Send& send, Part& part);
  // Asks for one postponed part, if no other part is being read.
  bool resume_postponed_part(Send& send);
  void finish_part(Send& send, Part& part, const ReplicaReadReply& reply);

  // Returns false if the pool cannot hold `results` until the other parts have finished.
  bool charge_results(Send& send, std::string_view results);
  static void add_results(Send& send, std::string_view results);
  bool is_reachable(NodeId node) const;
  void fail_over_late_parts(Send& send);
  void finish_send(Send& send, const Verdict& verdict);
  void abort_send(Send& send, Cause cause);

  const CommitContext& context_;
  WorkerHost& host_;
  MemoryPool& pool_;
  const PinTable& pins_;
  const uint16_t worker_index_;
  // Ids start at a random value, so a reply for an earlier start of this node matches none.
  uint64_t next_id_;
  absl::btree_map<uint64_t, std::unique_ptr<Send>> sends_;
  ClockPoller poller_;
  // The finished sends that some replica may still work for.
  std::vector<uint64_t> abandoned_ids_;
  // The clocks whose leases this gateway has broadcast in the current period.
  absl::flat_hash_set<uint64_t> leased_clocks_;
  Time lease_period_end_;
  Time next_check_;
  // Scratch memory. The part of each shard is one less than its entry, which is 0 between calls.
  Transaction transaction_;
  std::vector<uint32_t> part_numbers_;
};

}  // namespace tideline
