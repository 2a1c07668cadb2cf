#include "protocol/durability/publisher.h"

#include <algorithm>

#include "protocol/messages/commit.h"

namespace tideline {

void Publisher::record_demand(NodeId sender) {
  peers_.resize(topology_.nodes.size());
  Peer& peer = peers_[sender];
  // The demand may have arrived after the epoch that its sender waits for.
  if (std::exchange(peer.demand_end, now_ + options_.election_timeout) <= now_ && !needs_messages(sender))
    peer.needs_state = true;
}

void Publisher::on_heartbeat() {
  if (now_ < demand_end_) outbox_.broadcast_message(PublicationDemand());
  publications_.entries.clear();
  for (Peer& peer : peers_) peer.is_partner = false;
}

void Publisher::record_publication(const Publication& publication) {
  const ShardId shard = publication.position.shard;
  auto& entries = publications_.entries;
  const auto entry = std::ranges::lower_bound(entries, shard, {},
                                              [](const Publication& other) { return other.position.shard; });
  if (entry != entries.end() && entry->position.shard == shard) {
    *entry = publication;
    return;
  }
  entries.insert(entry, publication);
  for (const NodeId node : topology_.shards[shard].list_holders()) peers_[node].is_partner = true;
  // The leader's membership may be ahead of this node's topology.
  for (const NodeId node : cluster_view_.get_leader(shard).status.copies) {
    if (node < peers_.size()) peers_[node].is_partner = true;
  }
}

template <typename Message>
void Publisher::distribute_message(const Message& message, const auto& needs_state) {
  const std::string fields = encode(message);
  for (NodeId node = 0; node < peers_.size(); ++node) {
    if (needs_messages(node)) {
      outbox_.send_to_all_workers(node, {get_message_type<Message>(), 0}, fields);
    } else if (needs_state(peers_[node])) {
      peers_[node].needs_state = true;
    }
  }
}

void Publisher::publish_positions(const Publications& publications) {
  if (publications.entries.empty()) return;
  peers_.resize(topology_.nodes.size());
  for (const Publication& publication : publications.entries) record_publication(publication);
  distribute_message(publications, [&](const Peer& peer) { return now_ < peer.demand_end; });
}

void Publisher::announce_stamp(uint64_t clock) {
  peers_.resize(topology_.nodes.size());
  stamp_clock_ = clock;
  distribute_message(StampAnnouncement{clock}, [](const Peer& /*peer*/) { return true; });
}

void Publisher::send_state(WorkerHost& host) {
  state_receivers_.clear();
  for (NodeId node = 0; node < peers_.size(); ++node) {
    if (std::exchange(peers_[node].needs_state, false) && topology_.has_node(node))
      state_receivers_.push_back(node);
  }
  if (state_receivers_.empty()) return;
  const ClusterVersion version = outbox_.get_versions().active;
  ByteBuffer packet;
  append_delimited(packet, Envelope{get_message_type<StampAnnouncement>(), 0, version},
                   StampAnnouncement{stamp_clock_});
  append_delimited(packet, Envelope{get_message_type<Publications>(), 0, version}, publications_);
  host.send_state_packet(state_receivers_, packet.get_view());
}

}  // namespace tideline
