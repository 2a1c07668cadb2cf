#include "storage/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"
#include "storage/log/log_recovery.h"
#include "storage/table/manifest.h"

namespace tideline {
namespace {

constexpr std::string_view kReplicaListName = "replicas";
constexpr std::string_view kReplicaListRole = "the list of replicas";
constexpr std::string_view kWaiverName = "waiver";
constexpr std::string_view kMarkerName = "corrupt";
// An empty file that distinguishes a store without a checkpoint from a mount point without its volume.
constexpr std::string_view kPlaceholderName = "present";
// An empty file in a log that a start or `rebuild` has written.
constexpr std::string_view kUsedLogName = "used";
// The snapshot receiver's directory. It removes unknown entries before it stores a table.
constexpr std::string_view kIncomingName = "incoming";
// Present on a newly formatted volume.
constexpr std::string_view kVolumeEntryName = "lost+found";

// Returns an entry below `directory` that is not an empty mount point of the layout, or an empty path.
Path find_content(const Path& directory) {
  for (const std::string& name : list_volume_entries(directory)) {
    // An interrupted `init` or `rebuild` may leave it.
    if (name == "identity.tmp") continue;
    if (name != "data") return name;
    for (const std::string& data_name : list_volume_entries(directory / name)) {
      const bool is_mount_point =
          data_name == "log" || (data_name.starts_with("shard-") && !Path(data_name).has_extension());
      if (!is_mount_point || !list_volume_entries(directory / name / data_name).empty())
        return Path(name) / data_name;
    }
  }
  return {};
}

std::optional<std::string> read_unless_corrupt(absl::FunctionRef<std::optional<std::string>()> read_file) {
  try {
    return read_file();
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
    spdlog::error("{}", error.what());
    return std::nullopt;
  }
}

}  // namespace

std::vector<std::string> list_volume_entries(const Path& directory) {
  if (!path_exists(directory)) return {};
  std::vector<std::string> names = list_directory(directory);
  std::erase(names, kVolumeEntryName);
  return names;
}

DataDirectory::DataDirectory(const StorageLocation& location, FileSystem& file_system, IfMissing if_missing)
    : directory_(std::filesystem::absolute(location.directory)),
      topology_(*location.topology),
      has_started_(location.has_started),
      owner_{{{location.cluster_id, topology_.nodes.at(location.node).name, topology_.compute_fingerprint()},
              generate_unique_id()}},
      file_system_(file_system) {
  for (ShardId shard = 0; shard < location.topology->shards.size(); ++shard) {
    if (location.topology->find_replica_index(shard, location.node) >= 0)
      replica_list_.shards.push_back(shard);
  }
  if (!path_exists(directory_)) {
    if (if_missing == IfMissing::kRefuse) throw_missing(directory_);
    create_directory(file_system_, directory_);
  }
  if (if_missing == IfMissing::kCreate) sync_ancestors(file_system_, directory_);
  lock_file_ = std::make_unique<File>(file_system_, directory_, O_RDONLY | O_DIRECTORY);
  if (!lock_file_->try_lock()) throw_refusal("is in use by another process");
}

void DataDirectory::initialize_contents(std::string_view record) {
  if (const Path content = find_content(directory_); !content.empty())
    throw_refusal(fmt::format("is not empty: it contains {:?}", content.string()));
  complete_layout();
  write_record(record);
  create_log(file_system_, get_log_directory(), owner_, {});
}

void DataDirectory::declare_loss() {
  if (load_owner()) check_loss(find_missing_directory());
  // With this file and no manifest, the next start finds the store damaged, and records what it has lost.
  for (const ShardId shard : find_missing_checkpoints()) {
    create_directory(file_system_, get_store_directory(shard));
    const File marker(file_system_, get_store_directory(shard) / kCheckpointMarkerName, O_WRONLY | O_CREAT);
  }
  complete_layout();
  get_mount_markers().update_markers();
  if (has_log()) return;
  remove_path(get_segment_path(get_log_directory(), 1));
  create_directory(file_system_, get_log_directory());
  mark_log_used();
  // The node may have been the arbiter of the other shards.
  std::vector<ShardId> damaged_shards(topology_.shards.size());
  std::iota(damaged_shards.begin(), damaged_shards.end(), ShardId{0});
  create_log(file_system_, get_log_directory(), owner_, damaged_shards);
}

void DataDirectory::check_loss(const std::optional<Path>& missing_directory) const {
  if (!missing_directory && !get_mount_markers().find_unmounted_directory())
    throw_refusal("lacks no directory; to rebuild all of its data, empty it first");
}

void DataDirectory::check_contents() {
  if (!load_owner()) throw_missing(directory_);
  check_subdirectories();
  for (const ShardId shard : get_shards()) {
    if (const Path path = get_store_directory(shard) / kManifestName;
        has_earlier_version(file_system_, path)) {
      throw_misplaced_file(path,
                           "predates the migration of its data directory, so it is from a backup, or its "
                           "volume was not mounted "
                           "then and the shard's current files are under its mount point");
    }
  }
}

void DataDirectory::check_node_identity(const NodeIdentity& stored) const {
  const NodeIdentity& expected = owner_.identity.node;
  const std::string difference = stored.describe_difference(expected);
  if (difference.empty()) return;
  // A topology of version 0 is derived from the cluster file, because the directory has no intact one.
  const bool lacks_topology = topology_.version == 0 && stored.cluster_id == expected.cluster_id &&
                              stored.node_name == expected.node_name;
  throw_refusal(difference + (lacks_topology
                                  ? " than the cluster file has, and has no intact file `topology`. If "
                                    "nodes were added or removed, copy that file from another node"
                                  : ""));
}

void DataDirectory::check_subdirectories() const {
  if (const std::optional<Path> path = find_missing_directory()) throw_missing(*path);
}

MountMarkers DataDirectory::get_mount_markers() const {
  std::vector<Path> directories = {directory_ / "data", get_log_directory()};
  for (const ShardId shard : get_shards()) directories.push_back(get_store_directory(shard));
  return {file_system_, std::move(directories)};
}

void DataDirectory::check_mounts() const {
  if (const std::optional<Path> path = get_mount_markers().find_unmounted_directory()) {
    throw_refusal(
        fmt::format("had a volume at {}, which is not mounted. If its files were moved into that directory, "
                    "or the volume is lost for good, run `tideline rebuild` for node {}",
                    path->string(), owner_.identity.node.node_name));
  }
}

std::optional<std::string> DataDirectory::recover_record() {
  check_contents();
  check_mounts();
  std::optional<std::string> record;
  for (const Path& directory : get_copy_directories()) {
    if (!record) record = read_record(directory);
  }
  complete_layout();
  get_mount_markers().update_markers();
  if (record) {
    // The previous process may have stopped before this version was durable.
    write_record(*record);
  } else {
    for (const Path& directory : get_copy_directories()) remove_path(directory / kRecordName);
  }
  return record;
}

void DataDirectory::mark_log_used() {
  const File marker(file_system_, get_log_directory() / kUsedLogName, O_WRONLY | O_CREAT);
  sync_directory(file_system_, get_log_directory());
}

void DataDirectory::write_record(std::string_view record) {
  lock_file_->check_path();
  for (const Path& directory : get_copy_directories()) {
    owner_.write_file(file_system_, directory / kRecordName, kRecordRole, record);
  }
  has_record_ = true;
}

void DataDirectory::verify_files() const {
  for (const Path& directory : get_copy_directories()) {
    for (const std::string_view name : {kIdentityName, kRecordName, kReplicaListName})
      read_envelope_file(file_system_, directory / name);
  }
}

void DataDirectory::check_files_exist() const {
  for (const Path& directory : get_copy_directories()) {
    check_path_exists(directory / kIdentityName);
    check_path_exists(directory / kReplicaListName);
    if (has_record_) check_path_exists(directory / kRecordName);
  }
}

void DataDirectory::write_waiver(const SiteWaiver& scope, const std::string& witness_name) {
  Waiver waiver = read_waiver();
  if (!waiver.token.redeem_token(witness_name)) waiver.scope = {};
  for (const SiteId site : scope.sites) {
    if (std::ranges::count(waiver.scope.sites, site) == 0) waiver.scope.sites.push_back(site);
  }
  waiver.scope.are_other_machines_retired |= scope.are_other_machines_retired;
  waiver.token = WaiverToken::create_token(witness_name);
  write_envelope_file(file_system_, directory_ / kWaiverName, encode(waiver));
}

Waiver DataDirectory::read_waiver() const {
  const std::optional<std::string> bytes = read_intact_file(directory_ / kWaiverName);
  Waiver waiver;
  return bytes && decode(*bytes, waiver) ? waiver : Waiver();
}

Waiver DataDirectory::take_waiver() {
  const Path path = directory_ / kWaiverName;
  if (!path_exists(path)) return {};
  Waiver waiver = read_waiver();
  remove_path(path);
  sync_directory(file_system_, directory_);
  return waiver;
}

void DataDirectory::report_damage(const StorageError& error) {
  // Files also seem to be missing if their directory was moved or unmounted, and may then return intact.
  lock_file_->check_path();
  if (!read_identity()) throw_missing(directory_);
  check_subdirectories();
  check_mounts();
  // The path is relative, because the directory may be moved before the next start.
  write_envelope_file(
      file_system_, directory_ / kMarkerName,
      encode(error.get_corrupt_path().lexically_relative(directory_).string(), std::string(error.what())));
}

ReportedDamage DataDirectory::read_reported_damage() const {
  std::string relative_path;
  std::string cause;
  if (!decode(read_intact_file(directory_ / kMarkerName).value_or(""), relative_path, cause)) return {};
  spdlog::error("the previous process stopped with: {}", cause);
  const Path path = directory_ / relative_path;
  ReportedDamage damage;
  for (const ShardId shard : get_shards()) {
    if (path.parent_path() == get_store_directory(shard)) damage.shard = shard;
  }
  for (const uint64_t number : list_segments(get_log_directory())) {
    if (path == get_segment_path(get_log_directory(), number)) damage.segment_number = number;
  }
  return damage;
}

void DataDirectory::clear_reported_damage() {
  remove_path(directory_ / kMarkerName);
  sync_directory(file_system_, directory_);
}

void DataDirectory::expect_checkpoint(ShardId shard) {
  const File marker(file_system_, get_expectation_path(shard), O_WRONLY | O_CREAT);
}

Path DataDirectory::get_expectation_path(ShardId shard) const {
  return get_store_directory(shard).replace_extension(kCheckpointMarkerName);
}

std::vector<ShardId> DataDirectory::find_missing_checkpoints() const {
  std::vector<ShardId> shards;
  for (const ShardId shard : get_shards()) {
    const Path directory = get_store_directory(shard);
    if (path_exists(directory / kManifestName) || path_exists(directory / kCheckpointMarkerName)) continue;
    if (expects_checkpoint(shard)) shards.push_back(shard);
  }
  return shards;
}

void DataDirectory::discard_store(ShardId shard) {
  remove_path(get_expectation_path(shard));
  sync_directory(file_system_, directory_ / "data");
  const Path directory = get_store_directory(shard);
  const Path destination = get_discarded_store_directory(shard);
  create_directory(file_system_, destination);
  // Without this file, the directory might be empty after the rebuild's transfer is abandoned.
  const File placeholder(file_system_, directory / kPlaceholderName, O_WRONLY | O_CREAT);
  // The manifest goes last: until then, a restart finds the store damaged and continues here.
  std::vector<std::string> names = list_volume_entries(directory);
  std::stable_partition(names.begin(), names.end(),
                        [](const std::string& name) { return name != kManifestName; });
  for (const std::string& name : names) {
    if (name != kPlaceholderName && name != kIncomingName) rename_path(directory / name, destination / name);
  }
  sync_directory(file_system_, destination);
  sync_directory(file_system_, directory);
}

void DataDirectory::remove_discarded_store(ShardId shard) {
  remove_path(get_discarded_store_directory(shard));
}

bool DataDirectory::has_discarded_store(ShardId shard) const {
  return path_exists(get_discarded_store_directory(shard));
}

Path DataDirectory::get_store_directory(ShardId shard) const {
  return directory_ / "data" / fmt::format("shard-{}", shard);
}

Path DataDirectory::get_discarded_store_directory(ShardId shard) const {
  return get_store_directory(shard) / kIncomingName / "damaged";
}

std::optional<std::string> DataDirectory::read_intact_file(const Path& path) const {
  return read_unless_corrupt([&] { return read_envelope_file(file_system_, path); });
}

std::optional<std::string> DataDirectory::read_record(const Path& directory) const {
  return read_unless_corrupt(
      [&] { return owner_.read_file(file_system_, directory / kRecordName, kRecordRole); });
}

bool DataDirectory::load_owner() {
  const std::optional<DirectoryIdentity> stored = read_identity();
  if (!stored) return false;
  owner_.identity = *stored;
  load_replica_list();
  return true;
}

void DataDirectory::load_replica_list() {
  for (const Path& directory : get_copy_directories()) {
    const std::optional<std::string> bytes = read_unless_corrupt(
        [&] { return owner_.read_file(file_system_, directory / kReplicaListName, kReplicaListRole); });
    if (ReplicaList list; bytes && decode(*bytes, list)) {
      replica_list_ = std::move(list);
      return;
    }
  }
  // Without a list, no store is given up. The shard's leader releases one that is not needed.
  for (ShardId shard = 0; shard < topology_.shards.size(); ++shard) {
    if (path_exists(get_store_directory(shard) / kManifestName))
      replica_list_.set_state(shard, ReplicaList::State::kPresent);
  }
}

ReplicaList DataDirectory::get_replica_list() const {
  const std::lock_guard lock(replica_list_mutex_);
  return replica_list_;
}

void DataDirectory::commit_replica_list(ReplicaList list) {
  lock_file_->check_path();
  owner_.write_file(file_system_, get_copy_directories()[0] / kReplicaListName, kReplicaListRole,
                    encode(list));
  const std::lock_guard lock(replica_list_mutex_);
  replica_list_ = std::move(list);
}

void DataDirectory::copy_replica_list() {
  owner_.write_file(file_system_, get_copy_directories()[1] / kReplicaListName, kReplicaListRole,
                    encode(get_replica_list()));
}

void DataDirectory::set_replica_state(ShardId shard, ReplicaList::State state) {
  ReplicaList list = get_replica_list();
  list.set_state(shard, state);
  commit_replica_list(std::move(list));
  // A crash before the second copy of an addition, together with damage to the first, loses the replica as
  // damage to its store would. So a new replica need not wait for it.
  if (state != ReplicaList::State::kPresent) copy_replica_list();
}

void DataDirectory::prepare_store(ShardId shard) {
  if (!prepared_shards_.insert(shard).second) return;
  set_replica_state(shard, ReplicaList::State::kObsolete);
  empty_store_directory(shard);
  create_store_directories({shard});
  MountMarkers(file_system_, {get_store_directory(shard)}).update_markers();
}

bool DataDirectory::add_store(ShardId shard, absl::FunctionRef<bool()> fill_directory) {
  prepare_store(shard);
  prepared_shards_.erase(shard);
  if (!fill_directory()) return false;
  set_replica_state(shard, ReplicaList::State::kPresent);
  return true;
}

void DataDirectory::remove_store(ShardId shard) { set_replica_state(shard, ReplicaList::State::kObsolete); }

bool DataDirectory::remove_obsolete_file() {
  const std::vector<ShardId> shards = get_replica_list().obsolete_shards;
  if (shards.empty()) return false;
  const ShardId shard = shards.front();
  prepared_shards_.erase(shard);
  const Path directory = get_store_directory(shard);
  for (const std::string& name : list_volume_entries(directory)) {
    if (!name.ends_with(".sst")) continue;
    remove_file_gradually(directory / name);
    return true;
  }
  empty_store_directory(shard);
  // An operator's mount point or link stays, for a later replica.
  if (!file_system_.is_mount_point(directory) && !std::filesystem::is_symlink(directory))
    remove_path(directory);
  sync_directory(file_system_, directory.parent_path());
  set_replica_state(shard, ReplicaList::State::kAbsent);
  return true;
}

void DataDirectory::remove_obsolete_tables() {
  // The previous process may have stopped before the list was durable.
  sync_directory(file_system_, directory_ / "data");
  for (const ShardId shard : get_replica_list().obsolete_shards) empty_store_directory(shard);
}

void DataDirectory::empty_store_directory(ShardId shard) {
  const Path directory = get_store_directory(shard);
  const std::vector<std::string> names = list_volume_entries(directory);
  for (const std::string& name : names) remove_path(directory / name);
  if (!names.empty()) sync_directory(file_system_, directory);
  remove_path(get_expectation_path(shard));
}

void DataDirectory::write_identity(const Path& directory) {
  write_envelope_file(file_system_, directory / kIdentityName, encode(owner_.identity));
}

std::optional<DirectoryIdentity> DataDirectory::read_identity() const {
  std::optional<DirectoryIdentity> identity;
  for (const Path& directory : get_copy_directories()) {
    DirectoryIdentity stored;
    if (!decode(read_intact_file(directory / kIdentityName).value_or(""), stored)) continue;
    check_node_identity(stored.node);
    // The copy in data/ counts, because the other files are beside it.
    if (!identity) identity = std::move(stored);
  }
  if (identity) return identity;
  if (const Path content = find_content(directory_); !content.empty())
    throw_refusal(fmt::format("has no intact identity file, but contains {:?}", content.string()));
  return std::nullopt;
}

bool DataDirectory::has_log() const {
  if (!path_exists(get_log_directory())) return false;
  const std::vector<uint64_t> numbers = list_segments(get_log_directory());
  if (numbers.empty()) return false;
  // Each start adds a segment. Only the first one may be what `init` has left under a mount point.
  if (numbers.back() > 1 || !has_started_ || path_exists(get_log_directory() / kUsedLogName)) return true;
  return std::ranges::none_of(get_copy_directories(), [&](const Path& directory) {
    const std::optional<std::string> record = read_record(directory);
    return record && has_started_(*record);
  });
}

std::optional<Path> DataDirectory::find_missing_directory() const {
  const Path data_directory = directory_ / "data";
  if (list_volume_entries(data_directory).empty()) return data_directory;
  if (!has_log()) return get_log_directory();
  if (const std::vector<ShardId> shards = find_missing_checkpoints(); !shards.empty())
    return get_store_directory(shards.front());
  for (const ShardId shard : get_shards()) {
    if (list_volume_entries(get_store_directory(shard)).empty()) return get_store_directory(shard);
  }
  return std::nullopt;
}

void DataDirectory::complete_layout() {
  write_identity(directory_);
  create_store_directories(get_shards());
  write_identity(directory_ / "data");
  commit_replica_list(get_replica_list());
  copy_replica_list();
}

void DataDirectory::create_store_directories(const std::vector<ShardId>& shards) {
  std::vector<Path> new_directories;
  for (const ShardId shard : shards) {
    const Path directory = get_store_directory(shard);
    if (!path_exists(directory / kPlaceholderName)) new_directories.push_back(directory);
  }
  // Syncing after all creations takes one commit of the file system's journal instead of one for each shard.
  create_directory(file_system_, directory_ / "data");
  for (const Path& directory : new_directories) {
    create_unsynced_directory(directory);
    const File placeholder(file_system_, directory / kPlaceholderName, O_WRONLY | O_CREAT);
  }
  // An existing placeholder may be that of a process that stopped before this sync.
  for (const ShardId shard : shards) sync_directory(file_system_, get_store_directory(shard));
  sync_directory(file_system_, directory_ / "data");
}

void DataDirectory::throw_missing(const Path& path) const {
  throw StorageError(
      absl::StatusCode::kFailedPrecondition,
      fmt::format("{} is missing or has no data. Check that its volume is mounted and that data_directory is "
                  "right. If the data is lost for good, run `tideline rebuild` for node {}; if the whole "
                  "cluster is new, run `tideline init`",
                  path.string(), owner_.identity.node.node_name));
}

void DataDirectory::throw_refusal(std::string_view reason) const {
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("the data directory {} {}", directory_.string(), reason));
}

}  // namespace tideline
