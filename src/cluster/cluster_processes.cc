#include "cluster/cluster_processes.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "cluster/core_partition.h"
#include "cluster/emulator_control.h"
#include "cluster/local_config.h"
#include "cluster/ports.h"
#include "config/files.h"

namespace tideline {
namespace {

constexpr Duration kStopTimeout = std::chrono::seconds(30);
// Another program can take a port between the probe and the bind.
constexpr int kMaxLaunchAttemptCount = 3;
const std::string kEmulatorName = ClusterDirectory::kEmulatorName;

bool is_running(const ClusterDirectory& directory, const std::string& name) {
  return Process::find_lock_holder(directory.get_pid_file(name)).has_value();
}

std::vector<std::string> list_running_nodes(const ClusterDirectory& directory) {
  std::vector<std::string> names;
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path() / "run", ignored_error)) {
    const std::string name = entry.path().stem();
    if (entry.path().extension() == ".pid" && name != kEmulatorName && is_running(directory, name))
      names.push_back(name);
  }
  return names;
}

bool can_stopped_processes_bind(const ClusterDirectory& directory, const ClusterConfig& config) {
  const bool does_emulator_run = is_running(directory, kEmulatorName);
  return std::ranges::all_of(config.nodes, [&](const NodeConfig& node) {
    return (does_emulator_run || is_port_free(node.peer.advertised)) &&
           (is_running(directory, node.name) || are_node_ports_free(node));
  });
}

// A change of settings or ports stops the running processes, because all must use the same file.
ClusterConfig update_config(const ClusterDirectory& directory, const LocalClusterOptions& options) {
  const ClusterConfig existing = read_cluster_config(directory.get_config_file());
  ClusterConfig config = existing;
  update_local_config(config, options);
  if (format_cluster_config(config) != format_cluster_config(existing) ||
      !can_stopped_processes_bind(directory, config)) {
    stop_all_processes(directory, SIGINT);
    assign_free_ports(config);
    directory.write_config(config);
  }
  return config;
}

void resume_process(const ClusterDirectory& directory, const std::string& name) {
  if (const auto process = Process::find_lock_holder(directory.get_pid_file(name)))
    process->send_signal(SIGCONT);
}

void start_emulator(const ClusterDirectory& directory, const ClusterConfig& config, Duration timeout) {
  replace_file(directory.get_emulator_file(),
               format_emulator_options(make_emulator_options(config, ClusterDirectory::kControlSocket)));
  {
    const ScopedAffinity affinity(CorePartition(config.sites.size()).other_cores);
    Process::start_exclusively(
        directory.get_pid_file(kEmulatorName),
        directory.make_command(kEmulatorName, {"emulator", "--config", directory.get_emulator_file()}));
  }
  resume_process(directory, kEmulatorName);
  const EmulatorControl emulator(directory);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!emulator.is_serving() && std::chrono::steady_clock::now() < deadline) {
    check_process_runs(directory, kEmulatorName);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  emulator.remove_faults();
}

}  // namespace

void start_node_process(const ClusterDirectory& directory, const ClusterConfig& config,
                        const NodeConfig& node) {
  const std::string& node_name = node.name;
  const ScopedAffinity affinity(CorePartition(config.sites.size()).site_cores[node.site]);
  Process::start_exclusively(
      directory.get_pid_file(node_name),
      directory.make_command(node_name,
                             {"server", "--config", directory.get_config_file(), "--node", node_name}));
}

void stop_processes(const ClusterDirectory& directory, const std::vector<std::string>& names,
                    int signal_number) {
  std::vector<Process> processes;
  for (const std::string& name : names) {
    if (auto process = Process::find_lock_holder(directory.get_pid_file(name)))
      processes.push_back(std::move(*process));
  }
  terminate_processes(processes, signal_number, kStopTimeout);
}

void stop_all_processes(const ClusterDirectory& directory, int signal_number) {
  stop_processes(directory, list_running_nodes(directory), signal_number);
  stop_processes(directory, {kEmulatorName}, signal_number);
}

void check_process_runs(const ClusterDirectory& directory, const std::string& name) {
  if (is_running(directory, name)) return;
  throw ProcessExitedError(fmt::format("{} does not run; {} ends with:\n{}", name,
                                       directory.get_log_file(name).string(), directory.read_log_tail(name)));
}

void check_processes_run(const ClusterDirectory& directory, const ClusterConfig& config) {
  check_process_runs(directory, kEmulatorName);
  for (const NodeConfig& node : config.nodes) check_process_runs(directory, node.name);
}

void launch_cluster(const ClusterDirectory& directory, const LocalClusterOptions& options) {
  for (int attempt = 1;; ++attempt) {
    const FileDescriptor lock = directory.prepare_cluster(options);
    const ClusterConfig config = update_config(directory, options);
    const bool is_cold_start = list_running_nodes(directory).empty();
    try {
      start_emulator(directory, config, options.start_timeout);
      for (const NodeConfig& node : config.nodes) {
        resume_process(directory, node.name);
        start_node_process(directory, config, node);
      }
      // A running node may hold a leadership that an operator moved to it.
      const auto requirement =
          is_cold_start ? LeaderRequirement::kPreferredNode : LeaderRequirement::kAnyNode;
      AdminClient(config).wait_until_healthy(options.start_timeout, requirement,
                                             [&] { check_processes_run(directory, config); });
      return;
    } catch (const ProcessExitedError&) {
      if (is_cold_start) stop_all_processes(directory, SIGKILL);
      if (attempt == kMaxLaunchAttemptCount) throw;
    }
  }
}

}  // namespace tideline
