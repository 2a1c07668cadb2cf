#include "archive/restore/restored_directory.h"

#include <fcntl.h>

#include "archive/archive_error.h"
#include "base/throw_on_error.h"
#include "server/provisioning.h"
#include "server/runtime/node_runtime.h"
#include "storage/data_directory.h"

namespace tideline::archive {
namespace {

namespace fs = std::filesystem;

// Appends `directory` and those below it to `directories`. Throws at the first entry of another kind.
void collect_empty_directories(const Path& directory, std::vector<Path>& directories) {
  directories.push_back(directory);
  for (const std::string& name : list_volume_entries(directory)) {
    if (!fs::is_directory(directory / name)) {
      throw_error("{} is not empty: it contains {}. A restore never overwrites data",
                  directories.front().string(),
                  (directory / name).lexically_relative(directories.front()).string());
    }
    collect_empty_directories(directory / name, directories);
  }
}

}  // namespace

void copy_file_durably(const Path& source, const Path& destination) {
  fs::copy_file(source, destination);
  FileSystem file_system;
  File(file_system, destination, O_WRONLY).sync_data();
}

RestoredDirectory::RestoredDirectory(const Path& directory) : directory_(fs::absolute(directory)) {
  create_directory(file_system_, directory_);
  if (!lock_file_.emplace(file_system_, directory_, O_RDONLY | O_DIRECTORY).try_lock())
    throw_error("{} is in use by another process. A restore never overwrites data", directory_.string());
  collect_empty_directories(directory_, existing_directories_);
}

RestoredDirectory::RestoredDirectory(const ClusterConfig& config, NodeId node)
    : RestoredDirectory(config.nodes[node].data_directory) {
  ClusterConfig template_config = config;
  template_config.nodes[node].data_directory = get_template_directory();
  throw_on_error(initialize_data_directory(template_config, node));

  const Topology topology = config.make_topology();
  DataDirectory layout(make_storage_location(template_config, topology, node), file_system_,
                       DataDirectory::IfMissing::kRefuse);
  layout.check_contents();
  owner_ = layout.get_owner();
  log_directory_ = layout.get_log_directory();
  for (const ShardId shard : layout.get_shards())
    store_directories_[shard] =
        directory_ / layout.get_store_directory(shard).lexically_relative(get_template_directory());
}

RestoredDirectory::~RestoredDirectory() {
  if (keeps_files_) return;
  try {
    for (const Path& directory : existing_directories_) {
      for (const std::string& name : list_volume_entries(directory)) {
        if (std::ranges::count(existing_directories_, directory / name) == 0) remove_path(directory / name);
      }
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "cannot remove the incomplete restore in {}: {}\n", directory_.string(), error.what());
  }
}

void RestoredDirectory::complete_directory() {
  std::vector<Path> files;
  for (const auto& entry : fs::recursive_directory_iterator(get_template_directory())) {
    if (!entry.is_directory()) files.push_back(entry.path());
  }
  // A node repairs the lack of some other files, but never starts without its log.
  std::stable_partition(files.begin(), files.end(),
                        [&](const Path& file) { return file.parent_path() != log_directory_; });
  for (const Path& file : files) {
    // The destination may be on another volume.
    const Path destination = directory_ / file.lexically_relative(get_template_directory());
    const Path temporary_path = Path(destination).concat(".tmp");
    create_directory(file_system_, destination.parent_path());
    copy_file_durably(file, temporary_path);
    rename_durably(file_system_, temporary_path, destination);
  }
  remove_path(get_work_directory());
}

}  // namespace tideline::archive
