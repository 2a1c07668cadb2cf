#include "bench/generator/recorder.h"

#include <algorithm>
#include <utility>

namespace tideline::bench {
namespace {

uint64_t& select_count(Counts& counts, const Payment& payment, Ending ending) {
  switch (ending) {
    case Ending::kCommitted:
      return payment.legs.empty() ? counts.reads : counts.commits;
    case Ending::kRejected:
      return counts.rejections;
    case Ending::kAbandoned:
      return counts.abandoned;
    case Ending::kDropped:
      return counts.dropped;
    case Ending::kUnknown:
      break;
  }
  return counts.unknown_outcomes;
}

uint32_t count_attempts(const client::RequestCounts& request) {
  return std::max({request.send_count, request.attempt_count, 1U});
}

void add_counts(Counts& counts, const Payment& payment, const Observation& observation, bool is_confirmed) {
  const client::RequestCounts& request = observation.counts;
  ++counts.arrivals;
  ++select_count(counts, payment, observation.ending);
  counts.resends += is_confirmed && payment.is_resent ? 1 : 0;
  counts.retries += count_attempts(request) - 1;
  counts.aborts += request.abort_count - request.refusal_count;
  counts.refusals += request.refusal_count;
  counts.provisionals += observation.provisional_count;
  counts.revoked_provisionals += request.rollback_count;
}

ReadCoverage get_read_coverage(const Payment& payment) {
  if (!payment.other_read_accounts.empty()) return ReadCoverage::kMultiAccountRead;
  return payment.touches_covered_account ? ReadCoverage::kCovered : ReadCoverage::kUncovered;
}

}  // namespace

Recorder::Recorder(const RunPlan& plan, const Workload& workload, const AccountSpace& accounts, SiteId site)
    : accounts_(accounts),
      site_(site),
      measured_interval_(plan.get_measured_interval()),
      fault_interval_(plan.get_fault_interval()),
      outages_(list_outages(plan, accounts.get_topology())),
      is_shard_faulty_(accounts.get_topology().shards.size()) {
  for (const Outage& outage : outages_) {
    for (const ShardId shard : outage.shards) is_shard_faulty_[shard] = true;
    for (const NodeId node : outage.nodes)
      is_site_faulty_ |= is_site_fault(outage.kind) && accounts.get_topology().nodes[node].site == site;
    measurements_.recoveries.emplace_back(is_shard_faulty_.size());
  }
  const size_t site_count = accounts.get_site_count();
  const Duration length = measured_interval_.end - measured_interval_.start;
  measurements_.classes.resize(workload.classes.size());
  if (workload.has_multi_account_reads()) measurements_.read_coverage.resize(kReadCoverageNames.size());
  if (workload.hot_account_count > 0) measurements_.hot_accounts.resize(kHotAccountNames.size());
  if (workload.has_snapshot_reads()) measurements_.snapshot_reads.resize(kSnapshotReadNames.size());
  measurements_.routes.resize(site_count * (site_count + 1));
  measurements_.buckets.resize((length + kBucketLength - Duration(1)) / kBucketLength);
}

size_t Recorder::find_route(const Payment& payment) const {
  const bool is_single_shard =
      std::ranges::count(payment.shards, payment.shards[0]) == std::ssize(payment.shards);
  if (is_single_shard) return get_route_index(accounts_.get_site_count(), site_, std::nullopt);
  const AccountId second_account =
      payment.legs.empty() ? payment.other_read_accounts[0] : payment.legs[1].account;
  return get_route_index(accounts_.get_site_count(), site_, accounts_.get_site(second_account));
}

bool Recorder::is_faulty(const Payment& payment) const {
  return is_site_faulty_ ||
         std::ranges::any_of(payment.shards, [&](ShardId shard) { return is_shard_faulty_[shard]; });
}

TimeBucket& Recorder::get_bucket(Duration time) {
  return measurements_.buckets[(time - measured_interval_.start) / kBucketLength];
}

void Recorder::record_confirmation(const Payment& payment, const Observation& observation) {
  ++progress_.confirmed_count;
  if (measured_interval_.contains_time(observation.end_time))
    ++get_bucket(observation.end_time).confirmed_count;
  if (fault_interval_.contains_time(observation.end_time)) ++measurements_.confirmed_during_fault;

  // A rejection may have reached only the first of its shards.
  if (measurements_.recoveries.empty() || observation.ending != Ending::kCommitted) return;
  // A snapshot read needs no leader.
  if (observation.snapshot_kind) return;
  for (size_t index = 0; index < outages_.size(); ++index) {
    const Duration start = outages_[index].interval.start;
    if (observation.arrival_time < start) return;
    const size_t step = std::min<size_t>((observation.arrival_time - start) / ShardRecovery::kStep,
                                         ShardRecovery::kStepCount - 1);
    for (const ShardId shard : payment.shards) {
      int64_t& first_commit_us = measurements_.recoveries[index][shard].first_commit_us[step];
      first_commit_us = std::min(first_commit_us, (observation.end_time - start).count());
    }
  }
}

void Recorder::record_excess(const Payment& payment, const Observation& observation, Duration excess) {
  const auto record_in = [&](ExcessStatistics& statistics) {
    statistics.excess.record_value(excess);
    statistics.rollback_count += observation.counts.rollback_count;
  };
  TimeBucket& bucket = get_bucket(observation.arrival_time);
  if (is_faulty(payment)) {
    record_in(bucket.faulty);
    return;
  }
  record_in(bucket.others);
  if (observation.end_time < fault_interval_.start) {
    record_in(measurements_.others_before_fault);
  } else if (observation.arrival_time < fault_interval_.end) {
    record_in(measurements_.others_during_fault);
  }
}

void Recorder::record_observation(const Payment& payment, const Observation& observation) {
  const bool is_confirmed =
      observation.ending == Ending::kCommitted || observation.ending == Ending::kRejected;
  Duration provisional = Histogram::kInfinite;
  Duration confirmation = Histogram::kInfinite;
  Duration excess = Histogram::kInfinite;
  Duration payer_floor_excess = Histogram::kInfinite;
  if (is_confirmed) {
    provisional = std::min(observation.provisional_time, observation.end_time) - observation.arrival_time;
    confirmation = observation.end_time - observation.arrival_time;
    excess = confirmation - observation.floor;
    payer_floor_excess = confirmation - observation.payer_floor.value_or(observation.floor);
  }

  progress_.provisional.record_value(provisional);
  progress_.excess.record_value(excess);
  if (is_confirmed) record_confirmation(payment, observation);
  if (!measured_interval_.contains_time(observation.arrival_time)) return;
  const auto record_in = [&](GroupStatistics& group) {
    add_counts(group.counts, payment, observation, is_confirmed);
    group.provisional.record_value(provisional);
    group.confirmation.record_value(confirmation);
    group.excess.record_value(excess);
    group.payer_floor_excess.record_value(payer_floor_excess);
    if (observation.staleness) group.staleness.record_value(*observation.staleness);
    group.max_attempt_count = std::max(group.max_attempt_count, count_attempts(observation.counts));
  };
  record_in(measurements_.classes[payment.class_index]);
  record_in(measurements_.routes[find_route(payment)]);
  if (!measurements_.read_coverage.empty())
    record_in(measurements_.read_coverage[static_cast<size_t>(get_read_coverage(payment))]);
  if (!measurements_.hot_accounts.empty())
    record_in(measurements_.hot_accounts[payment.touches_hot_account ? 1 : 0]);
  if (observation.snapshot_kind)
    record_in(measurements_.snapshot_reads[static_cast<size_t>(*observation.snapshot_kind)]);
  if (observation.is_refused)
    measurements_.refusal_latency.record_value(observation.end_time - observation.arrival_time);
  record_excess(payment, observation, excess);
}

void Recorder::record_failed_send(client::Cause cause, Duration time) {
  if (!measured_interval_.contains_time(time)) return;
  std::vector<uint64_t>& counts = measurements_.failed_send_counts;
  const auto index = static_cast<size_t>(cause);
  counts.resize(std::max(counts.size(), index + 1));
  ++counts[index];
}

Progress Recorder::take_progress() { return std::exchange(progress_, {}); }

Measurements Recorder::take_measurements() { return std::move(measurements_); }

}  // namespace tideline::bench
