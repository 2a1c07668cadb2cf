// Passes each Submit for a leader of this worker through the worker's FairQueue, whichever gateway sent it.
#pragma once

#include <memory>
#include <vector>

#include "admission/fair_queue.h"
#include "protocol/messages/commit.h"
#include "protocol/replica.h"

namespace tideline {

class SubmitQueue final : private SendConsumer {
 public:
  // `replicas_by_shard` has the worker's replicas, and null for the other shards.
  SubmitQueue(const CommitContext& context, const std::vector<Replica*>& replicas_by_shard)
      : context_(context),
        replicas_by_shard_(replicas_by_shard),
        queue_(context.options.queue_limits, *this) {}

  // `fields` is the encoding of `submit`.
  void receive_submit(ShardId origin, const Submit& submit, std::string_view fields);
  void expect_backlog() { queue_.expect_backlog(context_.clock.now); }
  void start_sends() { queue_.start_sends(); }
  // Returns when the queue needs the next iteration.
  Time finish_iteration() { return queue_.finish_iteration(context_.clock.now); }
  // Aborts the cancelled sends that wait in the queue, or as pieces of a leader.
  void cancel_sends(NodeId gateway, const CancelledSends& cancelled);
  size_t get_send_count() const { return queue_.get_send_count(); }

 private:
  Cause try_start_submit(ShardId origin, const Submit& submit, std::string_view fields);
  Cause try_start_send(ShardId shard, std::string_view message) override;
  void refuse_send(std::string_view message, Cause cause) override;
  void record_wait(ShardId shard, std::string_view message, Time arrival) override;

  const CommitContext& context_;
  const std::vector<Replica*>& replicas_by_shard_;
  FairQueue queue_;
};

}  // namespace tideline
