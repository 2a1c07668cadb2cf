// Both ends of one replica's snapshot transfers, over a network that loses, repeats and delays messages.
#pragma once

#include "storage_sim/driver/replica_state.h"

namespace tideline::storage_sim {

class SnapshotPeer {
 public:
  // Registers itself in ClusterState::peers.
  explicit SnapshotPeer(ReplicaState& replica);
  SnapshotPeer(const SnapshotPeer&) = delete;
  SnapshotPeer& operator=(const SnapshotPeer&) = delete;

  // While true, the replica must neither write nor checkpoint.
  bool is_receiving() const { return is_requesting_ || is_storing_chunk_; }
  // The transfer ends by itself when no running replica is ahead of this one.
  void start_transfer();
  void abandon_transfer() { is_requesting_ = false; }
  // Passes the received messages to the store, and sends the next request if it is due.
  void process_messages();
  // The latest time for the next process_messages.
  Time get_deadline() const { return is_requesting_ && !is_storing_chunk_ ? request_time_ : Time::max(); }

  void handle_event(SnapshotChunkRead event);
  void handle_stored_chunk(bool is_installed);

 private:
  struct Request {
    NodeId follower = 0;
    EpochIndex min_index = 0;
    std::string bytes;
  };

  void send_request();
  bool draw_message_fault() const;

  ReplicaState& replica_;
  std::vector<Request> requests_;
  std::deque<std::string> chunks_;
  // An old chunk, which arrives again at a random time.
  std::string delayed_chunk_;
  bool is_requesting_ = false;
  bool is_storing_chunk_ = false;
  NodeId source_ = 0;
  Time request_time_;
};

}  // namespace tideline::storage_sim
