#include "cluster/local_cluster.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>

#include "admin/admin_credentials.h"
#include "admin/topology_client.h"
#include "cluster/cluster_processes.h"
#include "cluster/emulator_control.h"
#include "cluster/file_corruption.h"
#include "cluster/local_archivers.h"
#include "cluster/local_config.h"
#include "cluster/local_membership.h"
#include "cluster/temporary_directory.h"
#include "config/unknown_name.h"
#include "storage/log/local_witness.h"
#include "storage/topology_file.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

void replace_directory(const fs::path& source, const fs::path& destination) {
  fs::remove_all(destination);
  fs::create_directories(destination);
  if (fs::exists(source)) fs::copy(source, destination, fs::copy_options::recursive);
}

void remove_local_witnesses(const ClusterConfig& config) {
  for (NodeId node = 0; node < config.nodes.size(); ++node)
    LocalWitness::remove_witness(config.get_local_witness_name(node));
}

// Returns the data directory with the latest topology, or none if the topology has never changed.
std::optional<fs::path> find_latest_topology(const ClusterConfig& config) {
  std::optional<fs::path> directory;
  uint64_t latest_version = 1;
  for (const NodeConfig& node : config.nodes) {
    const std::optional<SavedTopology> saved =
        read_topology_file(node.data_directory, config.cluster_id, {}).value_or(std::nullopt);
    if (!saved || saved->topology.version <= latest_version) continue;
    latest_version = saved->topology.version;
    directory = node.data_directory;
  }
  return directory;
}

}  // namespace

struct LocalCluster::State {
  explicit State(const fs::path& path) : directory(path) {}
  ~State() {
    if (!temporary_directory) return;
    try {
      stop_all_processes(directory, SIGKILL);
      remove_local_witnesses(config);
    } catch (const std::exception& error) {
      fmt::print(stderr, "cannot stop the cluster in {}: {}\n", directory.get_path().string(), error.what());
    }
  }

  void read_config() {
    config = read_cluster_config(directory.get_config_file());
    topology = config.make_topology();
  }
  const std::string& get_name(NodeId node) const { return config.nodes.at(node).name; }
  const fs::path& get_disk(NodeId node) const { return config.nodes.at(node).data_directory; }
  std::optional<Process> find_process(NodeId node) const {
    return Process::find_lock_holder(directory.get_pid_file(get_name(node)));
  }

  const ClusterDirectory directory;
  std::unique_ptr<TemporaryClusterDirectory> temporary_directory;
  ClusterConfig config;
  Topology topology;
};

LocalCluster::LocalCluster(std::unique_ptr<State> state) : state_(std::move(state)) { state_->read_config(); }

LocalCluster::~LocalCluster() = default;

std::unique_ptr<LocalCluster> LocalCluster::start_in_directory(const fs::path& directory,
                                                               const LocalClusterOptions& options) {
  launch_cluster(ClusterDirectory(directory), options);
  return attach_to_directory(directory);
}

std::unique_ptr<LocalCluster> LocalCluster::start_temporary(const LocalClusterOptions& options) {
  auto directory = std::make_unique<TemporaryClusterDirectory>(options.program);
  auto state = std::make_unique<State>(directory->get_path());
  state->temporary_directory = std::move(directory);
  launch_cluster(state->directory, options);
  return std::unique_ptr<LocalCluster>(new LocalCluster(std::move(state)));
}

std::unique_ptr<LocalCluster> LocalCluster::attach_to_directory(const fs::path& directory) {
  auto state = std::make_unique<State>(directory);
  state->directory.check_cluster_exists();
  return std::unique_ptr<LocalCluster>(new LocalCluster(std::move(state)));
}

fs::path LocalCluster::find_config_file(const fs::path& directory) {
  const ClusterDirectory cluster_directory(directory);
  cluster_directory.check_cluster_exists();
  return cluster_directory.get_config_file();
}

void LocalCluster::stop_directory(const fs::path& directory, StopMode mode) {
  const ClusterDirectory cluster_directory(directory);
  cluster_directory.check_cluster_exists();
  const FileDescriptor lock = cluster_directory.acquire_lock();
  if (mode == StopMode::kPlanned) stop_archivers(cluster_directory);
  stop_all_processes(cluster_directory, mode == StopMode::kKill ? SIGKILL : SIGINT);
  remove_local_witnesses(read_cluster_config(cluster_directory.get_config_file()));
}

const fs::path& LocalCluster::get_directory() const { return state_->directory.get_path(); }
const ClusterConfig& LocalCluster::get_config() const { return state_->config; }
const Topology& LocalCluster::get_topology() const { return state_->topology; }

fs::path LocalCluster::get_log_file(NodeId node) const {
  return state_->directory.get_log_file(state_->get_name(node));
}

LocalCluster::NodeSet LocalCluster::find_nodes(std::string_view name) const {
  const ClusterConfig& config = get_config();
  NodeSet nodes;
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    const NodeConfig& entry = config.nodes[node];
    if (name == "all" || name == entry.name || name == config.sites[entry.site].name) nodes.push_back(node);
  }
  if (!nodes.empty()) return nodes;
  std::vector<std::string> names = config.get_site_names();
  for (const NodeConfig& node : config.nodes) names.push_back(node.name);
  names.emplace_back("all");
  throw ConfigError(describe_unknown_name("node or site", name, names));
}

void LocalCluster::refresh_topology() {
  const ClusterConfig active_config = fetch_active_config(get_config());
  // Otherwise no node has answered, or the ids differ because a node is being added or removed.
  if (active_config.stored_topology && active_config.get_node_names() == get_config().get_node_names())
    state_->topology = *active_config.stored_topology;
}

NodeId LocalCluster::add_node(const std::string& site_name, Duration timeout) {
  const std::string name = add_local_node(state_->directory, site_name, timeout).name;
  state_->read_config();
  refresh_topology();
  return get_config().get_node_id(name);
}

void LocalCluster::remove_node(NodeId node, Duration timeout) {
  const std::string name = state_->get_name(node);
  TopologyClient client(get_config(),
                        make_admin_credentials(get_config().tls_directory, "", get_config().access));
  client.drain_node(name, timeout);
  client.remove_node(name, timeout);
  forget_local_node(state_->directory, name, client.get_topology());
  state_->read_config();
  refresh_topology();
}

std::optional<pid_t> LocalCluster::find_node_pid(NodeId node) const {
  const auto process = state_->find_process(node);
  return process ? std::optional(process->get_pid()) : std::nullopt;
}

std::optional<pid_t> LocalCluster::find_emulator_pid() const {
  const auto process =
      Process::find_lock_holder(state_->directory.get_pid_file(ClusterDirectory::kEmulatorName));
  return process ? std::optional(process->get_pid()) : std::nullopt;
}

ProcessState LocalCluster::get_node_state(NodeId node) const {
  const auto process = state_->find_process(node);
  if (!process) return ProcessState::kStopped;
  return process->is_paused() ? ProcessState::kPaused : ProcessState::kRunning;
}

void LocalCluster::wait_until_healthy(Duration timeout) const {
  AdminClient(get_config()).wait_until_healthy(timeout, LeaderRequirement::kPreferredNode, [&] {
    check_processes_run(state_->directory, get_config());
  });
}

void LocalCluster::kill_node(NodeId node, InFlightData in_flight) { kill_nodes({node}, in_flight); }

void LocalCluster::kill_nodes(const NodeSet& nodes, InFlightData in_flight) {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(state_->get_name(node));
  const auto kill_processes = [&] { stop_processes(state_->directory, names, SIGKILL); };
  if (in_flight == InFlightData::kDeliver) return kill_processes();
  EmulatorControl(state_->directory).drop_output_during(names, kill_processes);
}

void LocalCluster::stop_node(NodeId node) {
  stop_processes(state_->directory, {state_->get_name(node)}, SIGINT);
}

void LocalCluster::start_node(NodeId node) {
  start_node_process(state_->directory, state_->config, state_->config.nodes.at(node));
}

void LocalCluster::pause_node(NodeId node) {
  const auto process = state_->find_process(node);
  if (!process) return;
  do {
    process->send_signal(SIGSTOP);
  } while (!process->wait_for_exit(std::chrono::milliseconds(1)) && !process->is_paused());
}

void LocalCluster::resume_node(NodeId node) {
  if (const auto process = state_->find_process(node)) process->send_signal(SIGCONT);
}

void LocalCluster::wipe_disk(NodeId node) {
  kill_node(node);
  fs::remove_all(state_->get_disk(node));
  const ClusterDirectory& directory = state_->directory;
  const std::string& name = state_->get_name(node);
  std::vector<std::string> arguments = {"rebuild", "--config", directory.get_config_file(), "--node", name};
  // Without a peer, the cluster file may no longer determine the ids and the fingerprint.
  const std::optional<fs::path> source = find_latest_topology(get_config());
  if (source && !fetch_cluster_config(get_config()).stored_topology)
    arguments.insert(arguments.end(), {"--topology-from", *source});
  if (!run_command(directory.make_command(name, arguments))) {
    throw std::runtime_error(
        fmt::format("cannot declare the disk of {} lost:\n{}", name, directory.read_log_tail(name)));
  }
}

void LocalCluster::save_disk(NodeId node) {
  kill_node(node);
  replace_directory(state_->get_disk(node), state_->directory.get_saved_disk(state_->get_name(node)));
}

void LocalCluster::restore_disk(NodeId node) {
  const fs::path saved_disk = state_->directory.get_saved_disk(state_->get_name(node));
  if (!fs::exists(saved_disk))
    throw std::runtime_error(fmt::format("node {} has no saved disk", state_->get_name(node)));
  kill_node(node);
  replace_directory(saved_disk, state_->get_disk(node));
}

fs::path LocalCluster::corrupt_file(NodeId node, uint64_t seed) {
  kill_node(node);
  return corrupt_random_file(state_->get_disk(node), seed);
}

void LocalCluster::set_link_fault(const NodeSet& from, const NodeSet& to, const LinkFault& fault,
                                  LinkDirection direction) {
  std::vector<EmulatorControl::Link> links;
  for (const NodeId sender : from) {
    for (const NodeId receiver : to) {
      if (sender == receiver) continue;
      links.emplace_back(state_->get_name(sender), state_->get_name(receiver));
      if (direction == LinkDirection::kBothWays)
        links.emplace_back(state_->get_name(receiver), state_->get_name(sender));
    }
  }
  EmulatorControl(state_->directory).set_faults(links, fault);
}

void LocalCluster::isolate_nodes(const NodeSet& nodes) {
  NodeSet others = find_nodes("all");
  std::erase_if(others, [&](NodeId node) { return std::ranges::count(nodes, node) > 0; });
  set_link_fault(nodes, others, {.is_cut = true});
}

void LocalCluster::isolate_site(SiteId site) { isolate_nodes(get_config().get_site_nodes(site)); }

void LocalCluster::set_client_fault(const NodeSet& nodes, const LinkFault& fault) {
  if (!has_client_proxy(get_config()))
    throw std::runtime_error(
        "faults of client connections need a cluster that was created with --proxy-clients");
  for (const NodeId node : nodes)
    EmulatorControl(state_->directory).set_client_fault(state_->get_name(node), fault);
}

void LocalCluster::heal_links() { EmulatorControl(state_->directory).remove_faults(); }

}  // namespace tideline
