// The file in which a node keeps the latest topology that it knows. The data directory has two copies of it,
// like of its identity. It is read before the directory is opened, because it determines the node's id and
// replicas.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>
#include <string>

#include "model/topology.h"

namespace tideline {

struct SavedTopology {
  // The directory may have data in the formats of this version. It is at least that of `topology`.
  ClusterVersion cluster_version = kOldestClusterVersion;
  Topology topology;
};

// Returns the later of the intact copies that belong to the cluster `cluster_id`, or none. Fails if
// `versions` does not support the cluster version of the directory. Changes nothing.
absl::StatusOr<std::optional<SavedTopology>> read_topology_file(const std::filesystem::path& data_directory,
                                                                const std::string& cluster_id,
                                                                const ClusterVersions& versions);

// Durably replaces each copy that differs from `saved`. The caller has created or opened the directory.
absl::Status write_topology_file(const std::filesystem::path& data_directory, const std::string& cluster_id,
                                 const SavedTopology& saved);

}  // namespace tideline
