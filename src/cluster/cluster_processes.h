// Starts, finds and stops the processes of a local cluster. Functions throw std::runtime_error.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "cluster/cluster_directory.h"

namespace tideline {

// A process that should run does not. The message ends with the tail of its log.
class ProcessExitedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

void start_node_process(const ClusterDirectory& directory, const ClusterConfig& config,
                        const NodeConfig& node);

// Sends `signal_number` to the named processes that run, and waits until they have exited.
void stop_processes(const ClusterDirectory& directory, const std::vector<std::string>& names,
                    int signal_number);
// Stops the nodes and then the emulator. It needs no valid cluster file.
void stop_all_processes(const ClusterDirectory& directory, int signal_number);

// Throws ProcessExitedError unless the process `name` runs.
void check_process_runs(const ClusterDirectory& directory, const std::string& name);
// Throws ProcessExitedError unless every process runs.
void check_processes_run(const ClusterDirectory& directory, const ClusterConfig& config);

// Implements LocalCluster::start.
void launch_cluster(const ClusterDirectory& directory, const LocalClusterOptions& options);

}  // namespace tideline
