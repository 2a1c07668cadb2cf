#include "archive/restore/restore.h"

#include <regex>
#include <set>

#include "archive/archive_error.h"
#include "archive/clock_text.h"
#include "archive/log/archive_source.h"
#include "archive/restore/offline_store.h"
#include "archive/restore/replay.h"
#include "archive/restore/restored_directory.h"
#include "archive/tasks.h"
#include "model/topology_update.h"
#include "storage/io/checksum.h"

namespace tideline::archive {
namespace {

// The write buffers of all new shards together, while rows are routed to them.
constexpr size_t kRoutingBufferBytes = size_t{1} << 30;
// Each thread holds a table, or a write buffer and the memory to sort it.
constexpr size_t kMemoryBytesPerThread = size_t{1} << 30;
constexpr size_t kMaxRestoreThreadCount = 16;
// With its random digits and its suffix, a suggested id stays within the limit of a name.
constexpr size_t kMaxIdStemBytes = 23;

const std::regex& get_suffix_pattern() {
  static const std::regex pattern("(?:-[0-9a-f]{8})?-at-([0-9]{1,18})-[0-9a-f]{6}$");
  return pattern;
}

size_t choose_thread_count() {
  return std::clamp<size_t>(
      std::min<size_t>(count_cores(), get_usable_memory_bytes() / kMemoryBytesPerThread), 1,
      kMaxRestoreThreadCount);
}

void check_cluster_id(const Archive& archive, uint64_t clock, const std::string& cluster_id,
                      bool restores_all_nodes) {
  const std::string suffix = format_cluster_id_suffix(archive, clock);
  if (!cluster_id.ends_with(suffix) && (!restores_all_nodes || parse_cluster_id_clock(cluster_id))) {
    // The random digits keep a second restore of this instant from accepting the tokens of the first.
    throw_error(
        "all nodes must be restored from one archive to one instant, so the cluster file must name both. For "
        "{}, set cluster_id = \"{}-{:08x}{}\" on every node",
        format_clock(clock),
        std::regex_replace(cluster_id, get_suffix_pattern(), "").substr(0, kMaxIdStemBytes),
        generate_unique_id() >> 32, suffix);
  }
  if (cluster_id == archive.get_cluster_id())
    throw_error("cluster_id {:?} is that of the archived cluster; a restored cluster needs a new one",
                cluster_id);
}

class Restore {
 public:
  Restore(const Archive& archive, const Catalog& catalog, uint64_t clock, const ClusterConfig& config,
          std::vector<NodeId> nodes)
      : archive_(archive),
        catalog_(catalog),
        clock_(clock),
        cluster_id_(config.cluster_id),
        sources_(catalog.select_bases(clock)),
        topology_(config.make_topology()),
        has_same_map_(archive.get_shard_map().has_same_shards(ShardMap::from_topology(topology_))),
        // Replicas with different term ids would refuse each other.
        term_id_(static_cast<TermId>(hash_bytes(config.cluster_id, clock)) | 1),
        nodes_(std::move(nodes)),
        directories_(config.nodes.size()) {
    run_in_parallel(nodes_.size(), kRequestThreadCount, [&](size_t index) {
      directories_[nodes_[index]] = std::make_unique<RestoredDirectory>(config, nodes_[index]);
    });
    for (ShardId shard = 0; shard < topology_.shards.size(); ++shard) {
      if (!list_directories(shard).empty()) shards_.push_back(shard);
    }
  }

  void run_restore() {
    if (has_same_map_ && sources_.size() == topology_.shards.size()) {
      restore_same_shards();
    } else {
      restore_other_shards();
    }
    run_in_parallel(nodes_.size(), kRequestThreadCount,
                    [&](size_t index) { directories_[nodes_[index]]->complete_directory(); });
    for (const NodeId node : nodes_) directories_[node]->keep_files();
  }

 private:
  // Returns the shard from whose splits the archived `shard` results.
  ShardId find_bucket(ShardId shard) const {
    while (catalog_.shards[shard].origin) shard = catalog_.shards[shard].origin.value().parent;
    return shard;
  }

  // Release 0.3.0 recorded the shard map of the cluster file if no node answered when it created an archive.
  void check_row_shard(ShardId shard, const RowKey& key) const {
    if (key.kind != RowKind::kItem || topology_.find_shard(key.partition, key.partition_hash) == shard)
      return;
    throw_error(
        "shard {} of the archive has the partition {:?}, which its object {:?} maps to another shard; "
        "restore "
        "with another shard count than {}, which routes every row",
        shard, key.partition, kClusterName, topology_.shards.size());
  }

  void check_table_shard(ShardId shard, const Manifest& manifest) const {
    for (const Family family : kFamilies) {
      for (const std::vector<TableInfo>& run : manifest.runs[family]) {
        for (const TableInfo& table : run) {
          check_row_shard(shard, decode_stored_key(get_tree(family), table.first_key));
          check_row_shard(shard, decode_stored_key(get_tree(family), table.last_key));
        }
      }
    }
  }

  // Returns the directories that get a replica of the new `shard`. Its store is built in the first.
  std::vector<const RestoredDirectory*> list_directories(ShardId shard) const {
    std::vector<const RestoredDirectory*> directories;
    for (const NodeId node : topology_.shards[shard].replicas) {
      if (directories_[node] != nullptr) directories.push_back(directories_[node].get());
    }
    return directories;
  }

  // Replaces the checkpoint, and with it the old cluster's terms, members and open records.
  Manifest reset_checkpoint(Manifest manifest) const {
    manifest.index = manifest.snapshot_index = 1;
    manifest.metadata = LogCursor::start_new_log(term_id_, clock_).encode_metadata();
    manifest.purged_scope = {};
    return manifest;
  }

  // Data that has expired may be partly gone, so a resend that the old cluster would refuse stays refused.
  void keep_horizons(Horizons horizons, OfflineStore& store) const {
    // The nodes repeat the last purge, because a base may precede it.
    if (horizons.clock != 0) horizons.clock = clock_;
    store.set_horizons(horizons);
    store.set_metadata(LogCursor::start_new_log(term_id_, clock_, horizons).encode_metadata());
  }

  // The stored topologies have a row for the id of each cluster that this data has been restored from. A
  // cluster with such an id would adopt that topology, and accept that cluster's tokens.
  void retire_cluster_id(OfflineStore& store) const {
    const auto make_key = [](std::string_view cluster_id) {
      return RowKey{RowKind::kItem, get_topology_partition(), cluster_id,
                    hash_bytes(get_topology_partition())};
    };
    if (store.has_row(make_key(cluster_id_)))
      throw_error(
          "cluster_id {:?} is that of an earlier cluster with this data; a restored cluster needs a new one",
          cluster_id_);
    store.write_row(make_key(archive_.get_cluster_id()), Value::make_bytes("restored"));
  }

  // Downloads the tables of the base of `source`, or of an older one if it is damaged. Returns the shard and
  // the manifest of that base.
  std::pair<ShardId, Manifest> download_base(const RestoreSource& source, const Path& directory,
                                             Progress& progress) const {
    std::optional<Catalog> remaining_catalog;
    for (BaseName base = source.base;;) {
      try {
        Manifest manifest = archive_.read_base(base).manifest;
        download_tables(archive_, manifest, directory, progress);
        return {base.shard, std::move(manifest)};
      } catch (const DamagedObjectError& error) {
        if (!remaining_catalog) remaining_catalog = catalog_;
        remaining_catalog->mark_unreadable(base);
        const std::optional<BaseName> older_base = remaining_catalog->find_base(source.shard, clock_, clock_);
        if (!older_base) throw;
        base = *older_base;
        fmt::print(stderr, "{}; restoring shard {} from {:?} instead\n", error.what(), source.shard,
                   base.format_name());
      }
    }
  }

  struct LoadedShard {
    std::unique_ptr<OfflineStore> store;
    // Its other rows are those of a parent or a child.
    PartitionSet partitions;
  };

  // Returns a store in `directory` with the snapshot of an archived shard.
  LoadedShard load_shard(const RestoreSource& source, const Path& directory, const FileOwner& owner,
                         Progress& progress) const {
    const auto [base_shard, manifest] = download_base(source, directory, progress);
    if (has_same_map_) check_table_shard(find_bucket(source.shard), manifest);
    auto store = std::make_unique<OfflineStore>(directory, owner, reset_checkpoint(manifest));
    Horizons horizons;
    const LogCursor cursor = replay_shard(source.shard, clock_, base_shard,
                                          {manifest.index, manifest.metadata}, horizons, *store, progress);
    catalog_.check_splits(cursor.get_ownership(), clock_);
    keep_horizons(horizons, *store);
    if (source.shard == 0) retire_cluster_id(*store);
    return {std::move(store), cursor.get_ownership().compute_partitions(clock_)};
  }

  // Writes the logs from `cursor` of `base_shard`, through any splits, up to `clock` of `shard`.
  LogCursor replay_shard(ShardId shard, uint64_t clock, ShardId base_shard, LogCursor cursor,
                         Horizons& horizons, OfflineStore& store, Progress& progress) const {
    if (shard != base_shard) {
      const SplitName& split = catalog_.shards[shard].origin.value();
      std::optional<LogCursor> child_cursor = replay_shard(split.parent, split.clock + 1, base_shard,
                                                           std::move(cursor), horizons, store, progress)
                                                  .start_child_log(shard, /*inherits_horizons=*/true);
      if (!child_cursor)
        throw_error("the log of shard {} lacks the split {:?}", split.parent, split.format_name());
      cursor = *std::move(child_cursor);
    }
    ArchiveSource source(archive_, catalog_.shards[shard].logs);
    const ShardId bucket = find_bucket(shard);
    replay_to_clock(
        cursor, source, clock, horizons,
        [&](const RowKey& key, const Value& value) {
          if (has_same_map_) check_row_shard(bucket, key);
          store.write_row(key, value, horizons);
        },
        [&](size_t byte_count) { progress.add_bytes(byte_count); });
    return cursor;
  }

  void copy_to_replicas(ShardId shard, std::unique_ptr<OfflineStore> store) const {
    const Manifest manifest = store->close_store();
    store.reset();
    const std::vector<const RestoredDirectory*> directories = list_directories(shard);
    const Path source = directories.front()->get_store_directory(shard);
    FileSystem file_system;
    for (const RestoredDirectory* directory : std::span(directories).subspan(1)) {
      const Path destination = directory->get_store_directory(shard);
      create_directory(file_system, destination);
      visit_table_infos(manifest, [&](const TableInfo& table) {
        copy_file_durably(get_table_path(source, table.file_id), get_table_path(destination, table.file_id));
      });
      OfflineStore(destination, directory->get_owner(), manifest).close_store();
    }
  }

  void restore_same_shards() const {
    Progress progress("restoring", shards_.size(), "shards");
    run_in_parallel(shards_.size(), choose_thread_count(), [&](size_t index) {
      const ShardId shard = shards_[index];
      const RestoredDirectory& directory = *list_directories(shard).front();
      copy_to_replicas(shard, load_shard(sources_[shard], directory.get_store_directory(shard),
                                         directory.get_owner(), progress)
                                  .store);
      progress.finish_item();
    });
  }

  void restore_other_shards() const {
    // Null for the shards of other nodes.
    std::vector<std::unique_ptr<OfflineStore>> stores(topology_.shards.size());
    const size_t buffer_bytes = std::min(OfflineStore::kDefaultBufferBytes,
                                         kRoutingBufferBytes / std::max<size_t>(shards_.size(), 1));
    run_in_parallel(shards_.size(), kRequestThreadCount, [&](size_t index) {
      const ShardId shard = shards_[index];
      const RestoredDirectory& directory = *list_directories(shard).front();
      stores[shard] = std::make_unique<OfflineStore>(
          directory.get_store_directory(shard), directory.get_owner(), reset_checkpoint({}), buffer_bytes);
    });
    const std::vector<std::vector<Horizons>> horizons = route_rows(stores);
    Progress progress("writing", shards_.size(), "new shards");
    run_in_parallel(shards_.size(), choose_thread_count(), [&](size_t index) {
      keep_horizons(combine_shard_horizons(horizons[has_same_map_ ? shards_[index] : ShardId(0)]),
                    *stores[shards_[index]]);
      copy_to_replicas(shards_[index], std::move(stores[shards_[index]]));
      progress.finish_item();
    });
  }

  // Returns the horizons of the archived shards, by bucket with has_same_map_, and otherwise in one list.
  std::vector<std::vector<Horizons>> route_rows(
      const std::vector<std::unique_ptr<OfflineStore>>& stores) const {
    // The sites of these nodes may not be permitted to store the other shards.
    std::vector<RestoreSource> sources = sources_;
    if (has_same_map_)
      std::erase_if(sources, [&](const RestoreSource& source) { return !stores[find_bucket(source.shard)]; });
    std::vector<Horizons> shard_horizons(sources.size());
    Progress progress("reading", sources.size(), "archived shards");
    run_in_parallel(sources.size(), choose_thread_count(), [&](size_t index) {
      const ShardId shard = sources[index].shard;
      const RestoredDirectory& directory = has_same_map_ ? *list_directories(find_bucket(shard)).front()
                                                         : *directories_[nodes_[index % nodes_.size()]];
      const Path path = directory.get_scratch_directory() / std::to_string(shard);
      LoadedShard source = load_shard(sources[index], path, directory.get_owner(), progress);
      shard_horizons[index] = source.store->get_horizons();
      source.store->visit_rows([&](Tree tree, std::string_view stored_key, std::string_view encoded_value) {
        const RowKey key = decode_stored_key(tree, stored_key);
        if (!source.partitions.contains(key.partition, key.partition_hash)) return;
        if (has_same_map_) check_row_shard(find_bucket(shard), key);
        Value value;
        if (!decode(encoded_value, value)) throw_error("a table of shard {} has a malformed value", shard);
        if (const auto& store = stores[topology_.find_shard(key.partition, key.partition_hash)])
          store->write_row(key, value);
      });
      source.store.reset();
      remove_path(path);
      progress.finish_item();
    });
    std::vector<std::vector<Horizons>> horizons(stores.size());
    for (size_t index = 0; index < sources.size(); ++index)
      horizons[has_same_map_ ? find_bucket(sources[index].shard) : ShardId(0)].push_back(
          shard_horizons[index]);
    return horizons;
  }

  const Archive& archive_;
  const Catalog& catalog_;
  const uint64_t clock_;
  const std::string cluster_id_;
  // Without a split before clock_, it is indexed by the archived ShardId.
  const std::vector<RestoreSource> sources_;
  const Topology topology_;
  // Each new shard then has the rows of one archived bucket and its children.
  const bool has_same_map_;
  const TermId term_id_;
  const std::vector<NodeId> nodes_;
  // Indexed by NodeId. Null unless the node is in nodes_.
  std::vector<std::unique_ptr<RestoredDirectory>> directories_;
  // The new shards that have a replica on one of nodes_.
  std::vector<ShardId> shards_;
};

}  // namespace

std::string format_cluster_id_suffix(const Archive& archive, uint64_t clock) {
  return fmt::format("-at-{}-{:06x}", clock, hash_bytes(archive.get_cluster_id()) >> 40);
}

std::optional<uint64_t> parse_cluster_id_clock(const std::string& cluster_id) {
  std::smatch match;
  if (!std::regex_search(cluster_id, match, get_suffix_pattern())) return std::nullopt;
  return std::stoull(match[1]);
}

void restore_nodes(const Archive& archive, const Catalog& catalog, uint64_t clock,
                   const ClusterConfig& config, const std::vector<NodeId>& nodes) {
  const std::set<NodeId> distinct_nodes(nodes.begin(), nodes.end());
  // This throws for a clock that the archive lacks, before check_cluster_id can suggest an id with it.
  catalog.select_bases(clock);
  check_cluster_id(archive, clock, config.cluster_id, distinct_nodes.size() == config.nodes.size());
  Restore(archive, catalog, clock, config, {distinct_nodes.begin(), distinct_nodes.end()}).run_restore();
}

}  // namespace tideline::archive
