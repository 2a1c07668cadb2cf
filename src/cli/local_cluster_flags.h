// The flags of the commands that start a local cluster.
#pragma once

#include "cli/number_flags.h"
#include "cluster/local_cluster.h"

namespace tideline {

// Registers one flag for each of `options` (--shards, --nodes-per-site, --leader-site, --tls,
// --disable-rule, --workers, --memory and so on). `options` must outlive the parsing.
void add_local_cluster_options(CLI::App& command, LocalClusterOptions& options);

}  // namespace tideline
