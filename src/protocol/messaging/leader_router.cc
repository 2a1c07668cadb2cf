#include "protocol/messaging/leader_router.h"

namespace tideline {
namespace {

// Longer than a failover, so that a transaction waits for one instead of being aborted.
constexpr Duration kHoldTimeout = std::chrono::seconds(2);
constexpr size_t kMaxHeldBytes = size_t{64} << 20;

}  // namespace

void LeaderRouter::forward_message(const Envelope& envelope, std::string_view fields) {
  if (directory_.is_available(envelope.target, now_)) {
    outbox_.send_encoded(directory_.get_leader(envelope.target).node, envelope, fields);
  } else {
    hold_message(envelope.target, envelope, std::string(fields));
  }
}

void LeaderRouter::hold_message(ShardId awaited_shard, const Envelope& envelope, std::string fields) {
  HeldMessage message{envelope, std::move(fields), now_ + kHoldTimeout};
  if (held_bytes_ > kMaxHeldBytes) {
    discard_message(message, AbortReason::kOverloaded);
    return;
  }
  held_bytes_ += sizeof message + message.fields.size();
  queues_[awaited_shard].push_back(std::move(message));
}

void LeaderRouter::release_messages() {
  for (size_t shard = 0; held_bytes_ > 0 && shard < queues_.size(); ++shard) {
    std::deque<HeldMessage>& queue = queues_[shard];
    const bool can_proceed = !queue.empty() && directory_.can_decide(static_cast<ShardId>(shard), now_);
    while (!queue.empty() && (can_proceed || queue.front().deadline <= now_)) {
      const HeldMessage message = std::move(queue.front());
      queue.pop_front();
      held_bytes_ -= sizeof message + message.fields.size();
      if (can_proceed) {
        forward_message(message.envelope, message.fields);
      } else {
        discard_message(message, AbortReason::kUnavailable);
      }
    }
  }
}

void LeaderRouter::discard_message(const HeldMessage& message, AbortReason reason) {
  Submit submit;
  if (message.envelope.type == get_message_type<Submit>() && decode(message.fields, submit)) {
    outbox_.report_abort(submit.send, reason);
  }
}

}  // namespace tideline
