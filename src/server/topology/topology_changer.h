// Runs TopologyUpdates through a worker of this node, one at a time.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "model/topology_update.h"
#include "server/runtime/node_runtime.h"

namespace tideline {

class TopologyChanger {
 public:
  // A thread stores or learns the cluster's incarnation if the node lacks it, and makes a node that is
  // kJoining kActive, as soon as it reaches shard 0.
  explicit TopologyChanger(NodeRuntime& runtime);

  // Returns once shard 0 has confirmed a topology with `change`, and this node has adopted it. After
  // kUnavailable, the change may have been made. Thread-safe.
  absl::Status change_topology(const TopologyUpdate::Change& change, Time deadline);
  // Adopts the topology that shard 0 stores. It is later than that of every node if the caller of a change
  // got no answer. Thread-safe.
  absl::Status read_stored_topology(Time deadline);

 private:
  bool can_continue(Time deadline) const;
  // Returns the encoded final answer, or none if it has not arrived by `deadline`.
  std::optional<std::string> execute_transaction(const Transaction& transaction, Time deadline);
  void learn_incarnation(const std::stop_token& stop_token);
  void activate_node(const std::stop_token& stop_token);

  NodeRuntime& runtime_;
  // Guards the runtime's system queue, and last_slot_.
  std::mutex mutex_;
  uint32_t last_slot_ = 0;
  std::jthread activation_thread_;
};

}  // namespace tideline
