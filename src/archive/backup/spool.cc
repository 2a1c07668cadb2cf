#include "archive/backup/spool.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "archive/archive_error.h"
#include "base/clock.h"
#include "config/units.h"

namespace tideline::archive {
namespace {

// The spool deletes its objects, so it must never take those of an archive in the same directory for its own.
constexpr char kSubdirectoryName[] = "tideline-spool";
// Its payload is the URL of the archive, or empty until that has been found.
constexpr char kDestinationName[] = "destination";
// Its payload is the cluster's incarnation. Release 0.3.0 wrote none.
constexpr char kIncarnationName[] = "incarnation";
// Followed by a shard. The payload is an epoch's index, and the checkpoint metadata after it.
constexpr char kPositionPrefix[] = "position/";

std::string format_position_name(ShardId shard) {
  return fmt::format("{}{:04}", kPositionPrefix, int{shard});
}

}  // namespace

Spool::Spool(const Path& directory, uint64_t max_bytes, const ArchiveLocation& archive,
             const std::string& cluster_id, const Topology& topology)
    : max_bytes_(max_bytes),
      directory_(directory),
      archive_url_(make_absolute_url(archive.url)),
      queues_(kMaxShardCount) {
  const Path path = std::filesystem::absolute(directory / kSubdirectoryName);
  create_directory(file_system_, path);
  if (!lock_file_.emplace(file_system_, path, O_RDONLY | O_DIRECTORY).try_lock())
    throw_error("the spool directory {} is in use by another archiver", directory.string());
  remove_path(path / kTemporaryPrefix);
  // The topology may be that of the cluster file, which lacks the children of splits.
  const std::vector<ObjectInfo> logs = open_directory_store(path)->list_objects(kLogPrefix);
  // Release 0.3.0 wrote no destination, and created its spool only after it had found the archive.
  const bool lacks_destination = path_exists(path / kClusterName) && !path_exists(path / kDestinationName);
  // Even an invalid destination keeps an interrupted creation or reset from passing for such a spool.
  const auto clear_destination = [&] { open_directory_store(path)->write_object(kDestinationName, ""); };
  if (!lacks_destination && !path_exists(path / kDestinationName)) clear_destination();
  const auto open_objects = [&] {
    // The routes of a cluster file may differ from the stored ones, so only the archive compares them.
    std::optional<ShardMap> new_map;
    if (!path_exists(path / kClusterName)) new_map = ShardMap::from_topology(topology);
    absl::Cleanup reset_objects = [this] { objects_.reset(); };
    objects_.emplace(
        ArchiveLocation{path, archive.key}, cluster_id, [new_map] { return new_map; },
        Archive::IfMissing::kCreate);
    objects_->open_archive();
    std::move(reset_objects).Cancel();
  };
  const auto refuse_if_used = [&](const std::runtime_error& error) {
    if (logs.empty()) return;
    throw_error(
        "the spool directory {} has {} log objects for an archive of another cluster or key ({}). Run the "
        "archiver "
        "with its earlier flags until it has uploaded them, or empty that directory",
        directory.string(), logs.size(), error.what());
  };
  try {
    open_objects();
  } catch (const ForeignArchiveError& error) {
    refuse_if_used(error);
  } catch (const DamagedObjectError& error) {
    refuse_if_used(error);
  }
  if (objects_ && lacks_destination) objects_->write_payload(kDestinationName, archive_url_);
  has_found_archive_ = objects_ && objects_->find_payload(kDestinationName) == archive_url_;
  if (!has_found_archive_ && logs.empty()) {
    clear_destination();
    // An interrupted reset must not leave other objects without the one that identifies them.
    for (const std::string& name : list_directory(path)) {
      if (name != kClusterName && name != kDestinationName) remove_path(path / name);
    }
    sync_directory(file_system_, path);
    remove_path(path / kClusterName);
    open_objects();
    objects_->write_payload(kDestinationName, "");
  }
  if (const std::optional<std::string> payload = objects_->find_payload(kIncarnationName);
      (!payload || !decode(*payload, incarnation_)) &&
      !objects_->find_payload(kDestinationName).value_or("").empty())
    incarnation_ = kLegacyIncarnation;
  for (const ObjectInfo& object : logs) {
    const std::optional<LogName> name = LogName::parse_name(object.name);
    if (name && name->shard < kMaxShardCount) add_entry(*name);
  }
}

void Spool::record_incarnation(ClusterIncarnation incarnation) {
  const std::lock_guard lock(destination_mutex_);
  if (incarnation_ == kUnknownIncarnation) {
    if (incarnation == kUnknownIncarnation)
      throw_error<UnavailableError>("no node has told the archiver the cluster's incarnation yet");
    objects_->write_payload(kIncarnationName, encode(incarnation));
    incarnation_ = incarnation;
  }
  if (incarnation != kUnknownIncarnation && incarnation != incarnation_)
    throw_error<ForeignArchiveError>(
        "the spool directory {} belongs to an earlier cluster with the same id; empty it",
        directory_.string());
}

void Spool::record_found_archive(ClusterIncarnation incarnation) {
  record_incarnation(incarnation);
  const std::lock_guard lock(destination_mutex_);
  if (!has_found_archive_) objects_->write_payload(kDestinationName, archive_url_);
  has_found_archive_ = true;
}

void Spool::write_position(ShardId shard, const LogCursor& cursor) {
  objects_->write_payload(format_position_name(shard),
                          encode(cursor.get_last_epoch().index, cursor.encode_metadata()));
}

std::optional<LogCursor> Spool::read_position(ShardId shard) const {
  const std::optional<std::string> payload = objects_->find_payload(format_position_name(shard));
  EpochIndex index = 0;
  std::string metadata;
  if (!payload || !decode(*payload, index, metadata)) return std::nullopt;
  return LogCursor(index, metadata);
}

void Spool::remove_position(ShardId shard) {
  objects_->get_store().remove_object(format_position_name(shard));
}

void Spool::add_entry(const LogName& name) {
  const uint64_t size = objects_->get_store().find_object(name.format_name()).value_or(ObjectInfo()).size;
  byte_count_ += size;
  const std::lock_guard lock(mutex_);
  queues_[name.shard].push_back({name, size, read_monotonic_clock()});
}

void Spool::push_log(const LogObject& log) {
  if (byte_count_ >= max_bytes_)
    throw_error("the spool has reached its limit of {}", format_byte_count(max_bytes_));
  objects_->write_log(log);
  add_entry(log.name);
}

std::optional<Spool::Entry> Spool::find_oldest_log(ShardId shard) const {
  const std::lock_guard lock(mutex_);
  return queues_[shard].empty() ? std::nullopt : std::optional(queues_[shard].front());
}

void Spool::remove_oldest_log(ShardId shard) {
  const std::lock_guard lock(mutex_);
  const Entry& entry = queues_[shard].front();
  objects_->get_store().remove_object(entry.name.format_name());
  byte_count_ -= entry.size;
  queues_[shard].pop_front();
}

}  // namespace tideline::archive
