// The data directory of one node while a restore fills it.
#pragma once

#include "config/cluster_config.h"
#include "storage/io/file_owner.h"

namespace tideline::archive {

// The files of `init` wait in a subdirectory until all stores are complete, so no node starts from an
// interrupted restore.
class RestoredDirectory {
 public:
  // Locks the directory. Fails, and changes nothing, if it has a file.
  RestoredDirectory(const ClusterConfig& config, NodeId node);
  // Removes all that was written, unless keep_files was called.
  ~RestoredDirectory();

  const FileOwner& get_owner() const { return owner_; }
  Path get_store_directory(ShardId shard) const { return store_directories_.at(shard); }
  // For temporary files.
  Path get_scratch_directory() const { return get_work_directory() / "scratch"; }

  // Adds the files without which the node refuses to start.
  void complete_directory();
  void keep_files() { keeps_files_ = true; }

 private:
  // Claims the directory. Once it has returned, a failure of the other constructor runs the destructor.
  explicit RestoredDirectory(const Path& directory);

  Path get_work_directory() const { return directory_ / "restoring"; }
  Path get_template_directory() const { return get_work_directory() / "template"; }

  const Path directory_;
  FileSystem file_system_;
  std::optional<File> lock_file_;
  // The subdirectories that existed before, such as mount points.
  std::vector<Path> existing_directories_;
  FileOwner owner_;
  std::map<ShardId, Path> store_directories_;
  // Within the template directory.
  Path log_directory_;
  bool keeps_files_ = false;
};

// Copies a file and syncs the copy, but not its directory.
void copy_file_durably(const Path& source, const Path& destination);

}  // namespace tideline::archive
