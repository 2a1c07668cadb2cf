// Derives the configurations of a local cluster's nodes and emulator from its options.
#pragma once

#include "cluster/local_cluster.h"
#include "emulator/emulator.h"

namespace tideline {

// Returns a new cluster in `directory`, without ports. Throws ConfigError if an option is out of range.
ClusterConfig make_local_config(const std::filesystem::path& directory, const LocalClusterOptions& options);

// Applies the options that are set. Throws ConfigError if one would change the layout.
void update_local_config(ClusterConfig& config, const LocalClusterOptions& options);

// The rules of the result delay each direction between two sites by half of their round trip.
EmulatorOptions make_emulator_options(const ClusterConfig& config,
                                      const std::filesystem::path& control_socket);

// See LocalClusterOptions::proxies_clients.
bool has_client_proxy(const ClusterConfig& config);

}  // namespace tideline
