#include "protocol/submit_queue.h"

#include "base/check.h"

namespace tideline {
namespace {

Submit decode_submit(std::string_view fields) {
  Submit submit;
  TIDELINE_CHECK(decode(fields, submit));
  return submit;
}

}  // namespace

void SubmitQueue::receive_submit(ShardId origin, const Submit& submit, std::string_view fields) {
  if (replicas_by_shard_[origin]->get_leader() == nullptr) {
    context_.router.forward_message({get_message_type<Submit>(), origin}, fields);
  } else if (queue_.can_bypass() && try_start_submit(origin, submit, fields) == Cause::kNone) {
    queue_.record_bypass(submit.cost);
  } else {
    const bool is_taken_over = context_.topology.shards[origin].replicas[0] != context_.node;
    queue_.push_send({submit.send.node, submit.client, origin, is_taken_over}, submit.cost, fields,
                     context_.clock.now);
  }
}

Cause SubmitQueue::try_start_submit(ShardId origin, const Submit& submit, std::string_view fields) {
  if (replicas_by_shard_[origin] == nullptr) {
    context_.router.forward_message({get_message_type<Submit>(), origin}, fields);
    return Cause::kNone;
  }
  Replica& replica = *replicas_by_shard_[origin];
  // If the replica has stopped leading, it forwards the message.
  if (Leader* leader = replica.get_leader()) {
    if (const Cause cause = leader->admit_transaction(fields.size()); cause != Cause::kNone) return cause;
  }
  if (!replica.receive_message(submit.send.node, submit, fields)) ++context_.counters.malformed_messages;
  return Cause::kNone;
}

Cause SubmitQueue::try_start_send(ShardId shard, std::string_view message) {
  return try_start_submit(shard, decode_submit(message), message);
}

void SubmitQueue::refuse_send(std::string_view message, Cause cause) {
  context_.outbox.report_abort(decode_submit(message).send, cause);
}

void SubmitQueue::record_wait(ShardId shard, std::string_view message, Time arrival) {
  // Most waits are too short to be worth the decoding.
  if (context_.clock.now - arrival >= context_.options.get_min_reported_wait())
    context_.report_wait_since(arrival, decode_submit(message).send, WaitCause::kQueue, shard);
}

void SubmitQueue::cancel_sends(NodeId gateway, const CancelledSends& cancelled) {
  const auto is_cancelled = [&](const SendAddress& send) { return cancelled.contains_send(gateway, send); };
  queue_.cancel_sends(gateway,
                      [&](std::string_view message) { return is_cancelled(decode_submit(message).send); });
  for (Replica* replica : replicas_by_shard_) {
    if (replica != nullptr && replica->get_leader() != nullptr)
      replica->get_leader()->cancel_pieces(is_cancelled);
  }
}

}  // namespace tideline
