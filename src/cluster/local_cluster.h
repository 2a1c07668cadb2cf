// A five-site cluster on this machine: one process per node and one for the link emulator, on loopback ports.
//
// All state is in the cluster's directory, so several processes can control one cluster. Methods throw
// std::runtime_error with the cause, and may be called from any thread.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace tideline {

struct LocalClusterOptions {
  // The tideline program. Tests that are other programs must set it.
  std::filesystem::path program = "/proc/self/exe";

  // The layout is fixed when the directory is created. Unset: 1 node per site and 64 shards, or the layout
  // of the existing directory. A value that differs from the existing layout is an error.
  std::optional<int> nodes_per_site;
  std::optional<int> shard_count;
  // Places the replicas of this shard on three dedicated nodes, which follow the others in the node list.
  std::optional<ShardId> isolated_shard;
  // The name of the site that leads all shards.
  std::optional<std::string> leader_site;
  // Creates certificates in ClusterConfig::tls_directory and uses them on all connections.
  std::optional<bool> use_tls;
  // Routes client connections through the emulator, which set_client_fault needs. It costs CPU time and
  // latency.
  std::optional<bool> proxies_clients;

  // A change of these restarts all processes. Unset: the value in the existing directory, or else a default
  // that suits this machine.
  std::optional<ProtocolOptions> protocol;
  std::optional<Duration> repair_delay;
  std::optional<bool> is_balancing_enabled;
  std::optional<int> worker_threads;
  std::optional<int> frontend_threads;
  std::optional<uint64_t> memory_budget_bytes;
  std::optional<uint64_t> log_retention_bytes;
  // Multiplies the round trips of make_default_sites.
  std::optional<double> round_trip_scale;

  Duration start_timeout = std::chrono::seconds(120);
};

// A fault of the links from one set of nodes to another, on top of the round trips between their sites.
struct LinkFault {
  bool is_cut = false;
  // Added in each affected direction.
  Duration extra_delay{0};
  Duration jitter{0};
  // From 0 to 1.
  double loss_probability = 0;
};

enum class LinkDirection : uint8_t { kBothWays, kOneWay };
// What happens to the bytes that a killed node has sent and that the emulator has not yet delivered.
enum class InFlightData : uint8_t { kDeliver, kDrop };
enum class StopMode : uint8_t { kPlanned, kKill };
enum class ProcessState : uint8_t { kStopped, kRunning, kPaused };

class LocalCluster {
 public:
  using NodeSet = std::vector<NodeId>;

  // Creates the cluster if `directory` is absent or empty, and otherwise keeps its data. Starts or resumes
  // the processes, heals all links, and returns when every shard serves (at its preferred leader, if no node
  // ran). The processes outlive the caller. A non-empty directory that holds no cluster is refused.
  static std::unique_ptr<LocalCluster> start_in_directory(const std::filesystem::path& directory,
                                                          const LocalClusterOptions& options = {});
  // Like start_in_directory, in a new directory under TMPDIR. The processes are killed and the directory is
  // deleted when the result is destroyed or the calling process ends for any reason.
  static std::unique_ptr<LocalCluster> start_temporary(const LocalClusterOptions& options = {});
  // Controls the existing cluster in `directory`, whether or not it runs.
  static std::unique_ptr<LocalCluster> attach_to_directory(const std::filesystem::path& directory);
  // Returns the cluster file of the cluster in `directory`. Throws if there is none.
  static std::filesystem::path find_config_file(const std::filesystem::path& directory);
  // Stops all processes of the cluster in `directory`, and keeps the data.
  static void stop_directory(const std::filesystem::path& directory, StopMode mode);

  ~LocalCluster();

  const std::filesystem::path& get_directory() const;
  const ClusterConfig& get_config() const;
  // As of the cluster file, or of the last refresh_topology.
  const Topology& get_topology() const;
  // The file that receives the node's standard output and standard error, over all its starts.
  std::filesystem::path get_log_file(NodeId node) const;
  // Returns the node with that name, or the nodes of the site with that name, or all nodes for "all".
  NodeSet find_nodes(std::string_view name) const;

  // These three change get_config and get_topology, so no other thread may use this object meanwhile.
  // Reads the placement from the running nodes, if any answers.
  void refresh_topology();
  // See add_local_node. Returns its id.
  NodeId add_node(const std::string& site_name, Duration timeout);
  // Drains the node and removes it. The ids of the later nodes decrease.
  void remove_node(NodeId node, Duration timeout);

  // None if the process does not run.
  std::optional<pid_t> find_node_pid(NodeId node) const;
  std::optional<pid_t> find_emulator_pid() const;
  ProcessState get_node_state(NodeId node) const;

  // Waits until every shard serves at its preferred leader and no replica is recovering. Throws, with the
  // cause, after `timeout` or if a node does not run.
  void wait_until_healthy(Duration timeout) const;

  // Process faults. Each returns once the process is in the new state, and does nothing if it already is.
  void kill_node(NodeId node, InFlightData in_flight = InFlightData::kDeliver);
  // Sends SIGKILL to all of `nodes` before it waits for any.
  void kill_nodes(const NodeSet& nodes, InFlightData in_flight = InFlightData::kDeliver);
  // A planned stop (SIGINT): the node hands over its shards first, but does not wait for other replicas.
  void stop_node(NodeId node);
  // Does not wait until the node serves.
  void start_node(NodeId node);
  void pause_node(NodeId node);
  void resume_node(NodeId node);

  // Disk faults. Each kills the node if it runs, and leaves it stopped.
  // Deletes the data directory and declares it lost, as an operator does after replacing a disk.
  void wipe_disk(NodeId node);
  // Copies the data directory, replacing the node's previous copy.
  void save_disk(NodeId node);
  // Replaces the data directory with the copy that save_disk made.
  void restore_disk(NodeId node);
  // Inverts some bytes of one data file, chosen by `seed`, and returns its path.
  std::filesystem::path corrupt_file(NodeId node, uint64_t seed);

  // Link faults. Client connections are not affected.
  // Replaces the fault of every link between a node of `from` and a different node of `to`.
  void set_link_fault(const NodeSet& from, const NodeSet& to, const LinkFault& fault,
                      LinkDirection direction = LinkDirection::kBothWays);
  // Cuts the links between `nodes` and all other nodes.
  void isolate_nodes(const NodeSet& nodes);
  void isolate_site(SiteId site);
  // Replaces the fault of all client connections of `nodes`. Only is_cut and extra_delay apply.
  void set_client_fault(const NodeSet& nodes, const LinkFault& fault);
  // Removes all link faults, also those of clients.
  void heal_links();

 private:
  struct State;
  explicit LocalCluster(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace tideline
