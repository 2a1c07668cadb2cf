// Generates random transactions that follow conventions.h.
//
// A transaction combines accesses to a few active partitions, which lie on arbitrary shards.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "checker/partition_pool.h"
#include "checker/workload.h"

namespace tideline::checker {

class Generator {
 public:
  Generator(const Topology& topology, const WorkloadOptions& options);
  // `partitions_` refers to `random_`.
  Generator(const Generator&) = delete;
  Generator& operator=(const Generator&) = delete;

  // The result is valid until the next call of a generate function.
  Transaction generate_transaction();
  // Returns reads that together cover all data, and then nothing.
  std::optional<Transaction> generate_final_read();

  // Takes a provisional or final commit. Later checks expect its results, and its credits are spent.
  void observe_commit(const Transaction& transaction, const Verdict& verdict);
  // One of its writes may be read next. `transaction` must point into the history.
  void observe_provisional_commit(const Transaction& transaction);

 private:
  using Kind = PartitionPool::Kind;
  using Partition = PartitionPool::Partition;

  static constexpr size_t kShapeCount = 8;

  struct StampedRow {
    // It points into the history.
    std::string_view partition;
    std::string item;
  };

  void observe_stamped_rows(const Transaction& transaction, const Stamp& stamp);
  Partition& draw_partition();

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
  void add_computed_write();
  bool add_probe();
  bool add_stamped_row_access();
  void add_late_read();

  Random random_;
  PartitionPool partitions_;
  std::string run_name_;
  bool accesses_stamped_rows_;
  std::array<int, PartitionPool::kKindCount> kind_weights_{};
  std::array<int, kShapeCount> shape_weights_{};
  int probe_percent_ = 0;
  int max_width_ = 0;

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
