#include "storage/archiver_positions.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "storage/io/file_system.h"

namespace tideline {
namespace {

// It has one shard per line. Earlier releases ignore it.
constexpr char kFileName[] = "archived-shards";
// More than the lines of kMaxShardCount shards.
constexpr size_t kMaxFileBytes = size_t{64} << 10;

}  // namespace

void ArchiverPositions::record_index(ShardId shard, EpochIndex last_index) {
  const std::lock_guard lock(mutex_);
  indexes_[shard] = std::max(indexes_[shard], last_index);
}

void ArchiverPositions::add_child(ShardId parent, ShardId child) {
  const std::lock_guard lock(mutex_);
  if (indexes_.contains(parent)) indexes_.try_emplace(child, 0);
}

void ArchiverPositions::remove_shard(ShardId shard) {
  const std::lock_guard lock(mutex_);
  indexes_.erase(shard);
}

ArchiverPositions::Indexes ArchiverPositions::list_indexes() const {
  const std::lock_guard lock(mutex_);
  return indexes_;
}

void ArchiverPositions::sync_file(const Path& directory) {
  const Path path = directory / kFileName;
  FileSystem file_system;
  try {
    if (!saved_text_) {
      saved_text_ = "";
      if (path_exists(path)) saved_text_ = File(file_system, path, O_RDONLY).read_string(kMaxFileBytes, 0);
      std::istringstream lines(*saved_text_);
      for (size_t shard = 0; lines >> shard && shard < kMaxShardCount;)
        record_index(static_cast<ShardId>(shard), 0);
    }
    std::string text;
    for (const auto& [shard, index] : list_indexes()) text += fmt::format("{}\n", int{shard});
    if (text == saved_text_) return;
    const Path temporary_path = Path(path).concat(".tmp");
    File file(file_system, temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
    file.write_bytes(text, 0);
    file.sync_data();
    rename_durably(file_system, temporary_path, path);
    saved_text_ = std::move(text);
  } catch (const std::runtime_error& error) {
    // The node's own data does not depend on the file, and the next call tries again.
    spdlog::warn("{}", error.what());
  }
}

}  // namespace tideline
