// Converts the store of one shard.
#pragma once

#include <map>

#include "model/topology.h"
#include "storage/migration/migration_state.h"
#include "storage/migration/space_plan.h"
#include "storage/migration/table_migration.h"

namespace tideline {

// Rewrites one table at a time, records its replacements in a progress file, and removes it. The old manifest
// is replaced last. A damaged store is left without a manifest, so that the node rebuilds it from its peers.
// Methods throw StorageError.
class StoreMigration {
 public:
  // Reads the store in `directory`, and changes nothing. Refuses the store of another node or shard.
  StoreMigration(StoreContext& context, const MigrationState& state, const Topology& topology, ShardId shard,
                 Path directory);

  // Returns an empty manifest unless the store has an intact one of an earlier version.
  const legacy::Manifest& get_old_manifest() const { return old_manifest_; }
  // True if the store has a checkpoint, or has lost one to damage.
  bool has_checkpoint() const { return status_ != Status::kEmpty; }
  bool is_damaged() const { return status_ == Status::kDamaged; }
  // Returns the size of the tables that are yet to be rewritten.
  uint64_t get_pending_bytes() const;
  SpaceEstimate estimate_space() const;

  // Takes effect in convert_store.
  void mark_damaged(std::string_view cause);
  // Removes the tables that neither the manifest nor the progress file needs.
  void remove_unreferenced_tables() const;
  // Passes the size of each rewritten table to `on_progress`.
  void convert_store(absl::FunctionRef<void(uint64_t)> on_progress);

 private:
  enum class Status : uint8_t { kEmpty, kOld, kConverted, kDamaged };
  struct PendingTable {
    const legacy::TableInfo* table;
    Tree tree;
  };

  // These three throw corruption if the store is damaged.
  void read_old_manifest(const MigrationState& state);
  void read_progress();
  void check_tables() const;
  void check_shard() const;
  // The keys are file ids.
  std::map<uint64_t, PendingTable> list_pending_tables() const;
  // Returns the current tables with the rows of `family` that `table` had.
  std::vector<TableInfo> get_current_tables(const legacy::TableInfo& table, Family family) const;
  // Returns the runs of the current tables, some of which may be yet to be rewritten. It has no metadata.
  Manifest make_manifest() const;
  void write_progress() const;
  void write_manifest() const;

  StoreContext& context_;
  const Topology& topology_;
  const ShardId shard_;
  const Path directory_;
  Status status_ = Status::kOld;
  legacy::Manifest old_manifest_;
  std::string converted_metadata_;
  // The keys are the file ids of rewritten tables.
  std::map<uint64_t, TablesByFamily> replacements_;
};

// Refuses the file at `path` unless `bytes`, an epoch or checkpoint metadata, has a released record format.
void check_record_format(std::string_view bytes, const Path& path);

}  // namespace tideline
