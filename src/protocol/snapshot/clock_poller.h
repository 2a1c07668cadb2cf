// Finds a clock that covers every transaction that was confirmed before a given moment.
//
// It asks the leaders of all shards, because only a transaction's decider is sure to have reached its stamp.
// An answer counts once its position is durable, which proves that its sender still led. All requests that
// arrive within a short time share one round.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "protocol/commit/context.h"
#include "protocol/messages/snapshot_read.h"

namespace tideline {

class ClockPoller {
 public:
  // Called with each request of a round, and the clock, which is 0 if a shard did not answer in time.
  using Callback = absl::FunctionRef<void(uint64_t request, uint64_t clock)>;

  // Round ids start at `first_round`, so that a reply to an earlier start of this node matches none.
  ClockPoller(const CommitContext& context, uint16_t worker_index, uint64_t first_round)
      : context_(context), worker_index_(worker_index), next_round_(first_round) {}

  void add_request(uint64_t request) { new_requests_.push_back(request); }
  // Returns false if `reply` is malformed.
  bool handle_reply(const ClockReply& reply);
  // Starts, repeats and finishes rounds. Returns when to call it again.
  Time advance_rounds(Callback finish_request);

 private:
  struct Round {
    std::vector<uint64_t> requests;
    // Indexed by ShardId: the answer of the highest term. The term is 0 if there is none.
    std::vector<LeaderClock> answers;
    // The leading answers whose positions are durable.
    size_t durable_count = 0;
    Time next_broadcast;
    Time deadline;
  };

  // Returns the clock, or 0 if `round` is incomplete.
  uint64_t try_finish_round(Round& round) const;

  const CommitContext& context_;
  const uint16_t worker_index_;
  std::vector<uint64_t> new_requests_;
  absl::btree_map<uint64_t, Round> rounds_;
  uint64_t next_round_;
  Time next_start_;
};

}  // namespace tideline
