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
  if (queue.has_timed_out && queue.messages.size() >= kMaxHeldCountAfterTimeout &&
      envelope.type == get_message_type<Submit>())
    return discard_message(message, Cause::kNoLeader, hold_timeout_);
  held_bytes_ += sizeof message + message.fields.size();
  queue.messages.push_back(std::move(message));
}

void LeaderRouter::release_messages() {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [shard, queues] = *entry;
    release_queue(queues.for_leader, find_receiver(shard) != kNoNode);
    release_queue(queues.for_other_leaders, cluster_view_.is_available(shard, now_));
    entry = queues.for_leader.is_idle() && queues.for_other_leaders.is_idle() ? queues_.erase(entry)
                                                                              : std::next(entry);
  }
}

void LeaderRouter::release_queue(Queue& queue, bool can_proceed) {
  if (can_proceed) queue.has_timed_out = false;
  while (!queue.messages.empty() && (can_proceed || queue.messages.front().deadline <= now_)) {
    const HeldMessage message = std::move(queue.messages.front());
    queue.messages.pop_front();
    held_bytes_ -= sizeof message + message.fields.size();
    if (can_proceed) {
      forward_message(message.envelope, message.fields);
    } else {
      queue.has_timed_out = true;
      discard_message(message, Cause::kNoLeader);
    }
  }
}

void LeaderRouter::discard_message(const HeldMessage& message, Cause cause, Duration retry_after) {
  Submit submit;
  if (message.envelope.type == get_message_type<Submit>() && decode(message.fields, submit)) {
    Answer answer = make_abort_answer(cause);
    answer.retry_after_ms += static_cast<uint32_t>(retry_after / std::chrono::milliseconds(1));
    outbox_.send_report(submit.send, {submit.send.id, answer});
  }
}

}  // namespace tideline
