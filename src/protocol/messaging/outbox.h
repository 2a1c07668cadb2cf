// Collects a worker's messages into one packet per node and lane.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "admission/node_memory.h"
#include "base/check.h"
#include "model/answer.h"
#include "model/shard_workers.h"
#include "ports/network.h"
#include "protocol/durability/dependency_vector.h"
#include "protocol/messages/schema.h"
#include "protocol/messaging/cluster_view.h"
#include "protocol/records/attempt.h"
#include "protocol/worker_host.h"

namespace tideline {

struct Append;
struct RelayedPacket;
struct Report;

// True if a message with `envelope` is for `worker_index` of the node that has `shard_workers`.
inline bool is_for_worker(const Envelope& envelope, uint16_t worker_index, const ShardWorkers& shard_workers,
                          size_t shard_count = kMaxShardCount) {
  const Route route = envelope.get_schema().route;
  if (route == Route::kAllWorkers) return true;
  if (route == Route::kGateway) return envelope.target == worker_index;
  return envelope.target < shard_count && shard_workers[envelope.target] == worker_index;
}

class Outbox {
 public:
  Outbox(const ClusterView& cluster_view, std::shared_ptr<NodeMemory> memory, const NodeMemoryLimits& limits,
         size_t node_count, NodeId node, uint16_t worker_index, ShardWorkers shard_workers,
         ClusterVersions versions = {})
      : cluster_view_(cluster_view),
        versions_(versions),
        memory_(std::move(memory)),
        max_uncharged_bytes_(limits.uncharged_packet_bytes),
        max_open_bytes_(limits.open_packet_bytes),
        node_(node),
        worker_index_(worker_index),
        shard_workers_(std::move(shard_workers)),
        packets_(node_count),
        relayed_packets_(node_count),
        passed_stamp_clocks_(node_count),
        is_removed_(node_count) {}

  // Makes room for the new nodes of `topology`, and ends the broadcasts to its removed ones.
  void set_nodes(const Topology& topology);

  // Messages are sent at the active version, so a caller must not send one whose min_version is above it.
  const ClusterVersions& get_versions() const { return versions_; }
  // A message of a supported `version` proves that the cluster has switched to it. Following at once keeps a
  // reply or a forwarded message from losing the fields of that version.
  void adopt_version(ClusterVersion version) { versions_.active = std::max(versions_.active, version); }

  // `target` is as in Envelope.
  template <typename Message>
  void send_message(NodeId receiver, uint16_t target, const Message& message,
                    Lane lane = Message::kSchema.default_lane) {
    TIDELINE_CHECK(Message::kSchema.min_version <= versions_.active);
    const Envelope envelope{get_message_type<Message>(), target, versions_.active};
    ByteBuffer& packet = get_packet(receiver, envelope, lane);
    append_delimited(packet, envelope, message);
    close_if_full(packet, receiver, lane);
  }
  // `payload` has the bytes of append.payload, and is not copied if it is large. `receiver` is another node.
  void send_epoch(NodeId receiver, ShardId shard, const Append& append,
                  const std::shared_ptr<const std::string>& payload, Lane lane);
  // Passes on the packet of another node. Drops a large one if the node has no memory to queue it.
  void forward_packet(const RelayedPacket& relayed);
  // Sends a message whose fields are already encoded, at the newest version.
  void send_encoded(NodeId receiver, const Envelope& envelope, std::string_view fields);
  template <typename Message>
  void broadcast_message(const Message& message) {
    const std::string fields = encode(message);
    for (size_t receiver = 0; receiver < packets_.size(); ++receiver) {
      send_to_all_workers(static_cast<NodeId>(receiver), {get_message_type<Message>(), 0}, fields);
    }
  }
  // Sends a message of a broadcast type to one node.
  template <typename Message>
  void send_to_all_workers(NodeId receiver, const Message& message) {
    send_to_all_workers(receiver, {get_message_type<Message>(), 0}, encode(message));
  }
  // The same, for fields that are already encoded at the newest version.
  void send_to_all_workers(NodeId receiver, const Envelope& envelope, std::string_view fields);
  // Lanes overtake each other, so the next message of a transaction to each node follows a StampAnnouncement
  // in its own lane.
  void pass_on_stamp(uint64_t clock) { heard_stamp_clock_ = std::max(heard_stamp_clock_, clock); }
  // `address` comes from another node's message, so it may name no node.
  template <typename Message>
  void send_to_gateway(const SendAddress& address, const Message& message,
                       Lane lane = Message::kSchema.default_lane) {
    if (address.node < packets_.size()) send_message(address.node, address.worker, message, lane);
  }
  void send_report(const SendAddress& address, const Report& report);
  // Reports that the send at `address` certainly had no effect.
  void report_abort(const SendAddress& address, Cause cause);

  // True if a message with `envelope` that arrives at this node is for this worker.
  bool is_for_this_worker(const Envelope& envelope) const {
    return is_for_worker(envelope, worker_index_, shard_workers_, shard_count_);
  }
  bool has_loopback_messages() const { return !loopback_.is_empty() || !closed_loopback_.empty(); }
  // Returns the size of the packet that take_loopback_messages would return.
  size_t get_loopback_bytes() const;
  // Replaces `packet` with the oldest packet of messages that the worker has sent to itself.
  void take_loopback_messages(ByteBuffer& packet);
  // True if send_packets has anything to send.
  bool has_packets() const;
  void send_packets(WorkerHost& host);
  // True if the node has the memory to queue a large message for `receiver`.
  bool has_capacity(NodeId receiver, Lane lane) const;

 private:
  struct LargePacket;
  using LanePackets = std::array<ByteBuffer, kLaneCount>;

  MemoryPool& get_pool(Lane lane) const {
    if (lane == Lane::kBulk) return memory_->bulk_packets;
    return lane == Lane::kReplication ? memory_->epoch_packets : memory_->control_packets;
  }
  bool has_link_capacity(NodeId receiver, Lane lane) const;
  size_t count_disconnected_bytes(const MemoryPool& pool) const;
  // Charges `packet`, which is the open one for `receiver` and `lane` or loopback_, and queues it for
  // delivery.
  void close_packet(ByteBuffer& packet, NodeId receiver, Lane lane);
  // A full packet takes no further message, so it is never copied to grow, and other workers see its memory
  // at once.
  void close_if_full(ByteBuffer& packet, NodeId receiver, Lane lane) {
    if (packet.get_size() > max_open_bytes_ && &packet != &get_relayed_packet(receiver, lane))
      close_packet(packet, receiver, lane);
  }
  void append_message(ByteBuffer& packet, NodeId receiver, Lane lane, Envelope envelope,
                      std::string_view fields);
  void append_stamp_announcement(ByteBuffer& packet) const;
  void send_relayed_packets();
  void send_large_packets(WorkerHost& host);
  bool needs_relay(NodeId receiver, const Envelope& envelope) const {
    return envelope.get_schema().relay == Relay::kAllowed && cluster_view_.get_relay(receiver) != kNoNode;
  }
  ByteBuffer& get_packet(NodeId receiver, const Envelope& envelope, Lane lane) {
    if (receiver == node_ && is_for_this_worker(envelope)) return loopback_;
    ByteBuffer& packet = needs_relay(receiver, envelope) ? get_relayed_packet(receiver, lane)
                                                         : get_open_packet(receiver, lane);
    if (lane == Lane::kTransaction && envelope.get_schema().route == Route::kLeader &&
        std::exchange(passed_stamp_clocks_[receiver], heard_stamp_clock_) < heard_stamp_clock_) {
      append_stamp_announcement(packet);
    }
    return packet;
  }
  ByteBuffer& get_open_packet(NodeId receiver, Lane lane) {
    return packets_[receiver][static_cast<size_t>(lane)];
  }
  ByteBuffer& get_relayed_packet(NodeId receiver, Lane lane) {
    return relayed_packets_[receiver][static_cast<size_t>(lane)];
  }
  // Returns the node whose link carries the relayable messages for `receiver`.
  NodeId get_next_hop(NodeId receiver) const {
    const NodeId relay = cluster_view_.get_relay(receiver);
    return relay == kNoNode ? receiver : relay;
  }

  const ClusterView& cluster_view_;
  ClusterVersions versions_;
  std::shared_ptr<NodeMemory> memory_;
  const size_t max_uncharged_bytes_;
  const size_t max_open_bytes_;
  NodeId node_;
  uint16_t worker_index_;
  ShardWorkers shard_workers_;
  // A message for a shard that the topology does not have yet is for no worker.
  size_t shard_count_ = 0;
  std::vector<LanePackets> packets_;
  std::vector<std::shared_ptr<LargePacket>> large_packets_;
  std::vector<LanePackets> relayed_packets_;
  std::deque<std::shared_ptr<LargePacket>> closed_loopback_;
  ByteBuffer loopback_;
  uint64_t heard_stamp_clock_ = 0;
  // By receiver.
  std::vector<uint64_t> passed_stamp_clocks_;
  std::vector<bool> is_removed_;
};

}  // namespace tideline
