// The names and the payloads of an archive's objects. The names alone tell which clocks are restorable.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/topology.h"
#include "ports/log.h"
#include "storage/table/manifest.h"

namespace tideline::archive {

constexpr char kClusterName[] = "cluster";
// See log_summary.h.
constexpr char kSummaryName[] = "summary";
// The last epoch that a prune has deleted, for each shard.
constexpr char kPrunedName[] = "pruned";
constexpr char kLogPrefix[] = "log/";
constexpr char kBasePrefix[] = "base/";
constexpr char kSplitPrefix[] = "split/";
constexpr char kTablePrefix[] = "table/";
// Followed by the clock that a completed `tideline backup` has made restorable. The payload is empty.
constexpr char kBackupPrefix[] = "backup/";
// Followed by the time of a prune. The payload lists the tables that no base named then.
constexpr char kUnusedPrefix[] = "unused/";
// Followed by the name of a task that an archiver cannot complete. The payload describes the failure.
constexpr char kFailurePrefix[] = "failure/";

// The payload of kClusterName: how the cluster mapped partitions to shards when it was created.
struct ShardMap {
  struct Route {
    std::string prefix;
    std::vector<ShardId> shards;

    bool operator==(const Route&) const = default;
    TIDELINE_FIELDS(prefix, shards)
  };

  static ShardMap from_topology(const Topology& topology);

  // Without the children of splits.
  uint16_t shard_count = 0;
  std::vector<Route> routes;
  // It is kUnknownIncarnation if the topology is derived from a cluster file.
  ClusterIncarnation incarnation = kLegacyIncarnation;

  bool has_same_shards(const ShardMap& other) const {
    return shard_count == other.shard_count && routes == other.routes;
  }
  void visit_fields(auto& visit) {
    visit(shard_count, routes);
    if (visit.has_trailing_field(is_random_incarnation(incarnation))) visit(incarnation);
  }
};

// Names consecutive epochs of one shard. Names are ordered by last_index.
struct LogName {
  // Returns none if `name` is not of this kind.
  static std::optional<LogName> parse_name(const std::string& name);
  std::string format_name() const;

  ShardId shard = 0;
  EpochIndex first_index = 0;
  EpochIndex last_index = 0;
  // The shard's resolved clock after the last epoch.
  uint64_t resolved_clock = 0;
  // These three are from the ObjectInfo of a list.
  Duration modification_time{0};
  bool is_unreadable = false;
  uint64_t size = 0;
};

struct LogObject {
  LogName name;
  // Its writer has not read the previous epoch, so the archive may lack that without being damaged.
  bool follows_gap = false;
  // An encoded CheckpointMetadata before the first epoch.
  std::string metadata;
  std::vector<Epoch> epochs;
};

// Names a base, which is a checkpoint of one shard. Names are ordered by index.
struct BaseName {
  static std::optional<BaseName> parse_name(const std::string& name);
  std::string format_name() const;

  ShardId shard = 0;
  EpochIndex index = 0;
  // The logged clock at `index`, or that of the last split if it is higher. No row of the base has a higher
  // one.
  uint64_t clock = 0;
  // From the ObjectInfo of a list.
  Duration modification_time{0};
  // It is offline, or a reader has found that it or one of its tables is damaged or missing.
  bool is_unreadable = false;
};

struct BaseObject {
  BaseName name;
  // The node whose replica has written the tables.
  std::string source_node;
  Manifest manifest;
};

// Names a split, whose payload is empty. It is written before the parent's epoch with that split, and before
// the child's log. The parent has the child's partitions up to `clock`.
struct SplitName {
  static std::optional<SplitName> parse_name(const std::string& name);
  std::string format_name() const;

  ShardId child = 0;
  ShardId parent = 0;
  uint64_t clock = 0;
};

// `kind_prefix` is kLogPrefix or kBasePrefix.
std::string format_shard_prefix(std::string_view kind_prefix, ShardId shard);
std::string format_table_name(const TableInfo& table);
bool is_table_name(const std::string& name);
// `prefix` is kBackupPrefix or kUnusedPrefix.
std::string format_clock_name(std::string_view prefix, uint64_t clock);
std::optional<uint64_t> parse_clock_name(std::string_view prefix, const std::string& name);

}  // namespace tideline::archive
