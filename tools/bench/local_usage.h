// What only the machine of a local cluster can measure.
#pragma once

#include <map>
#include <optional>

#include "bench/process_usage.h"
#include "bench/run_plan.h"
#include "cluster/local_cluster.h"

namespace tideline::bench {

struct LocalUsage {
  Duration emulator_cpu_time{0};
  uint64_t emulator_peak_memory_bytes = 0;
  // By all nodes: during the measured interval, and from its start until the end of the final flush.
  std::optional<uint64_t> written_bytes;
  std::optional<uint64_t> written_bytes_with_final_flush;
};

class LocalUsageMeter {
 public:
  // `cluster` must outlive this object.
  explicit LocalUsageMeter(const LocalCluster& cluster)
      : cluster_(cluster), emulator_pid_(cluster.find_emulator_pid()) {}

  // Returns at the end of the measured interval. It samples each second, so a killed node's writes still
  // count.
  void measure_run(const RunPlan& plan);
  // Has all nodes flush their write buffers. Throws std::runtime_error if one does not.
  void measure_final_flush();
  const LocalUsage& get_usage() const { return usage_; }

 private:
  struct Samples {
    ProcessUsage first;
    ProcessUsage last;
  };

  void sample_processes();
  std::optional<uint64_t> sum_written_bytes() const;

  const LocalCluster& cluster_;
  std::optional<pid_t> emulator_pid_;
  std::map<pid_t, Samples> samples_;
  LocalUsage usage_;
};

}  // namespace tideline::bench
