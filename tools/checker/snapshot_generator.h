// Derives snapshot reads from the other transactions of a run, so that they read what is changing.
#pragma once

#include <string>
#include <vector>

#include "base/random.h"
#include "checker/workload.h"

namespace tideline::checker {

// The transactions that it takes must point into the history. Those that it returns point into them, into the
// answer, or into this object.
class SnapshotGenerator {
 public:
  // `topology` must outlive the generator.
  SnapshotGenerator(const Topology& topology, const WorkloadOptions& options);

  // Returns reads to send beside the first send of `transaction`.
  std::vector<Transaction> observe_request(const Transaction& transaction);
  // Returns reads to send after the final `answer` to `transaction`.
  std::vector<Transaction> observe_answer(const Transaction& transaction, const Answer& answer);
  // Returns reads that a healed cluster must answer.
  std::vector<Transaction> generate_final_reads();

 private:
  // Returns a read of some keys of the recent transactions.
  Transaction make_recent_read(const ReadOptions& options);
  void start_passes(uint64_t clock, std::vector<Transaction>& reads);

  const Topology& topology_;
  Random random_;
  // What follows the route's prefix in every partition of the run.
  const std::string run_prefix_;
  // How often a request or an answer is followed by a read.
  const int read_percent_;
  const bool sends_pages_;
  std::vector<Operation> recent_operations_;
  // The bank accounts, and one partition of each shard, that the run has used so far.
  std::vector<std::string_view> bank_accounts_;
  std::vector<std::string_view> partitions_by_bucket_;
  uint64_t highest_token_ = 0;
};

}  // namespace tideline::checker
