// The message that carries packets between two nodes without a link.
#pragma once

#include <string_view>

#include "protocol/messages/schema.h"

namespace tideline {

// Messages between two nodes without a link, on their way to the relay and from it. Each link delivers a
// packet at most once, and a relay never uses another, so the messages are still delivered at most once.
struct RelayedPacket {
  static constexpr MessageSchema kSchema{1, Route::kAllWorkers, Lane::kControl, Relay::kNever, kVersion5};

  NodeId source = 0;
  NodeId destination = 0;
  std::string_view packet;
  // On both links.
  Lane lane = Lane::kControl;
  TIDELINE_FIELDS(source, destination, packet, lane)
};

using RelayMessages = MessageList<RelayedPacket>;

}  // namespace tideline
