#include "storage_sim/driver/cluster_state.h"

namespace tideline::storage_sim {

using std::chrono::milliseconds;

// The limits are small, so that a run of a few simulated seconds passes each of them many times.
ClusterState::ClusterState(RunContext& context) : context(context), byte_pool(context.random) {
  Random& random = context.random;
  const size_t shard_count = random.draw_element({1, 1, 2, 3});
  topology = {.sites = {{"a"}, {"b"}, {"c"}},
              .nodes = {{"a-1", 0}, {"b-1", 1}, {"c-1", 2}},
              .shards = std::vector<Topology::Shard>(shard_count, {{0, 1, 2}})};
  storage_options.memory_budget_bytes = random.draw_element<size_t>({32, 32, 64, 1024}) << 20;
  storage_options.log_retention_bytes = random.draw_element<size_t>({128, 256, 1024, 16'384}) << 10;
  storage_options.max_small_merge_bytes = random.draw_element<size_t>({16, 64, 256, 8192}) << 10;
  storage_options.snapshot_timeout = milliseconds(random.draw_element({40, 400, 30'000}));
  storage_options.scrub_interval = milliseconds(random.draw_element({100, 1000, 3000}));
  worker_count = static_cast<uint16_t>(std::min<size_t>(random.draw_integer(1, 2), shard_count));
  workload = {.max_step_interval = milliseconds(random.draw_element({4, 10, 10}) * shard_count),
              .checkpoint_probability = random.draw_element({0.0, 0.05, 0.3, 0.3}),
              .snapshot_probability = random.draw_element({0.0, 0.01, 0.1}),
              .pause_probability = random.draw_element({0.0, 0.005, 0.02}),
              .read_percent = random.draw_element({5, 50}),
              .message_fault_percent = random.draw_element({0, 5, 20})};
  const size_t byte_budget = (random.draw_element<size_t>({1, 2, 4, 4, 24}) << 20) / shard_count;
  // Slow enough for merges to overlap, and fast enough for all to end after the faults.
  if (random.draw_chance(50)) storage_options.compaction_bytes_per_second = byte_budget * shard_count / 12;
  for (size_t shard = 0; shard < shard_count; ++shard) histories.emplace_back(random, byte_pool, byte_budget);
  peers.resize(shard_count);
  context.record_event("{} shards, {} workers, memory_budget_bytes {}, log_retention_bytes {}", shard_count,
                       worker_count, storage_options.memory_budget_bytes,
                       storage_options.log_retention_bytes);
}

}  // namespace tideline::storage_sim
