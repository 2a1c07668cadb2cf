#include "archive/format/archive.h"

#include "archive/archive_error.h"
#include "storage/io/checksum.h"

namespace tideline::archive {
namespace {

void check_payload(bool is_valid, const std::string& name) {
  if (!is_valid)
    throw_error<DamagedObjectError>("the archive's object {:?} is damaged: its content is malformed", name);
}

template <typename Name>
std::vector<Name> parse_names(const std::vector<ObjectInfo>& objects) {
  std::vector<Name> names;
  for (const ObjectInfo& object : objects) {
    std::optional<Name> name = Name::parse_name(object.name);
    if (!name) continue;
    if constexpr (!std::is_same_v<Name, SplitName>) {
      name->modification_time = object.modification_time;
      name->is_unreadable = object.is_offline;
    }
    if constexpr (std::is_same_v<Name, LogName>) name->size = object.size;
    names.push_back(*name);
  }
  return names;
}

}  // namespace

Archive::Archive(const ArchiveLocation& location)
    : location_(location), store_(open_object_store(location.url, location.store_options)) {
  std::optional<ClusterObject> cluster = read_cluster();
  if (!cluster) throw_error("{} holds no archive", location.url);
  cluster_id_ = std::move(cluster->cluster_id);
  shard_map_ = std::move(cluster->shard_map);
  store_->require_object(kClusterName);
  is_open_ = is_verified_ = true;
}

Archive::Archive(const ArchiveLocation& location, const std::string& cluster_id,
                 ShardMapSource find_shard_map, IfMissing if_missing)
    : location_(location),
      store_(open_object_store(location.url, location.store_options)),
      cluster_id_(cluster_id),
      find_shard_map_(std::move(find_shard_map)),
      if_missing_(if_missing) {}

Archive::Archive(const ArchiveLocation& location, const std::string& cluster_id, const Topology& topology)
    : Archive(
          location, cluster_id, [map = ShardMap::from_topology(topology)] { return map; },
          IfMissing::kCreate) {
  open_archive();
}

void Archive::open_archive() const {
  if (is_verified_) return;
  if (!is_open_) {
    ClusterObject cluster = read_or_create_cluster();
    std::call_once(open_flag_, [&] {
      shard_map_ = std::move(cluster.shard_map);
      store_->require_object(kClusterName);
      is_open_ = true;
    });
  }
  const std::optional<ShardMap> shard_map = find_shard_map_();
  if (shard_map && !shard_map->has_same_shards(shard_map_))
    throw_error<ForeignArchiveError>("{} belongs to a cluster with the same id, but other shards or prefixes",
                                     location_.url);
  if (shard_map && shard_map->incarnation != kUnknownIncarnation &&
      shard_map->incarnation != shard_map_.incarnation)
    throw_error<ForeignArchiveError>(
        "{} belongs to another cluster with the same id, so this one needs a new archive", location_.url);
  if (shard_map) is_verified_ = true;
}

void Archive::check_identity() const {
  ObjectStore& store = get_store();
  std::optional<std::string> bytes;
  try {
    bytes = store.read_object(kClusterName);
  } catch (const DamagedObjectError&) {
    // It is offline, so it has not been written recently.
    return;
  }
  if (!bytes)
    throw_error<StoreOutageError>("{} no longer has {:?}; the archive may have been deleted", location_.url,
                                  kClusterName);
  std::string cause = "it belongs to another cluster";
  try {
    const ClusterObject cluster = decode_cluster(*std::move(bytes));
    if (cluster.cluster_id == cluster_id_ && cluster.shard_map.has_same_shards(shard_map_) &&
        cluster.shard_map.incarnation == shard_map_.incarnation)
      return;
  } catch (const DamagedObjectError& error) {
    cause = error.what();
  }
  throw_error<ForeignArchiveError>("{} has been replaced or damaged since it was opened: {}", location_.url,
                                   cause);
}

Archive::ClusterObject Archive::read_or_create_cluster() const {
  std::optional<ClusterObject> cluster = read_cluster();
  if (!cluster && if_missing_ == IfMissing::kCreate) {
    const std::optional<ShardMap> shard_map = find_shard_map_();
    if (!shard_map)
      throw_error<UnavailableError>("cannot create the archive {} until a node answers with its topology",
                                    location_.url);
    store_->write_object(kClusterName,
                         seal_object(kClusterName, {cluster_id_, encode(*shard_map)}, location_.key));
    cluster = read_cluster();
  }
  if (!cluster)
    throw_error<StoreOutageError>(
        "{} no longer holds the archive; mount its volume, or start a new archive there with `tideline "
        "backup`",
        location_.url);
  if (cluster->cluster_id != cluster_id_)
    throw_error<ForeignArchiveError>("{} belongs to cluster {:?}, not {:?}; each cluster needs its own",
                                     location_.url, cluster->cluster_id, cluster_id_);
  return *std::move(cluster);
}

const ShardMap& Archive::get_shard_map() const {
  open_archive();
  return shard_map_;
}

ObjectStore& Archive::get_store() const {
  open_archive();
  return *store_;
}

std::optional<Archive::ClusterObject> Archive::read_cluster() const {
  // The list comes first, because another process may be creating the archive.
  const bool has_bases =
      !parse_names<BaseName>(store_->list_objects(format_shard_prefix(kBasePrefix, 0))).empty();
  std::optional<std::string> bytes = store_->read_object(kClusterName);
  if (!bytes && has_bases)
    throw_error<DamagedObjectError>("the archive is incomplete: its object {:?} is missing", kClusterName);
  if (!bytes) return std::nullopt;
  return decode_cluster(*std::move(bytes));
}

Archive::ClusterObject Archive::decode_cluster(std::string bytes) const {
  const OpenedObject object = open_object(kClusterName, std::move(bytes), location_.key);
  ClusterObject cluster{object.cluster_id};
  check_payload(decode(object.payload, cluster.shard_map) && cluster.shard_map.shard_count > 0, kClusterName);
  return cluster;
}

std::string Archive::read_payload(const std::string& name) const {
  std::optional<std::string> bytes = get_store().read_object(name);
  if (!bytes) throw_error<DamagedObjectError>("the archive is incomplete: its object {:?} is missing", name);
  OpenedObject object = open_object(name, std::move(*bytes), location_.key);
  if (object.cluster_id != cluster_id_)
    throw_error<DamagedObjectError>("the archive's object {:?} belongs to cluster {:?}, not {:?}", name,
                                    object.cluster_id, cluster_id_);
  return std::move(object.payload);
}

std::optional<std::string> Archive::find_payload(const std::string& name) const {
  try {
    return read_payload(name);
  } catch (const DamagedObjectError&) {
    return std::nullopt;
  }
}

void Archive::write_payload(const std::string& name, std::string payload) {
  const std::string bytes = seal_object(name, {cluster_id_, std::move(payload)}, location_.key);
  check_identity();
  store_->write_object(name, bytes);
  written_bytes_ += bytes.size();
}

std::vector<LogName> Archive::list_logs(ShardId shard, EpochIndex min_last_index, size_t max_count) const {
  // No first_index is 0, so this name precedes all others with that last_index.
  std::string start_after = LogName{shard, 0, min_last_index}.format_name();
  std::vector<LogName> logs;
  // Foreign objects must not make a list look complete.
  while (logs.size() < max_count) {
    const size_t count = max_count - logs.size();
    const std::vector<ObjectInfo> objects =
        get_store().list_objects(format_shard_prefix(kLogPrefix, shard), start_after, count);
    std::ranges::copy(parse_names<LogName>(objects), std::back_inserter(logs));
    if (objects.size() < count) break;
    start_after = objects.back().name;
  }
  return logs;
}

std::optional<LogName> Archive::find_last_log(ShardId shard) const {
  // The log usually continues after the last base, which saves listing all of it.
  const std::vector<BaseName> bases = list_bases(shard);
  std::vector<LogName> logs = bases.empty() ? std::vector<LogName>() : list_logs(shard, bases.back().index);
  if (logs.empty()) logs = list_logs(shard);
  return logs.empty() ? std::nullopt : std::optional(logs.back());
}

LogObject Archive::read_log(const LogName& name) const {
  const std::string payload = read_payload(name.format_name());
  Decoder decoder(payload);
  LogObject log{name};
  bool is_valid = decoder.read(log.follows_gap, log.metadata);
  for (EpochIndex index = name.first_index; is_valid && index <= name.last_index; ++index) {
    Term term = 0;
    std::string_view bytes;
    is_valid = decoder.read(term, bytes);
    log.epochs.push_back({index, term, std::make_shared<const std::string>(bytes)});
  }
  check_payload(is_valid && decoder.is_empty(), name.format_name());
  return log;
}

void Archive::write_log(const LogObject& log) {
  std::string payload = encode(log.follows_gap, log.metadata);
  for (const Epoch& epoch : log.epochs) append_encoded(payload, epoch.term, *epoch.payload);
  write_payload(log.name.format_name(), std::move(payload));
}

std::vector<EpochIndex> Archive::read_pruned_indexes() const {
  std::vector<EpochIndex> indexes;
  const std::optional<std::string> payload = find_payload(kPrunedName);
  if (payload && !decode(*payload, indexes)) indexes.clear();
  indexes.resize(kMaxShardCount);
  return indexes;
}

std::vector<BaseName> Archive::list_bases(ShardId shard) const {
  return parse_names<BaseName>(get_store().list_objects(format_shard_prefix(kBasePrefix, shard)));
}

BaseObject Archive::read_base(const BaseName& name) const {
  const std::string payload = read_payload(name.format_name());
  BaseObject base{name};
  std::string_view manifest;
  check_payload(decode(payload, base.source_node, manifest) && decode_manifest(manifest, base.manifest) &&
                    base.manifest.index == name.index,
                name.format_name());
  return base;
}

std::optional<BaseObject> Archive::read_last_base(ShardId shard) const {
  const std::vector<BaseName> bases = list_bases(shard);
  try {
    return bases.empty() ? std::nullopt : std::optional(read_base(bases.back()));
  } catch (const DamagedObjectError&) {
    return std::nullopt;
  }
}

void Archive::write_base(const BaseObject& base) {
  write_payload(base.name.format_name(), encode(base.source_node, encode_manifest(base.manifest)));
}

std::vector<SplitName> Archive::list_splits() const {
  return parse_names<SplitName>(get_store().list_objects(kSplitPrefix));
}

void Archive::write_split(const SplitName& split) {
  const std::lock_guard lock(split_mutex_);
  if (written_splits_[split.child]) return;
  write_payload(split.format_name(), "");
  written_splits_.set(split.child);
}

size_t Archive::count_shards() const {
  const std::vector<SplitName> splits = list_splits();
  return std::max<size_t>(get_shard_map().shard_count, splits.empty() ? 0 : splits.back().child + 1);
}

std::vector<ObjectInfo> Archive::list_tables() const {
  std::vector<ObjectInfo> tables = get_store().list_objects(kTablePrefix);
  std::erase_if(tables, [](const ObjectInfo& object) { return !is_table_name(object.name); });
  return tables;
}

std::optional<ObjectInfo> Archive::find_table(const TableInfo& table) const {
  const std::optional<ObjectInfo> object = get_store().find_object(format_table_name(table));
  return object && is_usable_table(*object, table) ? object : std::nullopt;
}

bool Archive::is_usable_table(const ObjectInfo& object, const TableInfo& table) const {
  const size_t trailer_size = seal_object(object.name, {cluster_id_, ""}, location_.key).size();
  return !object.is_offline && object.size == table.size + trailer_size;
}

std::string Archive::read_table(const TableInfo& table) const {
  std::string bytes = read_payload(format_table_name(table));
  check_payload(bytes.size() == table.size && extend_crc64(0, bytes) == table.checksum,
                format_table_name(table));
  return bytes;
}

std::vector<uint64_t> Archive::list_clocks(const std::string& prefix) const {
  std::vector<uint64_t> clocks;
  for (const ObjectInfo& object : get_store().list_objects(prefix)) {
    if (const std::optional<uint64_t> clock = parse_clock_name(prefix, object.name)) clocks.push_back(*clock);
  }
  return clocks;
}

}  // namespace tideline::archive
