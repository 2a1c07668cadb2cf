// The parameters of one run, on which all of its generators agree.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/codec.h"
#include "bench/workload/account_space.h"

namespace tideline::bench {

enum class FaultKind : uint8_t {
  kNone,
  kSlowShard,
  kLeaderCrash,
  kLeaderCutoff,
  kSiteLoss,
  kPacketLoss,
  kOverload,
  kSiteRejoin,
  kNodeCrash,
  kColdStart,
  kNodeFlap,
  kNodeStarved,
  kRebootBesideOutage,
  kLast = kRebootBesideOutage,
};

const std::map<std::string, FaultKind>& get_fault_names();
std::string get_fault_name(FaultKind kind);
bool is_shard_fault(FaultKind kind);
// True for the faults of a site's first node, which are site faults too.
bool is_node_fault(FaultKind kind);
bool is_site_fault(FaultKind kind);

constexpr double kOverloadFactor = 2.5;

struct FaultPlan {
  FaultKind kind = FaultKind::kNone;
  // The target of a shard fault, and that of a site fault.
  ShardId shard = 0;
  SiteId site = 0;
  // Zero means the default of the kind, shortened if the run is too short for it.
  uint32_t duration_ms = 0;

  TIDELINE_FIELDS(kind, shard, site, duration_ms)
};

// A half-open interval of the time since the start of a run.
struct Interval {
  Duration start{0};
  Duration end{0};

  bool contains_time(Duration time) const { return time >= start && time < end; }
};

struct RunPlan {
  std::string workload_name;
  std::string workload_source;
  bool has_random_request_ids = false;
  uint32_t account_count = 0;
  // Arrivals per second over all sites.
  uint32_t rate = 0;
  uint32_t warm_up_ms = 0;
  uint32_t duration_ms = 0;
  uint64_t seed = 0;
  // The start of the warm-up.
  uint64_t start_unix_ms = 0;
  uint32_t generators_per_site = 1;
  FaultPlan fault;
  // For each request, over all of its sends.
  uint32_t timeout_ms = 20'000;
  // Divided among the site's generators, each of which has at least one.
  uint32_t connections_per_site = 0;

  Workload make_workload() const;
  uint32_t count_connections(uint32_t generator_index) const;
  // Tells runs on one cluster apart, also if they have the same seed.
  uint64_t get_run_id() const;
  // Returns the start on this machine's monotonic clock.
  Time get_start_time() const;
  Interval get_measured_interval() const;
  // Empty without a fault. That of kColdStart is the start of the run, when the caches are cold.
  Interval get_fault_interval() const;
  // Calls `action` at the start of `interval`, after every `period`, and at its end, with the time of each.
  void run_periodically(Interval interval, Duration period, absl::FunctionRef<void(Duration)> action) const;

  TIDELINE_FIELDS(workload_name, workload_source, has_random_request_ids, account_count, rate, warm_up_ms,
                  duration_ms, seed, start_unix_ms, generators_per_site, fault, timeout_ms,
                  connections_per_site)
};

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// The default length of a run with `fault`: the fault, and healthy periods before and after it.
uint32_t get_default_duration_ms(const FaultPlan& fault);

// Returns the shards that count as faulty.
std::vector<ShardId> find_faulty_shards(const FaultPlan& fault, const Topology& topology);
// Returns the nodes that replicate nothing during the fault.
std::vector<NodeId> find_failed_nodes(const FaultPlan& fault, const Topology& topology);
// Returns a shard with a merchant, or else one without a merchant or fee account. Throws if there is none.
ShardId choose_faulty_shard(const Workload& workload, const AccountSpace& accounts, bool needs_merchant);

}  // namespace tideline::bench
