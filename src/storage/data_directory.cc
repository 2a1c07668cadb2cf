#include "storage/data_directory.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"
#include "storage/log/log_recovery.h"

namespace tideline {
namespace {

constexpr std::string_view kIdentityName = "identity";
constexpr std::string_view kRecordName = "record";
constexpr std::string_view kMarkerName = "corrupt";
constexpr std::string_view kDataName = "data";
// Present on a newly formatted volume.
constexpr std::string_view kVolumeEntryName = "lost+found";

bool is_known_entry(const Path& name) {
  constexpr std::array<std::string_view, 6> kStems = {kIdentityName, kRecordName,      kMarkerName,
                                                      kDataName,     kVolumeEntryName, "damaged"};
  return std::ranges::count(kStems, (name.extension() == ".tmp" ? name.stem() : name).string()) > 0;
}

}  // namespace

DataDirectory::DataDirectory(const StorageLocation& location, FileSystem& file_system)
    : directory_(std::filesystem::absolute(location.directory)),
      identity_{location.cluster_id, location.topology->nodes.at(location.node).name,
                location.topology->compute_fingerprint()},
      file_system_(file_system) {
  if (!path_exists(directory_)) create_directory(file_system_, directory_);
  lock_file_ = std::make_unique<File>(file_system_, directory_, O_RDONLY | O_DIRECTORY);
  if (!lock_file_->try_lock()) throw_refusal("is in use by another process");
}

void DataDirectory::initialize_contents(std::string_view record) {
  for (const std::string& name : list_directory(directory_)) {
    if (name != kVolumeEntryName) throw_refusal(fmt::format("is not empty: it contains {:?}", name));
  }
  create_empty_data();
  write_record(record);
}

std::optional<std::string> DataDirectory::recover_record() {
  if (!path_exists(directory_ / kIdentityName)) {
    for (const std::string& name : list_directory(directory_)) {
      if (!is_known_entry(name)) throw_refusal(fmt::format("has no identity file, but contains {:?}", name));
    }
    if (path_exists(directory_ / kDataName) && !path_exists(directory_ / kDataName / "log")) {
      throw_refusal("has no identity file, but contains \"data\"");
    }
    if (path_exists(directory_ / kRecordName) || path_exists(directory_ / kDataName)) {
      throw_corruption("{} is missing", (directory_ / kIdentityName).string());
    }
    create_empty_data();
  }
  check_identity();
  if (const auto cause = read_envelope_file(file_system_, directory_ / kMarkerName)) {
    throw StorageError(absl::StatusCode::kDataLoss, *cause);
  }
  std::optional<std::string> record = read_envelope_file(file_system_, directory_ / kRecordName);
  // With the current format version in it, an older program refuses the directory instead of discarding it.
  write_envelope_file(file_system_, directory_ / kIdentityName, encode(identity_));
  // The previous process may have stopped before this version was durable.
  if (record) write_record(*record);
  return record;
}

void DataDirectory::write_record(std::string_view record) {
  write_envelope_file(file_system_, directory_ / kRecordName, record);
}

void DataDirectory::verify_files() const {
  for (const std::string_view name : {kIdentityName, kRecordName})
    read_envelope_file(file_system_, directory_ / name);
}

void DataDirectory::mark_corrupt(std::string_view cause) {
  write_envelope_file(file_system_, directory_ / kMarkerName, cause);
}

void DataDirectory::discard_data() {
  remove_path(directory_ / kRecordName);
  sync_directory(file_system_, directory_);
  if (path_exists(directory_ / kDataName)) {
    remove_path(get_damaged_directory());
    rename_durably(file_system_, directory_ / kDataName, get_damaged_directory());
  }
  remove_path(directory_ / kMarkerName);
  create_empty_data();
}

Path DataDirectory::get_store_directory(ShardId shard) const {
  return directory_ / kDataName / fmt::format("shard-{}", shard);
}

void DataDirectory::check_identity() const {
  const Path path = directory_ / kIdentityName;
  Identity stored;
  if (!decode(read_envelope_file(file_system_, path).value_or(""), stored)) {
    throw_corruption("{} is malformed", path.string());
  }
  if (stored.cluster_id != identity_.cluster_id) {
    throw_refusal(fmt::format("belongs to cluster {:?}, not {:?}", stored.cluster_id, identity_.cluster_id));
  }
  if (stored.node_name != identity_.node_name) {
    throw_refusal(fmt::format("belongs to node {:?}, not {:?}", stored.node_name, identity_.node_name));
  }
  if (stored.topology_fingerprint != identity_.topology_fingerprint) {
    throw_refusal("was created with different nodes, shards, placement or routes");
  }
}

void DataDirectory::create_empty_data() {
  write_envelope_file(file_system_, directory_ / kIdentityName, encode(identity_));
  create_log(file_system_, get_log_directory());
}

void DataDirectory::throw_refusal(std::string_view reason) const {
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("the data directory {} {}", directory_.string(), reason));
}

}  // namespace tideline
