#include "storage/archiver_positions.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "storage/io/file_system.h"

namespace tideline {
namespace {

// Each line has a shard and an archive id.
constexpr char kFileName[] = "archived-shards";
constexpr size_t kMaxLineBytes = 32;
constexpr size_t kMaxFileBytes = kMaxLineBytes * kMaxShardCount * ArchiverPositions::kMaxArchiveCount;

}  // namespace

void ArchiverPositions::record_index(const Key& key, EpochIndex last_index) {
  const std::lock_guard lock(mutex_);
  const auto first = indexes_.lower_bound({key.shard, 0});
  const auto last = indexes_.upper_bound({key.shard, UINT64_MAX});
  if (!indexes_.contains(key) && static_cast<size_t>(std::distance(first, last)) >= kMaxArchiveCount)
    indexes_.erase(std::ranges::min_element(first, last, {}, &Indexes::value_type::second));
  indexes_[key] = std::max(indexes_[key], last_index);
}

void ArchiverPositions::add_child(ShardId parent, ShardId child) {
  for (const auto& [key, index] : list_indexes()) {
    if (key.shard == parent) record_index({child, key.archive_id}, 0);
  }
}

void ArchiverPositions::remove_index(const Key& key) {
  const std::lock_guard lock(mutex_);
  indexes_.erase(key);
}

ArchiverPositions::Indexes ArchiverPositions::list_indexes() const {
  const std::lock_guard lock(mutex_);
  return indexes_;
}

void ArchiverPositions::sync_file(const Path& directory, ClusterVersion active_version) {
  const Path path = directory / kFileName;
  FileSystem file_system;
  try {
    if (!saved_text_) {
      saved_text_ = "";
      if (path_exists(path)) saved_text_ = File(file_system, path, O_RDONLY).read_string(kMaxFileBytes, 0);
      std::istringstream lines(*saved_text_);
      for (uint64_t shard = 0, archive_id = 0; lines >> shard >> archive_id && shard < kMaxShardCount;)
        record_index({static_cast<ShardId>(shard), archive_id}, 0);
    }
    if (active_version < kVersion6) return;
    std::string text;
    for (const auto& [key, index] : list_indexes())
      text += fmt::format("{} {}\n", int{key.shard}, key.archive_id);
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
