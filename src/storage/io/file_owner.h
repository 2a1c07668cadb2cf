// The owner that every record, manifest and log segment names, so that a misplaced file is never used.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/cords.h"
#include "storage/io/file_system.h"

namespace tideline {

struct NodeIdentity {
  std::string cluster_id;
  std::string node_name;
  uint64_t topology_fingerprint = 0;

  // Returns an empty string if the two are equal, and otherwise a predicate such as "belongs to node ...".
  std::string describe_difference(const NodeIdentity& expected) const;

  TIDELINE_FIELDS(cluster_id, node_name, topology_fingerprint)
};

struct DirectoryIdentity {
  NodeIdentity node;
  // Random for each data directory that `init`, `rebuild` or a migration sets up.
  uint64_t incarnation = 0;

  TIDELINE_FIELDS(node, incarnation)
};

// Methods throw StorageError.
struct FileOwner {
  // Refuses the file at `path` if `stored` is another node, because that node may need it. Throws corruption
  // if it is an earlier incarnation of this node.
  void check_owner(const DirectoryIdentity& stored, const Path& path) const;

  // Like write_envelope_file and read_envelope_file. `role` tells apart the files of one owner, as in
  // "the manifest of shard-3", and a file with another role is refused. The file also stores `start_ids`.
  void write_file(FileSystem& file_system, const Path& path, std::string_view role, absl::Cord payload,
                  const std::vector<uint64_t>& start_ids = {}) const;
  void write_file(FileSystem& file_system, const Path& path, std::string_view role, std::string_view payload,
                  const std::vector<uint64_t>& start_ids = {}) const {
    write_file(file_system, path, role, make_cord_reference(payload), start_ids);
  }
  std::optional<std::string> read_file(FileSystem& file_system, const Path& path, std::string_view role,
                                       std::vector<uint64_t>* start_ids = nullptr) const;

  DirectoryIdentity identity;
  // Random for each start. Its log segments and manifests name it.
  uint64_t start_id = 0;
  // The start_id of the last log segment that this start found, or 0 if the log tells none.
  uint64_t previous_start_id = 0;
};

// Throws the error for a file that is intact, but in the wrong directory. `difference` is a predicate.
[[noreturn]] void throw_misplaced_file(const Path& path, std::string_view difference);

}  // namespace tideline
