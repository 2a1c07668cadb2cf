#include "bench/local_usage.h"

#include "admin/admin_client.h"

namespace tideline::bench {
namespace {

constexpr Duration kFlushTimeout = std::chrono::seconds(120);

}  // namespace

void LocalUsageMeter::measure_run(const RunPlan& plan) {
  plan.run_periodically(plan.get_measured_interval(), std::chrono::seconds(1),
                        [&](Duration) { sample_processes(); });
  usage_.written_bytes = sum_written_bytes();
  if (!emulator_pid_ || !samples_.contains(*emulator_pid_)) return;
  const Samples& emulator = samples_.at(*emulator_pid_);
  usage_.emulator_cpu_time = emulator.last.cpu_time - emulator.first.cpu_time;
  usage_.emulator_peak_memory_bytes = emulator.last.peak_memory_bytes;
}

void LocalUsageMeter::measure_final_flush() {
  AdminClient(cluster_.get_config()).flush_write_buffers(kFlushTimeout);
  sample_processes();
  usage_.written_bytes_with_final_flush = sum_written_bytes();
}

void LocalUsageMeter::sample_processes() {
  const auto sample_process = [&](std::optional<pid_t> pid) {
    const std::optional<ProcessUsage> usage = pid ? read_process_usage(*pid) : std::nullopt;
    if (usage) samples_.try_emplace(*pid, Samples{.first = *usage}).first->second.last = *usage;
  };
  sample_process(emulator_pid_);
  for (NodeId node = 0; node < cluster_.get_config().nodes.size(); ++node)
    sample_process(cluster_.find_node_pid(node));
}

std::optional<uint64_t> LocalUsageMeter::sum_written_bytes() const {
  std::optional<uint64_t> sum;
  for (const auto& [pid, samples] : samples_) {
    if (pid == emulator_pid_ || !samples.first.written_bytes || !samples.last.written_bytes) continue;
    sum = sum.value_or(0) + *samples.last.written_bytes - *samples.first.written_bytes;
  }
  return sum;
}

}  // namespace tideline::bench
