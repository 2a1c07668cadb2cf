#include "storage_sim/driver/snapshot_peer.h"

namespace tideline::storage_sim {
namespace {

constexpr Duration kRequestTimeout = std::chrono::milliseconds(150);

}  // namespace

SnapshotPeer::SnapshotPeer(ReplicaState& replica) : replica_(replica) {
  replica.cluster.peers[replica.shard][replica.node] = this;
}

void SnapshotPeer::start_transfer() {
  is_requesting_ = true;
  request_time_ = replica_.context.get_time();
  source_ = static_cast<NodeId>(replica_.random.draw_index(kReplicaCount));
}

void SnapshotPeer::process_messages() {
  for (const Request& request : std::exchange(requests_, {})) {
    if (request.min_index > replica_.applied_index || is_receiving()) continue;
    replica_.store.serve_snapshot_request(request.follower, request.min_index, request.bytes);
  }
  if (!is_requesting_) chunks_.clear();
  if (!is_requesting_ || is_storing_chunk_) return;
  if (!delayed_chunk_.empty() && draw_message_fault()) chunks_.push_front(std::exchange(delayed_chunk_, {}));
  if (chunks_.empty()) {
    if (replica_.context.get_time() >= request_time_) send_request();
    return;
  }
  std::string chunk = std::move(chunks_.front());
  chunks_.pop_front();
  is_storing_chunk_ = true;
  replica_.store.store_snapshot_chunk(replica_.applied_index + 1, chunk);
  if (draw_message_fault()) delayed_chunk_ = std::move(chunk);
}

void SnapshotPeer::handle_event(SnapshotChunkRead event) {
  replica_.record_event("sends a chunk of {} bytes to node {}", event.chunk.size(), event.follower);
  SnapshotPeer* follower = replica_.cluster.peers[replica_.shard].at(event.follower);
  if (follower == nullptr || draw_message_fault()) return;
  follower->chunks_.push_back(std::move(event.chunk));
  follower->replica_.wake_worker();
}

void SnapshotPeer::handle_stored_chunk(bool is_installed) {
  replica_.require_condition(is_storing_chunk_, "a chunk has produced a second event");
  is_storing_chunk_ = false;
  if (is_installed) is_requesting_ = false;
  request_time_ = replica_.context.get_time();
}

void SnapshotPeer::send_request() {
  request_time_ = replica_.context.get_time() + kRequestTimeout;
  Request request{replica_.node, replica_.applied_index + 1, replica_.store.get_snapshot_request()};
  // Another leader answers.
  if (draw_message_fault()) source_ = (source_ + 1) % kReplicaCount;
  for (int count = 0; count < kReplicaCount; ++count, source_ = (source_ + 1) % kReplicaCount) {
    SnapshotPeer* source = replica_.cluster.peers[replica_.shard][source_];
    if (source == nullptr || source->is_receiving() || source->replica_.applied_index < request.min_index)
      continue;
    if (draw_message_fault()) return;
    source->requests_.push_back(std::move(request));
    source->replica_.wake_worker();
    return;
  }
  is_requesting_ = false;
}

bool SnapshotPeer::draw_message_fault() const {
  return !replica_.cluster.is_settling &&
         replica_.random.draw_chance(replica_.cluster.workload.message_fault_percent);
}

}  // namespace tideline::storage_sim
