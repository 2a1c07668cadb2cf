// The result of a run as JSON, which is also the input of the text and HTML reports.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/accounts/auditor.h"
#include "bench/generator/measurements.h"
#include "bench/local_usage.h"

namespace tideline::bench {

using Json = nlohmann::ordered_json;

// A rate is within the capacity if the p99 excess is at most this.
constexpr double kMaxExcessMs = 25;
// Within this p99 excess a cluster keeps up with its load, although its host may be too noisy for
// kMaxExcessMs.
constexpr double kMaxSustainedExcessMs = 500;

// Elections and the clients' failover should be over this long after a fault's start.
constexpr Duration kFailoverDuration = std::chrono::milliseconds(1500);

struct RunOutcome {
  RunPlan plan;
  Measurements measurements;
  AuditReport audit;
  std::optional<LocalUsage> local_usage;
  // How long after its planned start the fault was in force.
  Duration injection_delay{0};
  std::optional<double> load_seconds;
  // kColdStart: from the start of the nodes until every shard served.
  std::optional<double> restart_seconds;
  double audit_seconds = 0;
};

// docs/performance/benchmarks.md lists the fields. An infinite latency is the string "infinite", and a figure
// that has no data is null. A run that failed its audit has only its parameters and the audit.
Json summarize_run(const ClusterConfig& config, const RunOutcome& outcome);

// Convert between a number and its JSON form: "infinite" for infinity, and null for NaN.
Json make_figure(double value);
double get_figure(const Json& figure);

}  // namespace tideline::bench
