#include "bench/generator/measurements.h"

#include <algorithm>

namespace tideline::bench {
namespace {

template <typename T>
void merge_elements(std::vector<T>& target, const std::vector<T>& source) {
  target.resize(std::max(target.size(), source.size()));
  for (size_t index = 0; index < source.size(); ++index) target[index].merge(source[index]);
}

}  // namespace

void Counts::merge(const Counts& other) {
#define TIDELINE_ADD_COUNT(name) name += other.name;
  TIDELINE_BENCH_COUNTS(TIDELINE_ADD_COUNT)
#undef TIDELINE_ADD_COUNT
}

void GroupStatistics::merge(const GroupStatistics& other) {
  counts.merge(other.counts);
  provisional.merge(other.provisional);
  confirmation.merge(other.confirmation);
  excess.merge(other.excess);
}

void ExcessStatistics::merge(const ExcessStatistics& other) {
  excess.merge(other.excess);
  rollback_count += other.rollback_count;
}

ExcessStatistics TimeBucket::get_all() const {
  ExcessStatistics all = faulty;
  all.merge(others);
  return all;
}

void TimeBucket::merge(const TimeBucket& other) {
  confirmed_count += other.confirmed_count;
  faulty.merge(other.faulty);
  others.merge(other.others);
}

void ShardRecovery::merge(const ShardRecovery& other) {
  for (size_t step = 0; step < kStepCount; ++step) {
    first_commit_us[step] = std::min(first_commit_us[step], other.first_commit_us.at(step));
  }
}

void ServerUsage::merge(const ServerUsage& other) {
  node_count += other.node_count;
  cpu_us += other.cpu_us;
  busiest_node_cpu_us = std::max(busiest_node_cpu_us, other.busiest_node_cpu_us);
  peak_memory_bytes += other.peak_memory_bytes;
  wan_bytes += other.wan_bytes;
  election_count += other.election_count;
}

GroupStatistics Measurements::get_total() const {
  GroupStatistics total;
  for (const GroupStatistics& statistics : classes) total.merge(statistics);
  return total;
}

void Measurements::merge(const Measurements& other) {
  merge_elements(classes, other.classes);
  merge_elements(routes, other.routes);
  merge_elements(buckets, other.buckets);
  others_before_fault.merge(other.others_before_fault);
  others_during_fault.merge(other.others_during_fault);
  confirmed_during_fault += other.confirmed_during_fault;
  refusal_latency.merge(other.refusal_latency);
  merge_elements(recoveries, other.recoveries);
  servers.merge(other.servers);
  client_cpu_us += other.client_cpu_us;
  client_peak_memory_bytes += other.client_peak_memory_bytes;
}

void Progress::merge(const Progress& other) {
  confirmed_count += other.confirmed_count;
  provisional.merge(other.provisional);
  excess.merge(other.excess);
}

}  // namespace tideline::bench
