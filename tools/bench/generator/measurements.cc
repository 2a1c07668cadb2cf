#include "bench/generator/measurements.h"

#include <algorithm>

namespace tideline::bench {
namespace {

template <typename T>
void merge_elements(std::vector<T>& target, const std::vector<T>& source) {
  target.resize(std::max(target.size(), source.size()));
  for (size_t index = 0; index < source.size(); ++index) target[index].merge_from(source[index]);
}

}  // namespace

void Counts::merge_from(const Counts& other) {
#define TIDELINE_ADD_COUNT(name) name += other.name;
  TIDELINE_BENCH_COUNTS(TIDELINE_ADD_COUNT)
#undef TIDELINE_ADD_COUNT
}

void GroupStatistics::merge_from(const GroupStatistics& other) {
  counts.merge_from(other.counts);
  provisional.merge_from(other.provisional);
  confirmation.merge_from(other.confirmation);
  staleness.merge_from(other.staleness);
  max_attempt_count = std::max(max_attempt_count, other.max_attempt_count);
  excess.merge_from(other.excess);
  payer_floor_excess.merge_from(other.payer_floor_excess);
}

void ExcessStatistics::merge_from(const ExcessStatistics& other) {
  excess.merge_from(other.excess);
  rollback_count += other.rollback_count;
}

ExcessStatistics TimeBucket::get_all() const {
  ExcessStatistics all = faulty;
  all.merge_from(others);
  return all;
}

void TimeBucket::merge_from(const TimeBucket& other) {
  confirmed_count += other.confirmed_count;
  faulty.merge_from(other.faulty);
  others.merge_from(other.others);
}

void ShardRecovery::merge_from(const ShardRecovery& other) {
  for (size_t step = 0; step < kStepCount; ++step) {
    first_commit_us[step] = std::min(first_commit_us[step], other.first_commit_us.at(step));
  }
}

void ServerUsage::merge_from(const ServerUsage& other) {
  node_count += other.node_count;
  cpu_us += other.cpu_us;
  busiest_node_cpu_us = std::max(busiest_node_cpu_us, other.busiest_node_cpu_us);
  peak_memory_bytes += other.peak_memory_bytes;
  wan_bytes += other.wan_bytes;
  election_count += other.election_count;
}

GroupStatistics Measurements::get_total() const {
  GroupStatistics total;
  for (const GroupStatistics& statistics : classes) total.merge_from(statistics);
  return total;
}

void Measurements::merge_from(const Measurements& other) {
  merge_elements(classes, other.classes);
  merge_elements(routes, other.routes);
  merge_elements(read_coverage, other.read_coverage);
  merge_elements(hot_accounts, other.hot_accounts);
  merge_elements(snapshot_reads, other.snapshot_reads);
  merge_elements(buckets, other.buckets);
  others_before_fault.merge_from(other.others_before_fault);
  others_during_fault.merge_from(other.others_during_fault);
  confirmed_during_fault += other.confirmed_during_fault;
  refusal_latency.merge_from(other.refusal_latency);
  failed_send_counts.resize(std::max(failed_send_counts.size(), other.failed_send_counts.size()));
  for (size_t index = 0; index < other.failed_send_counts.size(); ++index)
    failed_send_counts[index] += other.failed_send_counts[index];
  recoveries.resize(std::max(recoveries.size(), other.recoveries.size()));
  for (size_t index = 0; index < other.recoveries.size(); ++index)
    merge_elements(recoveries[index], other.recoveries[index]);
  servers.merge_from(other.servers);
  connection_count += other.connection_count;
  client_cpu_us += other.client_cpu_us;
  client_peak_memory_bytes += other.client_peak_memory_bytes;
}

void Progress::merge_from(const Progress& other) {
  confirmed_count += other.confirmed_count;
  provisional.merge_from(other.provisional);
  excess.merge_from(other.excess);
}

}  // namespace tideline::bench
