// The data directories in tests/promises/fixtures, which the released programs left when they were killed.
#pragma once

#include "storage/migration/migration.h"
#include "storage/test_node.h"

namespace tideline {

constexpr std::array<uint32_t, 3> kReleasedVersions = {2, 3, 4};

// The keys are paths.
using FileContents = std::map<Path, std::string>;

FileContents read_files(const Path& directory);
// Returns a line for each replica, which covers its vote state, checkpoint, later epochs and rows.
std::vector<std::string> describe_replicas(const std::vector<StoredReplica>& replicas);

// A temporary copy of one node's directory. Node 0 has the shards 0, 1 and 2.
class ReleasedNode : public TestNode {
 public:
  explicit ReleasedNode(uint32_t format_version, NodeId node = 0);

  // Replaces the directory with a new copy.
  void restore_fixture();
  // Migrates and opens the directory, as a server does.
  absl::Status try_start();
  // Returns describe_replicas after a start. Throws if that fails.
  std::vector<std::string> start_and_describe();
  // Does what `tideline rebuild` does.
  absl::Status declare_loss() const;
  const Path& get_directory() const { return config.location.directory; }
  const Path& get_fixture_directory() const { return fixture_directory_; }

 private:
  Path fixture_directory_;
};

}  // namespace tideline
