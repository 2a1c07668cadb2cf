// What every message between workers declares about itself.
//
// A packet is a sequence of length-prefixed messages, each of which is an Envelope followed by the message's
// fields. A message struct does not own its bytes. Each header in this directory has the messages of one
// subsystem, and ends with their list. registry.h assigns each subsystem its range of types.
//
// Each message in a packet names its cluster version, because nodes switch versions at different times, and
// packets are concatenated and relayed. Inside a worker, the encoded `fields` of a message always have the
// newest version, which is that of plain `encode` and `decode`. They are converted on arrival and by the
// Outbox.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/cluster_version.h"
#include "base/codec.h"
#include "ports/network.h"

namespace tideline {

// Who receives a message on the node that it is sent to.
enum class Route : uint8_t {
  // Envelope::target is 0.
  kAllWorkers,
  // The replica of the shard Envelope::target.
  kReplica,
  // The leader of the shard Envelope::target. A replica that does not lead forwards the message.
  kLeader,
  // The gateway of the worker with the index Envelope::target.
  kGateway,
};

// Whether a third node may carry a message between two nodes without a link. What transactions and elections
// need may be relayed. Epochs and their acknowledgements need direct links, which address one process, and a
// relayed heartbeat would keep a leader that cannot replicate.
enum class Relay : uint8_t { kNever, kAllowed };

// Each message struct has one, as its static member kSchema.
struct MessageSchema {
  // The tag on the wire, which is never 0. A released type keeps its meaning, and is not reused.
  uint8_t type = 0;
  Route route = Route::kAllWorkers;
  // Used unless the sender names a lane. Only messages of one lane keep their order, so all messages of
  // transactions share a lane, small ones too: a HandoverAcknowledgement must follow its origin's attempts, a
  // DecisionQuery its participant's vote, and CancelledSends the sends that it names.
  Lane default_lane = Lane::kControl;
  Relay relay = Relay::kNever;
  // The first cluster version that has the message.
  ClusterVersion min_version = 0;
};

template <typename... Messages>
struct MessageList {};

template <typename Message>
constexpr uint8_t get_message_type() {
  return Message::kSchema.type;
}

// Indexed by type. The entry of an unassigned type has the default values.
using MessageSchemaTable = std::array<MessageSchema, 256>;
extern const MessageSchemaTable kMessageSchemas;

struct Envelope {
  uint8_t type = 0;
  // See Route.
  uint16_t target = 0;
  // Of the fields that follow in a packet. The Outbox sets it.
  ClusterVersion version = kNewestClusterVersion;

  const MessageSchema& get_schema() const { return kMessageSchemas[type]; }
  // The same in all versions.
  void visit_fields(auto& visit) {
    visit(version, type, target);
    visit.set_version(version);
  }
};

// Returns the encoding at `version` of the well-formed message of `type` whose newest encoding is `fields`.
std::string convert_to_version(ClusterVersion version, uint8_t type, std::string_view fields);

}  // namespace tideline
