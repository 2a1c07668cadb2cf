// Generates random transactions that follow conventions.h.
//
// A transaction combines accesses to a few active partitions, which lie on arbitrary shards. A partition is
// replaced after at most 40 accesses, which bounds its size and the cost of checking it.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "checker/workload.h"

namespace tideline::checker {

class Generator {
 public:
  Generator(const Topology& topology, const WorkloadOptions& options);

  // The result is valid until the next call of a generate function.
  Transaction generate_transaction();
  // Returns reads that together cover all data, and then nothing.
  std::optional<Transaction> generate_final_read();

  // Takes a provisional or final commit. Later checks expect its results, and its credits are spent.
  void observe_commit(const Transaction& transaction, const Verdict& verdict);
  // One of its writes may be read next. `transaction` must point into the history.
  void observe_provisional_commit(const Transaction& transaction);

 private:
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
  static constexpr size_t kShapeCount = 7;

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
  struct StampedRow {
    // It points into the history.
    std::string_view partition;
    std::string item;
  };
  struct UsedPartition {
    std::string name;
    int late_read_count = 0;
  };

  void observe_stamped_rows(const Transaction& transaction, const Stamp& stamp);
  std::string make_partition_name(std::string_view suffix);
  void replace_partition(Partition& partition, Kind kind);
  Partition& acquire_partition(Kind kind, size_t index);
  Partition& draw_partition(Kind kind);
  Partition& draw_partition();
  Partition* find_active_partition(std::string_view name);

  Operation& add_operation(OperationKind kind, std::string_view partition, std::string_view item);
  Operation& add_bytes_write(OperationKind kind, Partition& partition, std::string_view item);
  Operation& add_delta(Partition& partition, int unit_count);
  void add_full_scan(std::string_view partition);
  void add_random_scan(const Partition& partition);
  void add_read(const Partition& partition);
  void add_validation(const Partition& partition);
  void add_write(Partition& partition);
  void add_row_write(Partition& table, bool is_delete);
  void add_register_operation(Partition& partition);
  void add_access(Partition& partition);

  void add_shape();
  void add_wallet_transfer();
  void add_bank_transfer();
  void add_bank_audit();
  void add_row_move();
  bool add_probe();
  bool add_stamped_row_access();
  void add_late_read();

  Random random_;
  std::vector<std::string> route_prefixes_;
  std::string run_name_;
  bool accesses_stamped_rows_;
  std::array<int, kKindCount> kind_weights_{};
  std::array<int, kShapeCount> shape_weights_{};
  int probe_percent_ = 0;
  int max_width_ = 0;
  int max_access_count_ = 0;

  std::array<std::vector<Partition>, kKindCount> active_partitions_;
  std::deque<UsedPartition> used_partitions_;
  std::vector<std::string> bank_accounts_;
  std::string_view last_credited_wallet_;
  std::optional<Operation> probed_write_;
  std::optional<StampedRow> last_stamped_row_;
  size_t final_read_count_ = 0;
  bool is_final_audit_generated_ = false;

  // The transaction under construction, and the bytes that it points to.
  std::vector<Operation> operations_;
  std::deque<std::string> operation_bytes_;
  uint64_t next_request_number_ = 0;
};

}  // namespace tideline::checker
