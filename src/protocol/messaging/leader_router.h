// Sends messages to shard leaders, and holds them for a limited time while a shard has no available leader.
// A message is never copied, so it is still delivered at most once.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/messages/schema.h"
#include "protocol/messaging/cluster_view.h"
#include "protocol/messaging/outbox.h"
#include "protocol/timeouts.h"

namespace tideline {

class LeaderRouter {
 public:
  // Each held Submit takes a slot in its client's stream. So once a shard has outlasted the hold, further
  // ones are aborted at once, and their clients wait instead.
  static constexpr size_t kMaxHeldCountAfterTimeout = 256;

  // `now` is the worker's current time.
  LeaderRouter(NodeId node, const ClusterView& cluster_view, Outbox& outbox, const Time& now,
               const ProtocolOptions& options)
      : node_(node),
        cluster_view_(cluster_view),
        outbox_(outbox),
        now_(now),
        max_held_bytes_(options.memory_limits.held_message_bytes),
        hold_timeout_(Timeouts(options).message_hold) {}

  template <typename Message>
  void send_to_leader(ShardId shard, const Message& message) {
    if (const NodeId receiver = find_receiver(shard); receiver != kNoNode) {
      outbox_.send_message(receiver, shard, message);
    } else {
      queue_message(queues_[shard].for_leader, {get_message_type<Message>(), shard}, encode(message));
    }
  }
  // Returns the available leader of `shard`, its successor on another node, or kNoNode.
  NodeId find_receiver(ShardId shard) const {
    if (cluster_view_.is_available(shard, now_)) return cluster_view_.get_leader(shard).node;
    const NodeId successor = cluster_view_.find_successor(shard, now_);
    return successor == node_ ? kNoNode : successor;
  }
  // Sends an encoded message to the leader of envelope.target.
  void forward_message(const Envelope& envelope, std::string_view fields);
  // Forwards an encoded message once `awaited_shard` is available.
  void hold_message(ShardId awaited_shard, const Envelope& envelope, std::string fields) {
    queue_message(queues_[awaited_shard].for_other_leaders, envelope, std::move(fields));
  }
  // Forwards the held messages that can proceed, and discards those that have expired.
  void release_messages();

 private:
  struct HeldMessage {
    Envelope envelope;
    std::string fields;
    Time deadline;
  };

  struct Queue {
    std::deque<HeldMessage> messages;
    // A message has expired, and the shard has been unavailable since.
    bool has_timed_out = false;

    bool is_idle() const { return messages.empty() && !has_timed_out; }
  };
  // The messages that wait for one shard.
  struct ShardQueues {
    Queue for_leader;
    // Their receivers need the shard's term, so its successor does not suffice.
    Queue for_other_leaders;
  };

  void queue_message(Queue& queue, const Envelope& envelope, std::string fields);
  void release_queue(Queue& queue, bool can_proceed);
  // A discarded Submit is reported as aborted. The commit protocol recovers from the loss of other messages.
  void discard_message(const HeldMessage& message, Cause cause, Duration retry_after = Duration(0));

  const NodeId node_;
  const ClusterView& cluster_view_;
  Outbox& outbox_;
  const Time& now_;
  const size_t max_held_bytes_;
  const Duration hold_timeout_;
  // By the awaited shard, which the topology may not have yet.
  std::map<ShardId, ShardQueues> queues_;
  size_t held_bytes_ = 0;
};

}  // namespace tideline
