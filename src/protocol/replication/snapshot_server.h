// Serves the snapshot requests of other replicas, in any role, so that a transfer outlasts a change of
// leader.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "protocol/messages/replication.h"
#include "protocol/replication/replica_state.h"

namespace tideline {

class SnapshotServer {
 public:
  explicit SnapshotServer(ReplicaState& replica) : replica_(replica), context_(replica.context) {}

  void handle_request(NodeId sender, const SnapshotRequest& request);
  void on_chunk_read(const SnapshotChunkRead& event);
  // Starts to read the next chunk of each receiver, once the node has the memory to queue it.
  void serve_requests();

 private:
  struct Request {
    uint64_t sequence = 0;
    bool is_first = false;
    EpochIdentity min_epoch;
    std::string bytes;
  };
  struct Receiver {
    Receiver(MemoryPool& pool, NodeId node) : charge(pool, node) {}

    std::deque<Request> requests;
    // The sequence of the chunk that the store is reading, and its memory.
    std::optional<uint64_t> read_sequence;
    MemoryCharge charge;
  };

  void serve_request(NodeId node, Receiver& receiver);

  ReplicaState& replica_;
  const ReplicationContext& context_;
  std::map<NodeId, Receiver> receivers_;
};

}  // namespace tideline
