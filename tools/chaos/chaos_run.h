// A checked run on real processes: load, faults, healing, and the checks of the history and the replicas.
// The functions throw std::runtime_error with the explanation if a check fails.
#pragma once

#include <filesystem>

#include "chaos/checked_load.h"
#include "chaos/fault_injector.h"

namespace tideline::chaos {

struct ChaosOptions {
  LoadOptions load;
  // No episode of faults starts after this time.
  Duration duration = std::chrono::seconds(60);
  // How long a healed cluster may take to become healthy, or may confirm nothing.
  Duration recovery_timeout = std::chrono::seconds(90);
  // See FaultInjector.
  bool changes_placement = true;
  size_t max_split_count = 0;
  // Several threads call it.
  LogFunction log = [](std::string_view) {};
};

struct ChaosResult {
  checker::CheckStatistics statistics;
  // The sends of the RetentionLoad that were older than the retention.
  uint64_t expired_send_count = 0;
  std::map<std::string, int> fault_counts;
  // Server counters, such as "snapshots_installed". Events of a process since its last sample are missing.
  std::map<std::string, uint64_t> server_counters;
};

// Sets what `options` leaves unset to small buffers, so that short faults lead to log reads and snapshots.
LocalClusterOptions apply_chaos_defaults(LocalClusterOptions options);

// Injects random faults into `cluster`, and sets a retention of a few seconds, which stays.
ChaosResult run_with_faults(LocalCluster& cluster, const ChaosOptions& options);
// Injects no faults. Those that come from outside must end within the recovery timeout after the duration.
ChaosResult run_without_faults(const ClusterConfig& config, const ChaosOptions& options);

// Verifies that the three replicas of every shard hold the same rows.
void check_replicas_are_equal(const AdminClient& admin, Duration timeout);

// Copies the log of each node to a new directory under TMPDIR, and returns that directory.
std::filesystem::path save_logs(const LocalCluster& cluster);

}  // namespace tideline::chaos
