// Loads a cluster once, then runs and audits any number of plans with generators on this machine.
#pragma once

#include <ostream>

#include "bench/accounts/auditor.h"
#include "bench/accounts/load_records.h"
#include "bench/report/summary.h"
#include "cluster/local_cluster.h"

namespace tideline::bench {

struct Target {
  ClusterConfig config;
  std::filesystem::path config_file;
  // Null unless the cluster runs on this machine.
  std::unique_ptr<LocalCluster> local_cluster;
  OverwritePolicy overwrite_policy = OverwritePolicy::kRefuse;
};

// Whether a run on a local cluster ends with a flush of all write buffers, which makes a next run easier.
enum class FinalFlush : uint8_t { kSkip, kMeasure };

// Starts a temporary cluster, and says so on `output`.
Target start_temporary_target(const LocalClusterOptions& options, std::ostream& output);

// Methods write their progress to `output`, and throw std::runtime_error with the cause.
class Benchmark {
 public:
  // `program` is the tideline program. `target` and `output` must outlive this object.
  Benchmark(Target& target, const Workload& workload, uint32_t account_count, std::filesystem::path program,
            std::ostream& output);

  // One of these two must precede the first run.
  void load_accounts();
  void read_initial_balances();

  // Returns the summary. This method sets the start time, and generators_per_site if that is 0.
  Json run_plan(RunPlan plan, FinalFlush final_flush);

 private:
  void print_progress(const std::string& text) const;

  Target& target_;
  std::filesystem::path program_;
  std::ostream& output_;
  uint32_t account_count_;
  AccountSet accounts_;
  Auditor auditor_;
  std::optional<double> load_seconds_;
};

}  // namespace tideline::bench
