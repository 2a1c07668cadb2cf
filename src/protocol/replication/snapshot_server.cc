#include "protocol/replication/snapshot_server.h"

namespace tideline {
namespace {

constexpr Duration kCapacityPollInterval = std::chrono::milliseconds(2);

}  // namespace

void SnapshotServer::handle_request(NodeId sender, const SnapshotRequest& request) {
  Receiver& receiver = receivers_.try_emplace(sender, context_.memory.bulk_packets, sender).first->second;
  if (request.is_first) receiver.requests.clear();
  if (receiver.requests.size() < SnapshotRequest::kMaxPendingCount)
    receiver.requests.push_back(
        {request.sequence, request.is_first, request.min_epoch, std::string(request.request)});
}

void SnapshotServer::serve_requests() {
  for (auto entry = receivers_.begin(); entry != receivers_.end();) {
    auto& [node, receiver] = *entry;
    if (!receiver.read_sequence && !receiver.requests.empty()) serve_request(node, receiver);
    entry = !receiver.read_sequence && receiver.requests.empty() ? receivers_.erase(entry) : std::next(entry);
  }
}

void SnapshotServer::serve_request(NodeId node, Receiver& receiver) {
  const Request& request = receiver.requests.front();
  if (!context_.cluster_view.is_connected(node)) return receiver.requests.clear();
  if (replica_.applier.get_applied_index() < request.min_epoch.index) return;
  // This replica has another history.
  if (!replica_.log.contains_epoch(request.min_epoch)) return receiver.requests.clear();
  // The rest of the pool is for epochs.
  const bool has_spare_memory =
      context_.memory.bulk_packets.get_total_bytes() < context_.memory.bulk_packets.get_limit_bytes() / 4 * 3;
  if (!context_.outbox.has_capacity(node, Lane::kBulk) || (!request.is_first && !has_spare_memory))
    return context_.clock.request_wakeup(context_.clock.now + kCapacityPollInterval);
  receiver.read_sequence = request.sequence;
  receiver.charge.set_bytes(SnapshotChunk::kChargedBytes);
  replica_.store.serve_snapshot_request(node, request.min_epoch.index, request.bytes);
  receiver.requests.pop_front();
}

void SnapshotServer::on_chunk_read(const SnapshotChunkRead& event) {
  const auto entry = receivers_.find(event.follower);
  if (entry == receivers_.end()) return;
  entry->second.charge.set_bytes(0);
  if (const std::optional<uint64_t> sequence = std::exchange(entry->second.read_sequence, std::nullopt))
    context_.outbox.send_message(event.follower, replica_.shard, SnapshotChunk{*sequence, event.chunk},
                                 Lane::kBulk);
}

}  // namespace tideline
