// The archivers of a local cluster: one process for each site. Functions throw std::runtime_error.
#pragma once

#include "cluster/cluster_directory.h"

namespace tideline {

// Saves the flags that name the archive, for every later start. Stops the archivers if they have other ones.
void configure_archivers(const ClusterDirectory& directory, const std::vector<std::string>& flags);
// Starts the archivers that do not run, if any are configured, and waits until they have opened the archive.
void start_archivers(const ClusterDirectory& directory, const ClusterConfig& config);
// They archive all confirmed transactions before they exit.
void stop_archivers(const ClusterDirectory& directory);

}  // namespace tideline
