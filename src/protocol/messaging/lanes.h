// The lane of each message. Only messages of one lane keep their order.
#pragma once

#include "ports/network.h"
#include "protocol/messaging/messages.h"

namespace tideline {

// Returns the lane of a message whose sender names none.
//
// All messages of transactions share a lane, small ones too: a HandoverAcknowledgement must follow its
// origin's attempts, a DecisionQuery its participant's vote, and CancelledSends the sends that it names.
constexpr Lane get_default_lane(uint8_t type) {
  if (type == get_message_type<MoveRequest>() || type == get_message_type<DigestRequest>() ||
      type == get_message_type<ClockDemand>() || type == get_message_type<ClockReply>()) {
    return Lane::kControl;
  }
  const bool is_for_transaction = is_for_leader(type) || is_for_gateway(type) ||
                                  type == get_message_type<ReplicaRead>() ||
                                  type == get_message_type<CancelledSends>();
  return is_for_transaction ? Lane::kTransaction : Lane::kControl;
}

}  // namespace tideline
