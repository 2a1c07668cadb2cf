#include "archive/backup/spool.h"

#include <fcntl.h>

#include "archive/archive_error.h"
#include "base/clock.h"
#include "config/units.h"

namespace tideline::archive {
namespace {

// The spool deletes its objects, so it must never take those of an archive in the same directory for its own.
constexpr char kSubdirectoryName[] = "tideline-spool";

}  // namespace

Spool::Spool(const Path& directory, uint64_t max_bytes, const Archive& archive, const Topology& topology)
    : max_bytes_(max_bytes),
      objects_({std::filesystem::absolute(directory / kSubdirectoryName), archive.get_location().key},
               archive.get_cluster_id(), topology),
      lock_file_(file_system_, directory / kSubdirectoryName, O_RDONLY | O_DIRECTORY),
      queues_(kMaxShardCount) {
  if (!lock_file_.try_lock())
    throw_error("the spool directory {} is in use by another archiver", directory.string());
  remove_path(directory / kSubdirectoryName / kTemporaryPrefix);
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    for (const LogName& name : objects_.list_logs(shard)) add_entry(name);
  }
}

void Spool::add_entry(const LogName& name) {
  const uint64_t size = objects_.get_store().find_object(name.format_name()).value_or(ObjectInfo()).size;
  byte_count_ += size;
  const std::lock_guard lock(mutex_);
  queues_[name.shard].push_back({name, size, read_monotonic_clock()});
}

void Spool::push_log(const LogObject& log) {
  if (byte_count_ >= max_bytes_)
    throw_error("the spool has reached its limit of {}", format_byte_count(max_bytes_));
  objects_.write_log(log);
  add_entry(log.name);
}

std::optional<Spool::Entry> Spool::find_oldest_log(ShardId shard) const {
  const std::lock_guard lock(mutex_);
  return queues_[shard].empty() ? std::nullopt : std::optional(queues_[shard].front());
}

void Spool::remove_oldest_log(ShardId shard) {
  const std::lock_guard lock(mutex_);
  const Entry& entry = queues_[shard].front();
  objects_.get_store().remove_object(entry.name.format_name());
  byte_count_ -= entry.size;
  queues_[shard].pop_front();
}

}  // namespace tideline::archive
