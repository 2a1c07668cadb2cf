// Forwards each send to its origin, and answers the client when the verdict's dependencies settle.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/object_memory.h"
#include "base/prefetch.h"
#include "base/ring_queue.h"
#include "model/transaction.h"
#include "protocol/commit/context.h"
#include "protocol/commit/lock_proofs.h"
#include "protocol/commit/send_waits.h"

namespace tideline {

class Gateway final : public LocalGateway {
 public:
  // `result_pool` bounds the large results that wait for their confirmation.
  Gateway(const CommitContext& context, WorkerHost& host, MemoryPool& result_pool, uint16_t worker_index,
          uint64_t random_bits);

  // `start_shard` is the shard of find_start_partition.
  void submit_transaction(ClientTag tag, ClientId client, ShardId start_shard, std::string_view transaction);
  // See Worker::cancel_reads.
  void cancel_reads(std::span<const uint64_t> requests);
  void handle_report(const Report& report) override;
  void handle_wait_report(const WaitReport& report) override;
  void prefetch_send(uint64_t id, PrefetchStage stage) const override;
  void handle_lock_proof(const LockProof& proof);
  // Handles a ReturnedSubmit.
  void keep_submit(const Submit& submit);
  // The earlier leaders of `shard` may have lost the sends that they had received. One that hands over passes
  // them on, unless it fails meanwhile.
  void on_new_term(ShardId shard, bool follows_handover);
  // Another node is about to lead `shard`. If the present leader's node is silent, the sends that went there
  // without any report end as unknown, so that their resends reach the successor as it takes over.
  void on_successor(ShardId shard);
  // Messages to or from `node` may have been lost, so the sends that started there and stay undecided end as
  // unknown.
  void on_route_change(NodeId node);
  // Gives up on overdue sends, and aborts those whose origin's prepare is lost. Returns when to call it
  // again.
  Time run_timers();
  uint64_t get_pending_count() const { return pending_count_; }
  // The part of those with ClientTag::is_internal.
  uint64_t get_internal_count() const { return internal_count_; }

 private:
  // Until it is decided, `dependencies` has the origin's prepare, and the tracker does not watch it.
  struct Send final : DurabilityWaiter, ArenaAllocated<Gateway> {
    void on_settled(Durability durability) override { gateway->settle_send(*this, durability); }

    bool lacks_proofs() const { return proofs != nullptr && !proofs->is_complete(); }
    LockProofs& find_or_create_proofs() {
      if (proofs == nullptr) proofs = std::make_unique<LockProofs>();
      return *proofs;
    }

    Gateway* gateway = nullptr;
    uint64_t id = 0;
    ClientTag tag;
    ShardId origin = 0;
    // The node that got its Submit. kNoNode after a report, or if the router had to hold it.
    NodeId unanswered_node = kNoNode;
    bool has_provisional_answer = false;
    bool is_decided = false;
    // It is in successor_deadlines_.
    bool is_successor = false;
    // Set after a provisional rejection, or a provisional commit with results.
    std::optional<uint64_t> provisional_verdict_hash;
    uint64_t start_timestamp = 0;
    Time deadline;
    // Set if is_decided.
    Time decision_time;
    Answer answer;
    std::string results;
    // The encoded Submit of a ReturnedSubmit, or null.
    std::unique_ptr<std::string> returned_submit;
    // Null unless it is a cross-shard read.
    std::unique_ptr<LockProofs> proofs;
    // Null until a WaitReport arrives.
    std::unique_ptr<WaitList> waits;
  };
  // The sends with ids below end_id whose origin is_affected are unknown unless they are decided by
  // `deadline`.
  struct Disruption {
    std::function<bool(ShardId origin)> is_affected;
    uint64_t end_id = 0;
    Time deadline;
  };

  Send& create_send(ClientTag tag);
  // Creates the send that continues `send`, and keeps its deadline.
  Send& create_successor(Send& send);
  // Returns null if the send has been answered.
  Send* find_send(uint64_t id);
  // Replaces `send`, which is aborted, by one with its returned_submit.
  void resubmit_send(Send& send);
  void route_submit(Send& send, const Submit& submit);
  // Returns the shard that runs the transaction first. `decoder` is at its first operation.
  ShardId choose_origin(ShardId start_shard, uint16_t operation_count, Decoder decoder) const;
  void send_provisional_answer(Send& send, Answer answer);
  void watch_dependencies(Send& send);
  void settle_send(Send& send, Durability durability);
  void abort_if_prepare_is_lost(Send& send);
  void finish_send(Send& send, Answer answer);
  void report_waits(const Send& send, Time start_time);
  void erase_send(Send& send);

  const CommitContext& context_;
  WorkerHost& host_;
  const uint16_t worker_index_;
  // sends_[i] has the id first_id_ + i, or is null once it is answered. Ids start at a random value, so a
  // report for an earlier start of this node matches none.
  RingQueue<std::unique_ptr<Send>> sends_;
  uint64_t first_id_;
  // The deadlines and ids of successors. Only their deadlines can precede those of sends with lower ids.
  absl::btree_set<std::pair<Time, uint64_t>> successor_deadlines_;
  // The deadlines and ids of the reads that have needed proofs, in about the order of the deadlines.
  RingQueue<std::pair<Time, uint64_t>> proof_deadlines_;
  uint64_t pending_count_ = 0;
  uint64_t internal_count_ = 0;
  MemoryPool& result_pool_;
  std::vector<Disruption> disruptions_;
  SendExplainer explainer_;
  uint64_t checked_table_count_ = 0;
};

}  // namespace tideline
