// The datagram formats. Fixed-width integers are little-endian. docs/internals/network.md has their use.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/ids.h"
#include "ports/network.h"

namespace tideline::net {

static_assert(std::endian::native == std::endian::little);

// Of the datagram header and the handshake. Later releases must keep it, and negotiate a cluster version
// instead.
constexpr uint8_t kDatagramFormat = 5;
// Every path carries this UDP payload: it fits the minimum MTU of IPv6.
constexpr size_t kBaseDatagramBytes = 1200;
// A packet and its session header.
constexpr size_t kMaxFrameBytes = kMaxPacketBytes + 4096;
// A sender stays within this distance of the offset up to which the receiver has a lane's stream.
constexpr uint64_t kStreamWindowBytes = uint64_t{128} << 20;

enum class DatagramType : uint8_t {
  kHandshake,
  kRecords,
  kGroupedRecords,
  kParity,
  kXorRecords,
  kXorParity,
  // Padding that tests whether the path carries its size.
  kSizeProbe
};

// A datagram is this header, a payload, and a checksum or authentication tag. The header and the checksum of
// a handshake datagram must be the same in all formats, so that a mismatch can be reported.
struct [[gnu::packed]] DatagramHeader {
  uint8_t format = kDatagramFormat;
  DatagramType type = DatagramType::kHandshake;
  // A NodeId, which as a class could not be packed.
  uint16_t sender = 0;
  uint32_t session_id = 0;
  // Starts at 1 in each session and direction. Retransmitted bytes get a new number.
  uint64_t number = 0;
  // The index of the datagram in its parity group, whose numbers are consecutive.
  uint8_t group_index = 0;
  // In a kParity datagram: how many kGroupedRecords datagrams the group has.
  uint8_t group_data_count = 0;
};

// The payload of a kRecords, kGroupedRecords or kXorRecords datagram is a sequence of records, and then zero
// bytes.
enum class RecordType : uint8_t { kPadding, kChunk, kReport };

struct [[gnu::packed]] RecordHeader {
  RecordType type = RecordType::kPadding;
  // Of a chunk.
  Lane lane = Lane::kControl;
  // The bytes that follow this header.
  uint16_t size = 0;
  // Of a chunk: its offset in the lane's stream, in which each frame follows its 32-bit length.
  uint64_t offset = 0;
};

// `length` received datagram numbers, below `gap` missing ones.
struct ReceivedRange {
  uint64_t gap = 0;
  uint64_t length = 0;
  TIDELINE_FIELDS(gap, length)
};

// What the sender of this record has received, and what it no longer retransmits.
struct Report {
  bool requests_report = false;
  uint64_t highest_number = 0;
  // The time since highest_number arrived.
  uint32_t delay_us = 0;
  // When highest_number arrived, on a clock that wraps around.
  uint32_t arrival_time_us = 0;
  // Descending from highest_number.
  std::vector<ReceivedRange> ranges;
  uint64_t received_bytes = 0;
  uint64_t loss_count = 0;
  // For each lane, the offset up to which the stream has arrived without a gap.
  std::array<uint64_t, kLaneCount> received_offsets{};
  // The lowest of its own datagram numbers about which the sender still needs reports.
  uint64_t lowest_unresolved_number = 0;
  // For each lane, the frame boundary below which the sender has discarded its own stream.
  std::array<uint64_t, kLaneCount> discarded_offsets{};

  void visit_fields(auto& visit) {
    visit(requests_report, highest_number, delay_us, arrival_time_us, ranges, received_bytes, loss_count);
    visit(lowest_unresolved_number);
    for (size_t lane = 0; lane < kLaneCount; ++lane) visit(received_offsets[lane], discarded_offsets[lane]);
  }
};

enum class HandshakeStep : uint8_t { kHello, kReply, kFinish, kRefusal, kChallenge, kLast = kChallenge };

// The payload of a kHandshake datagram. It precedes the negotiation, so its encoding can never change.
struct HandshakeMessage {
  HandshakeStep step = HandshakeStep::kHello;
  std::string cluster_id;
  uint64_t topology_fingerprint = 0;
  NodeId receiver = 0;
  bool uses_tls = false;
  uint64_t initiator_nonce = 0;
  // In a hello: the nonce of the sender's replies that still await a finish, or 0.
  uint64_t responder_nonce = 0;
  // One flight of the TLS handshake, or the cause of a refusal.
  std::string bytes;
  // In a hello with TLS: the sender's certificates, and its signature of the other fields.
  std::string proof;
  // In a challenge: the value that the hello must repeat. In a hello: that value, or 0.
  uint64_t challenge = 0;
  // The sender's.
  ClusterVersions versions;
  TIDELINE_FIELDS(step, cluster_id, topology_fingerprint, receiver, uses_tls, initiator_nonce,
                  responder_nonce, bytes, proof, challenge, versions)
};

// `bytes` must hold at least sizeof(T) bytes.
template <typename T>
T load_value(std::string_view bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace tideline::net
