// The subcommands of the tideline program. Each function registers its commands with their callbacks.
//
// A command fails by throwing std::runtime_error with the cause (main prints it and exits with status 1), or
// CLI::RuntimeError for a bare exit status.
#pragma once

#include "base/cluster_version.h"
#include "cli/number_flags.h"

namespace tideline {

// server, init, join, rebuild, waive-site, sample-config. `versions` are those of this release.
void add_server_commands(CLI::App& app, const ClusterVersions& versions);
// add-node, remove-node, permit-sites, finalize-upgrade
void add_topology_commands(CLI::App& app);
// move-replica, unpin-shard, drain-node
void add_placement_commands(CLI::App& app);
// split-shard
void add_split_command(CLI::App& app);
// cluster up, cluster down, cluster add-node, cluster fault
void add_cluster_commands(CLI::App& app);
// status, move-leader, compare-replicas
void add_admin_commands(CLI::App& app);
// top, locate
void add_diagnostics_commands(CLI::App& app);
// put, get, scan, add, transfer and the other single transactions
void add_data_commands(CLI::App& app);
// execute
void add_execute_command(CLI::App& app);
// export, sum
void add_snapshot_commands(CLI::App& app);
void add_feed_command(CLI::App& app);
// backup, archiver
void add_backup_commands(CLI::App& app);
// restore
void add_restore_command(CLI::App& app);
// archive status, archive verify, archive prune
void add_archive_commands(CLI::App& app);
void add_import_command(CLI::App& app);
// delete-range, erase
void add_deletion_commands(CLI::App& app);
// retention show, retention set, purge
void add_retention_commands(CLI::App& app);
// bench, demo
void add_bench_command(CLI::App& app);
// chaos
void add_chaos_command(CLI::App& app);
// emulator
void add_emulator_command(CLI::App& app);
// certificates
void add_certificates_command(CLI::App& app);

}  // namespace tideline
