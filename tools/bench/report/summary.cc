#include "bench/report/summary.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "bench/outages.h"

namespace tideline::bench {
namespace {

constexpr int kFormatVersion = 1;
constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kNoData = std::numeric_limits<double>::quiet_NaN();

Json make_ratio(double dividend, uint64_t divisor) {
  return make_figure(divisor == 0 ? kNoData : dividend / static_cast<double>(divisor));
}

Json summarize_histogram(const Histogram& histogram) {
  return {{"p50", make_figure(histogram.get_quantile_ms(0.5))},
          {"p99", make_figure(histogram.get_quantile_ms(0.99))},
          {"p999", make_figure(histogram.get_quantile_ms(0.999))},
          {"max", make_figure(histogram.get_quantile_ms(1))}};
}

// Not rounded like other figures, because the shares of interest are below 0.001.
Json compute_revoked_share(const Counts& counts) {
  if (counts.provisionals == 0) return nullptr;
  return static_cast<double>(counts.revoked_provisionals) / static_cast<double>(counts.provisionals);
}

Json summarize_group(const GroupStatistics& group) {
  Json counts;
#define TIDELINE_STORE_COUNT(name) counts[#name] = group.counts.name;
  TIDELINE_BENCH_COUNTS(TIDELINE_STORE_COUNT)
#undef TIDELINE_STORE_COUNT
  Json summary = {{"provisional_ms", summarize_histogram(group.provisional)},
                  {"confirmation_ms", summarize_histogram(group.confirmation)},
                  {"excess_ms", summarize_histogram(group.excess)},
                  {"payer_floor_excess_ms", summarize_histogram(group.payer_floor_excess)},
                  {"admitted_excess_ms", summarize_histogram(group.excess.copy_finite_values())},
                  {"revoked_provisional_share", compute_revoked_share(group.counts)},
                  {"max_attempts", group.max_attempt_count},
                  {"all_confirmed", group.confirmation.get_infinite_count() == 0},
                  {"counts", counts}};
  if (group.staleness.get_count() > 0) summary["staleness_ms"] = summarize_histogram(group.staleness);
  return summary;
}

// Adds the groups that split all transactions, or all snapshot reads, by another property than their class.
void add_breakdowns(const Workload& workload, const Measurements& measurements, Json& summary) {
  GroupStatistics reads;
  GroupStatistics writes;
  for (size_t index = 0; index < workload.classes.size(); ++index)
    (workload.classes[index].is_read() ? reads : writes).merge_from(measurements.classes.at(index));
  summary["reads"] = summarize_group(reads);
  summary["writes"] = summarize_group(writes);
  const auto add_groups = [&](const char* field, const std::vector<GroupStatistics>& groups,
                              const auto& names) {
    for (size_t index = 0; index < groups.size(); ++index)
      summary[field][names.at(index)] = summarize_group(groups[index]);
  };
  add_groups("read_coverage", measurements.read_coverage, kReadCoverageNames);
  add_groups("hot_accounts", measurements.hot_accounts, kHotAccountNames);
  add_groups("snapshot_reads", measurements.snapshot_reads, kSnapshotReadNames);
}

Json summarize_classes(const Workload& workload, const Measurements& measurements) {
  Json classes = Json::object();
  for (size_t index = 0; index < workload.classes.size(); ++index) {
    classes[workload.classes[index].name] = summarize_group(measurements.classes.at(index));
  }
  return classes;
}

Json summarize_routes(const std::vector<SiteConfig>& sites, const Measurements& measurements) {
  Json routes = Json::object();
  for (size_t site = 0; site < sites.size(); ++site) {
    const auto add_route = [&](std::optional<size_t> payee_site, const std::string& suffix) {
      const GroupStatistics& group = measurements.routes.at(get_route_index(sites.size(), site, payee_site));
      if (group.counts.arrivals > 0) routes[sites[site].name + suffix] = summarize_group(group);
    };
    add_route(std::nullopt, ", one shard");
    for (size_t payee_site = 0; payee_site < sites.size(); ++payee_site) {
      add_route(payee_site, " to " + sites[payee_site].name);
    }
  }
  return routes;
}

Json summarize_client_sites(const std::vector<SiteConfig>& sites, const Measurements& measurements) {
  Json groups = Json::object();
  for (size_t site = 0; site < sites.size(); ++site) {
    GroupStatistics group = measurements.routes.at(get_route_index(sites.size(), site, std::nullopt));
    for (size_t payee_site = 0; payee_site < sites.size(); ++payee_site)
      group.merge_from(measurements.routes.at(get_route_index(sites.size(), site, payee_site)));
    groups[sites[site].name] = summarize_group(group);
  }
  return groups;
}

Json summarize_failed_sends(const Measurements& measurements) {
  Json counts = Json::object();
  for (size_t index = 0; index < measurements.failed_send_counts.size(); ++index) {
    if (const uint64_t count = measurements.failed_send_counts[index]; count > 0)
      counts[to_string(static_cast<client::Cause>(index))] = count;
  }
  return counts;
}

Json summarize_time_series(const RunOutcome& outcome) {
  Json series = Json::array();
  Duration start{0};
  for (const TimeBucket& bucket : outcome.measurements.buckets) {
    const ExcessStatistics all = bucket.get_all();
    const Duration length =
        std::min(kBucketLength, std::chrono::milliseconds(outcome.plan.duration_ms) - start);
    series.push_back(
        {{"time_s", to_seconds(start)},
         {"confirmed_per_second",
          make_figure(static_cast<double>(bucket.confirmed_count) / to_seconds(length))},
         {"excess_p50_ms", make_figure(all.excess.get_quantile_ms(0.5))},
         {"excess_p99_ms", make_figure(all.excess.get_quantile_ms(0.99))},
         {"excess_max_ms", make_figure(all.excess.get_quantile_ms(1))},
         {"admitted_excess_p99_ms", make_figure(all.excess.copy_finite_values().get_quantile_ms(0.99))},
         {"admitted_excess_max_ms", make_figure(all.excess.copy_finite_values().get_quantile_ms(1))},
         {"others_excess_p50_ms", make_figure(bucket.others.excess.get_quantile_ms(0.5))},
         {"others_excess_p99_ms", make_figure(bucket.others.excess.get_quantile_ms(0.99))},
         {"others_excess_max_ms", make_figure(bucket.others.excess.get_quantile_ms(1))},
         {"rollback_count", all.rollback_count},
         {"others_rollback_count", bucket.others.rollback_count}});
    start += kBucketLength;
  }
  return series;
}

Json summarize_resources(const RunOutcome& outcome, uint64_t confirmed_count) {
  const Measurements& measurements = outcome.measurements;
  const ServerUsage& servers = measurements.servers;
  const std::optional<LocalUsage>& local = outcome.local_usage;
  const auto divide = [&](uint64_t amount) {
    return make_ratio(static_cast<double>(amount), confirmed_count);
  };
  const auto if_sampled = [&](const Json& figure) { return servers.node_count > 0 ? figure : Json(); };
  const bool has_written_bytes = local && local->written_bytes;
  return {
      {"cpu_us_per_transaction",
       {{"servers", if_sampled(divide(servers.cpu_us))},
        {"emulator", local ? divide(local->emulator_cpu_time.count()) : Json()},
        {"clients", divide(measurements.client_cpu_us)}}},
      {"peak_memory_bytes",
       {{"servers", if_sampled(servers.peak_memory_bytes)},
        {"emulator", local ? Json(local->emulator_peak_memory_bytes) : Json()},
        {"clients", measurements.client_peak_memory_bytes}}},
      {"busiest_node_cores", if_sampled(make_ratio(static_cast<double>(servers.busiest_node_cpu_us) / 1000,
                                                   outcome.plan.duration_ms))},
      {"bytes_written", has_written_bytes ? Json(*local->written_bytes) : Json()},
      {"bytes_written_per_transaction", has_written_bytes ? divide(*local->written_bytes) : Json()},
      {"bytes_written_per_transaction_with_final_flush", local && local->written_bytes_with_final_flush
                                                             ? divide(*local->written_bytes_with_final_flush)
                                                             : Json()},
      {"wan_bytes", if_sampled(servers.wan_bytes)},
      {"wan_bytes_per_transaction", if_sampled(divide(servers.wan_bytes))},
      {"election_count", if_sampled(servers.election_count)},
      {"connection_count", measurements.connection_count},
      {"sampled_node_count", servers.node_count}};
}

// Returns the time until the last affected shard committed a transaction that arrived after the start of the
// outage.
double compute_recovery_ms(const RunOutcome& outcome, size_t outage_index,
                           const std::vector<ShardId>& faulty_shards) {
  const std::vector<ShardRecovery>& recoveries = outcome.measurements.recoveries.at(outage_index);
  const size_t first_step =
      std::min<size_t>(outcome.injection_delay / ShardRecovery::kStep + 1, ShardRecovery::kStepCount - 1);
  int64_t recovery_us = 0;
  for (ShardId shard = 0; shard < recoveries.size(); ++shard) {
    if (!faulty_shards.empty() && std::ranges::count(faulty_shards, shard) == 0) continue;
    const std::span<const int64_t> commits = recoveries[shard].first_commit_us;
    recovery_us = std::max(recovery_us, std::ranges::min(commits.subspan(first_step)));
  }
  return recovery_us == ShardRecovery::kNever ? kInfinity : static_cast<double>(recovery_us) / 1000;
}

// Returns the time from the fault's end to the end of the last bucket with an abnormal p99 excess.
double compute_normal_latency_ms(const Measurements& measurements, Duration fault_end) {
  const double max_excess_ms =
      std::fmax(kMaxExcessMs, 2 * measurements.others_before_fault.excess.get_quantile_ms(0.99));
  for (size_t count = measurements.buckets.size(); count > 0; --count) {
    const Duration bucket_end = kBucketLength * count;
    if (bucket_end <= fault_end) break;
    if (measurements.buckets[count - 1].get_all().excess.get_quantile_ms(0.99) > max_excess_ms) {
      return count == measurements.buckets.size() ? kInfinity : to_seconds(bucket_end - fault_end) * 1000;
    }
  }
  return 0;
}

// Covers the arrivals of the buckets that end after `phase` starts, and no later than it ends.
Json summarize_phase(const Measurements& measurements, Interval phase) {
  Histogram excess;
  double worst_p99_ms = kNoData;
  const size_t end_index = std::min<size_t>(phase.end / kBucketLength, measurements.buckets.size());
  for (size_t index = phase.start / kBucketLength; index < end_index; ++index) {
    const Histogram bucket_excess = measurements.buckets[index].get_all().excess;
    excess.merge_from(bucket_excess);
    worst_p99_ms = std::fmax(worst_p99_ms, bucket_excess.get_quantile_ms(0.99));
  }
  return {{"excess_ms", summarize_histogram(excess)},
          {"worst_250ms_excess_p99_ms", make_figure(worst_p99_ms)}};
}

Json summarize_outages(const ClusterConfig& config, const RunOutcome& outcome,
                       const std::vector<Outage>& outages) {
  const Duration warm_up = outcome.plan.get_measured_interval().start;
  Json summaries = Json::array();
  for (const Outage& outage : outages) {
    const double recovery_ms = compute_recovery_ms(outcome, summaries.size(), outage.shards);
    const double length_ms = to_seconds(outage.interval.end - outage.interval.start) * 1000;
    Json node_names = Json::array();
    for (const NodeId node : outage.nodes) node_names.push_back(config.nodes[node].name);
    summaries.push_back({{"start_s", to_seconds(outage.interval.start - warm_up)},
                         {"end_s", to_seconds(outage.interval.end - warm_up)},
                         {"nodes", node_names},
                         {"recovery_ms", make_figure(recovery_ms)},
                         {"recovery_after_end_ms", make_figure(std::max(recovery_ms - length_ms, 0.0))}});
  }
  return summaries;
}

Json summarize_fault(const ClusterConfig& config, const RunOutcome& outcome) {
  const Measurements& measurements = outcome.measurements;
  const Interval interval = outcome.plan.get_fault_interval();
  const Duration warm_up = outcome.plan.get_measured_interval().start;
  const std::vector<Outage> outages = list_outages(outcome.plan, config.make_topology());
  std::set<ShardId> faulty_shards;
  for (const Outage& outage : outages) faulty_shards.insert(outage.shards.begin(), outage.shards.end());
  uint64_t others_rollback_count = 0;
  for (const TimeBucket& bucket : measurements.buckets) others_rollback_count += bucket.others.rollback_count;
  const double confirmed_per_second =
      static_cast<double>(measurements.confirmed_during_fault) / to_seconds(interval.end - interval.start);
  return {{"fault",
           {{"name", get_fault_name(outcome.plan.fault.kind)},
            {"start_s", to_seconds(interval.start - warm_up)},
            {"end_s", to_seconds(interval.end - warm_up)},
            {"site", is_site_fault(outcome.plan.fault.kind) ? Json(config.sites[outcome.plan.fault.site].name)
                                                            : Json()},
            {"shards", faulty_shards},
            {"outages", summarize_outages(config, outcome, outages)},
            {"restart_s", make_figure(outcome.restart_seconds.value_or(kNoData))},
            {"after_failover", summarize_phase(measurements, {interval.start - warm_up + kFailoverDuration,
                                                              interval.end - warm_up})},
            {"after_end", summarize_phase(measurements, {interval.end - warm_up, Duration::max()})},
            {"confirmed_per_second", make_figure(confirmed_per_second)},
            {"admitted_excess_ms",
             summarize_histogram(measurements.others_during_fault.excess.copy_finite_values())}}},
          {"recovery_ms", make_figure(compute_recovery_ms(outcome, 0, outages[0].shards))},
          {"normal_latency_after_ms",
           make_figure(compute_normal_latency_ms(measurements, interval.end - warm_up))},
          {"rollback_count", measurements.get_total().counts.revoked_provisionals},
          {"others",
           {{"excess_ms", summarize_histogram(measurements.others_during_fault.excess)},
            {"excess_before_fault_ms", summarize_histogram(measurements.others_before_fault.excess)},
            {"rollback_count", others_rollback_count}}}};
}

Json summarize_parameters(const ClusterConfig& config, const RunPlan& plan) {
  Json cluster = {{"nodes", config.nodes.size()},
                  {"shards", config.shard_count},
                  {"tls", !config.tls_directory.empty()},
                  {"leader_site", config.leader_site ? Json(config.sites[*config.leader_site].name) : Json()},
                  {"disabled_rules", Json::array()}};
  for (const auto& [name, rule] : get_scheduling_rule_names()) {
    if (!(config.protocol.scheduling.*rule)) cluster["disabled_rules"].push_back(name);
  }
  return {{"format_version", kFormatVersion},
          {"workload", plan.workload_name},
          {"rate", plan.rate},
          {"duration_s", plan.duration_ms / 1000.0},
          {"warm_up_s", plan.warm_up_ms / 1000.0},
          {"accounts", plan.account_count},
          {"seed", plan.seed},
          {"request_ids", plan.has_random_request_ids ? "random" : "uuidv7"},
          {"generators_per_site", plan.generators_per_site},
          {"cluster", cluster}};
}

Json summarize_audit(const RunOutcome& outcome) {
  const AuditReport& audit = outcome.audit;
  return {{"accounts", audit.account_count},
          {"expected_total", audit.expected_total},
          {"actual_total", audit.actual_total},
          {"history_entries", audit.entry_count},
          {"request_ids", audit.request_count},
          {"running_balances", audit.running_balance_count},
          {"open_holds", audit.open_hold_count},
          {"snapshot_reads", audit.snapshot_read_count},
          {"limit_rejections", audit.limit_rejection_count},
          {"seconds", make_figure(outcome.audit_seconds)},
          {"error_count", audit.errors.count},
          {"errors", audit.errors.messages}};
}

}  // namespace

Json summarize_run(const ClusterConfig& config, const RunOutcome& outcome) {
  Json summary = summarize_parameters(config, outcome.plan);
  summary["audit_passed"] = outcome.audit.has_passed();
  summary["audit"] = summarize_audit(outcome);
  if (!outcome.audit.has_passed()) return summary;

  const Measurements& measurements = outcome.measurements;
  uint64_t confirmed_count = 0;
  for (const TimeBucket& bucket : measurements.buckets) confirmed_count += bucket.confirmed_count;
  summary["load_s"] = make_figure(outcome.load_seconds.value_or(kNoData));
  summary["confirmed_per_second"] =
      make_ratio(static_cast<double>(confirmed_count) * 1000, outcome.plan.duration_ms);
  summary.update(summarize_group(measurements.get_total()));
  summary["failed_sends_by_cause"] = summarize_failed_sends(measurements);
  summary["refused"] = {{"count", measurements.refusal_latency.get_count()},
                        {"latency_ms", summarize_histogram(measurements.refusal_latency)}};
  if (outcome.plan.fault.kind != FaultKind::kNone) summary.update(summarize_fault(config, outcome));
  summary.update(summarize_resources(outcome, confirmed_count));
  const Workload workload = outcome.plan.make_workload();
  summary["classes"] = summarize_classes(workload, measurements);
  add_breakdowns(workload, measurements, summary);
  summary["client_sites"] = summarize_client_sites(config.sites, measurements);
  summary["routes"] = summarize_routes(config.sites, measurements);
  summary["time_series"] = summarize_time_series(outcome);
  return summary;
}

Json make_figure(double value) {
  if (std::isnan(value)) return nullptr;
  if (std::isinf(value)) return "infinite";
  return std::round(value * 1000) / 1000;
}

double get_figure(const Json& figure) {
  if (figure.is_null()) return kNoData;
  return figure == "infinite" ? kInfinity : figure.get<double>();
}

}  // namespace tideline::bench
