// The partitions that generated transactions access: a few active ones of each kind, and all earlier ones.
//
// An active partition is replaced after at most kMaxAccessCount accesses, which bounds its size and the cost
// of checking it.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "model/topology.h"
#include "model/transaction.h"

namespace tideline::checker {

class PartitionPool {
 public:
  enum class Kind : uint8_t {
    // Two lists, with appends.
    kList,
    // One balance near 0, with bounded adds.
    kWallet,
    // One balance near a limit of int64.
    kOverflow,
    // One key, with every operation.
    kRegister,
    // A few rows, with puts, deletes and scans.
    kTable,
    // Stamped puts and scans.
    kLedger,
  };
  static constexpr size_t kKindCount = 6;
  static constexpr int kMaxAccessCount = 40;
  static constexpr int kMaxTagsPerAccess = 3;

  struct Partition {
    std::string_view name;
    Kind kind = Kind::kList;
    int remaining_access_count = 0;
    int next_tag = 0;
    // kRegister: it takes bytes as well as integers. kOverflow: it approaches the lower limit.
    bool is_variant = false;
    // The latest get or scan that was answered, which points into the history, and its result.
    std::optional<Operation> last_read;
    std::string last_entries;
    // kTable: the rows with a put and no later delete, oldest first.
    std::vector<std::string_view> put_items;
  };
  struct UsedPartition {
    std::string name;
    int late_read_count = 0;
  };

  // `random` must outlive the pool.
  PartitionPool(const Topology& topology, std::string_view run_name, Random& random);

  // Draws the access limit, and the count of active partitions of each kind unless `active_count` is
  // positive. Call it once, before the first access.
  void initialize_partitions(int active_count);
  // Returns a name that lies on a random shard.
  std::string make_partition_name(std::string_view suffix);

  // Counts one access to an active partition, after replacing it if it has no accesses or tags left.
  Partition& acquire_partition(Kind kind, size_t index);
  // Acquires a random active partition of `kind`.
  Partition& draw_partition(Kind kind);
  // Returns null if no active partition has `name`.
  Partition* find_active_partition(std::string_view name);

  std::span<const Partition> get_active_partitions(Kind kind) const {
    return active_partitions_[static_cast<size_t>(kind)];
  }
  // Returns the active and the replaced partitions, oldest first.
  std::deque<UsedPartition>& get_used_partitions() { return used_partitions_; }

 private:
  void replace_partition(Partition& partition, Kind kind);

  Random& random_;
  std::vector<std::string> route_prefixes_;
  std::string run_name_;
  int max_access_count_ = 0;
  std::array<std::vector<Partition>, kKindCount> active_partitions_;
  std::deque<UsedPartition> used_partitions_;
};

}  // namespace tideline::checker
