// Reads the small files of data directory versions 2 to 4. Functions throw StorageError.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/io/file_owner.h"

namespace tideline::legacy {

constexpr uint32_t kOldestVersion = 2;
constexpr uint32_t kNewestVersion = 4;
// The first version whose records, manifests and log segments name their owner.
constexpr uint32_t kOwnerVersion = 4;

struct Envelope {
  uint32_t version = 0;
  std::string payload;
};

// Reads an envelope of any version. Returns none if `path` is missing or fails its checksum.
std::optional<Envelope> read_envelope(FileSystem& file_system, const Path& path);

// The payload of an identity file, and the owner in other files.
struct Identity {
  std::string cluster_id;
  std::string node_name;
  uint64_t topology_fingerprint = 0;
  // 0 before kOwnerVersion.
  uint64_t incarnation = 0;

  DirectoryIdentity convert_identity() const {
    return {{cluster_id, node_name, topology_fingerprint}, incarnation};
  }

  TIDELINE_FIELDS(cluster_id, node_name, topology_fingerprint, incarnation)
};

std::optional<Identity> decode_identity(std::string_view payload);

// Decides which files belong to the directory.
struct OwnerCheck {
  DirectoryIdentity identity;
  // False if the directory has completed its upgrade to kOwnerVersion.
  bool accepts_unowned_files = false;

  // Returns false if the file at `path`, which names `stored`, counts as damaged. Refuses another node's
  // file.
  bool is_own_file(const std::optional<Identity>& stored, const Path& path) const;

  TIDELINE_FIELDS(identity, accepts_unowned_files)
};

struct OwnedFile {
  std::string payload;
  std::vector<uint64_t> start_ids;
};

// Reads a node record or a manifest. Returns none if it is missing or damaged. Refuses a file of another node
// or with another role than `role`.
std::optional<OwnedFile> read_owned_file(FileSystem& file_system, const Path& path, std::string_view role,
                                         const OwnerCheck& owner);

}  // namespace tideline::legacy
