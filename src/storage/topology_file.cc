#include "storage/topology_file.h"

#include <spdlog/spdlog.h>

#include <array>

#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

std::array<Path, 2> get_copy_paths(const Path& data_directory) {
  return {data_directory / "data" / "topology", data_directory / "topology"};
}

// Returns an empty string if the copy is missing or damaged.
std::string read_copy(FileSystem& file_system, const Path& path) try {
  return read_envelope_file(file_system, path).value_or("");
} catch (const StorageError& error) {
  if (!error.is_corruption()) throw;
  spdlog::error("{}", error.what());
  return {};
}

absl::Status make_version_error(const Path& data_directory, ClusterVersion version,
                                const ClusterVersions& versions) {
  return absl::FailedPreconditionError(
      fmt::format("the data directory {} has cluster version {}, but this release supports {} to {}. {}",
                  data_directory.string(), version, versions.oldest, versions.newest,
                  version > versions.newest
                      ? "An upgrade cannot be undone after `tideline finalize-upgrade`"
                      : "Upgrade one release at a time, and run `tideline finalize-upgrade` after each"));
}

}  // namespace

absl::StatusOr<std::optional<SavedTopology>> read_topology_file(const Path& data_directory,
                                                                const std::string& cluster_id,
                                                                const ClusterVersions& versions) try {
  FileSystem file_system;
  std::optional<SavedTopology> latest;
  ClusterVersion highest_version = 0;
  for (const Path& path : get_copy_paths(data_directory)) {
    const std::string bytes = read_copy(file_system, path);
    // These two fields come first in every release.
    Decoder decoder(bytes);
    ClusterVersion version = 0;
    std::string_view owner;
    if (!decoder.read(version, owner) || owner != cluster_id) continue;
    if (version > versions.newest) return make_version_error(data_directory, version, versions);
    highest_version = std::max(highest_version, version);
    std::optional<Topology> topology = decode_topology(decoder.get_remainder());
    if (topology && (!latest || topology->version > latest->topology.version))
      latest = {version, *std::move(topology)};
  }
  if (!latest) return latest;
  if (highest_version < versions.oldest) return make_version_error(data_directory, highest_version, versions);
  latest->cluster_version = highest_version;
  return latest;
} catch (const StorageError& error) {
  return error.get_status();
}

absl::Status write_topology_file(const Path& data_directory, const std::string& cluster_id,
                                 const SavedTopology& saved) try {
  FileSystem file_system;
  const std::string bytes = encode(saved.cluster_version, cluster_id, saved.topology);
  for (const Path& path : get_copy_paths(data_directory)) {
    if (read_copy(file_system, path) != bytes) {
      write_envelope_file(file_system, path, bytes);
    } else {
      // The previous process may have stopped before its rename was durable.
      sync_directory(file_system, path.parent_path());
    }
  }
  return absl::OkStatus();
} catch (const StorageError& error) {
  return error.get_status();
}

}  // namespace tideline
