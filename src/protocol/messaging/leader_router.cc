#include "protocol/messaging/leader_router.h"

#include "protocol/messages/commit.h"

namespace tideline {

void LeaderRouter::forward_message(const Envelope& envelope, std::string_view fields) {
  if (const NodeId receiver = find_receiver(envelope.target); receiver != kNoNode) {
    outbox_.send_encoded(receiver, envelope, fields);
  } else {
    queue_message(queues_[envelope.target].for_leader, envelope, std::string(fields));
  }
}

void LeaderRouter::queue_message(Queue& queue, const Envelope& envelope, std::string fields) {
  HeldMessage message{envelope, std::move(fields), now_ + hold_timeout_};
  if (held_bytes_ > max_held_bytes_) {
    discard_message(message, Cause::kRequestMemory);
    return;
  }
  held_bytes_ += sizeof message + message.fields.size();
  queue.push_back(std::move(message));
}

void LeaderRouter::release_messages() {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [shard, queues] = *entry;
    release_queue(queues.for_leader, find_receiver(shard) != kNoNode);
    release_queue(queues.for_other_leaders, cluster_view_.is_available(shard, now_));
    entry = queues.for_leader.empty() && queues.for_other_leaders.empty() ? queues_.erase(entry)
                                                                          : std::next(entry);
  }
}

void LeaderRouter::release_queue(Queue& queue, bool can_proceed) {
  while (!queue.empty() && (can_proceed || queue.front().deadline <= now_)) {
    const HeldMessage message = std::move(queue.front());
    queue.pop_front();
    held_bytes_ -= sizeof message + message.fields.size();
    if (can_proceed) {
      forward_message(message.envelope, message.fields);
    } else {
      discard_message(message, Cause::kNoLeader);
    }
  }
}

void LeaderRouter::discard_message(const HeldMessage& message, Cause cause) {
  Submit submit;
  if (message.envelope.type == get_message_type<Submit>() && decode(message.fields, submit)) {
    outbox_.report_abort(submit.send, cause);
  }
}

}  // namespace tideline
