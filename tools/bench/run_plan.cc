#include "bench/run_plan.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/hash.h"

namespace tideline::bench {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kMsBeforeFault = 5000;
constexpr uint32_t kMsAfterFault = 10'000;

uint32_t get_fault_duration_ms(const FaultPlan& fault) {
  if (fault.duration_ms > 0) return fault.duration_ms;
  switch (fault.kind) {
    case FaultKind::kNodeFlap:
      return 80'000;
    case FaultKind::kNodeStarved:
    case FaultKind::kRebootBesideOutage:
    case FaultKind::kSiteLoss:
      return 30'000;
    case FaultKind::kSlowShard:
    case FaultKind::kPacketLoss:
      return 20'000;
    case FaultKind::kSiteRejoin:
      return 15'000;
    case FaultKind::kNodeCrash:
      return 8000;
    case FaultKind::kColdStart:
      return 5000;
    default:
      return 10'000;
  }
}

}  // namespace

const std::map<std::string, FaultKind>& get_fault_names() {
  static const std::map<std::string, FaultKind> names = {
      {"slow-shard", FaultKind::kSlowShard},       {"leader-crash", FaultKind::kLeaderCrash},
      {"leader-cutoff", FaultKind::kLeaderCutoff}, {"site-loss", FaultKind::kSiteLoss},
      {"packet-loss", FaultKind::kPacketLoss},     {"overload", FaultKind::kOverload},
      {"site-rejoin", FaultKind::kSiteRejoin},     {"node-crash", FaultKind::kNodeCrash},
      {"cold-start", FaultKind::kColdStart},       {"node-flap", FaultKind::kNodeFlap},
      {"node-starved", FaultKind::kNodeStarved},   {"reboot-beside-outage", FaultKind::kRebootBesideOutage},
  };
  return names;
}

std::string get_fault_name(FaultKind kind) {
  for (const auto& [name, named_kind] : get_fault_names()) {
    if (named_kind == kind) return name;
  }
  return "none";
}

bool is_shard_fault(FaultKind kind) {
  return kind == FaultKind::kSlowShard || kind == FaultKind::kLeaderCrash || kind == FaultKind::kLeaderCutoff;
}

bool is_node_fault(FaultKind kind) {
  return kind == FaultKind::kNodeCrash || kind == FaultKind::kNodeFlap || kind == FaultKind::kNodeStarved;
}

bool is_site_fault(FaultKind kind) {
  return kind == FaultKind::kSiteLoss || kind == FaultKind::kSiteRejoin ||
         kind == FaultKind::kRebootBesideOutage || is_node_fault(kind);
}

Workload RunPlan::make_workload() const {
  Workload workload = parse_workload(workload_source, workload_name);
  workload.has_random_request_ids = has_random_request_ids;
  return workload;
}

uint32_t RunPlan::count_connections(uint32_t generator_index) const {
  return std::max((connections_per_site + generator_index) / generators_per_site, 1U);
}

uint64_t RunPlan::get_run_id() const { return hash_bytes(encode(seed, start_unix_ms)); }

Time RunPlan::get_start_time() const {
  return read_monotonic_clock() + (milliseconds(start_unix_ms) - read_wall_clock());
}

Interval RunPlan::get_measured_interval() const {
  return {milliseconds(warm_up_ms), milliseconds(warm_up_ms + duration_ms)};
}

Interval RunPlan::get_fault_interval() const {
  if (fault.kind == FaultKind::kNone) return {};
  uint64_t length_ms = get_fault_duration_ms(fault);
  if (fault.duration_ms == 0) {
    length_ms = std::min(length_ms, length_ms * duration_ms / get_default_duration_ms(fault));
  }
  if (fault.kind == FaultKind::kColdStart) return {{}, milliseconds(length_ms)};
  const uint64_t lead_ms = (duration_ms - length_ms) * kMsBeforeFault / (kMsBeforeFault + kMsAfterFault);
  return {milliseconds(warm_up_ms + lead_ms), milliseconds(warm_up_ms + lead_ms + length_ms)};
}

void RunPlan::run_periodically(Interval interval, Duration period,
                               absl::FunctionRef<void(Duration)> action) const {
  const Time start_time = get_start_time();
  for (Duration time = interval.start;; time = std::min(time + period, interval.end)) {
    std::this_thread::sleep_until(start_time + time);
    action(time);
    if (time >= interval.end) return;
  }
}

uint32_t get_default_duration_ms(const FaultPlan& fault) {
  if (fault.kind == FaultKind::kNone) return 20'000;
  return kMsBeforeFault + get_fault_duration_ms(fault) + kMsAfterFault;
}

std::vector<ShardId> find_faulty_shards(const FaultPlan& fault, const Topology& topology) {
  if (is_shard_fault(fault.kind)) return {fault.shard};
  const std::vector<NodeId> failed_nodes = find_failed_nodes(fault, topology);
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (std::ranges::count(failed_nodes, topology.shards[shard].replicas[0]) > 0) shards.push_back(shard);
  }
  return shards;
}

std::vector<NodeId> find_failed_nodes(const FaultPlan& fault, const Topology& topology) {
  if (fault.kind == FaultKind::kLeaderCrash || fault.kind == FaultKind::kLeaderCutoff) {
    return {topology.shards[fault.shard].replicas[0]};
  }
  std::vector<NodeId> nodes;
  for (NodeId node = 0; is_site_fault(fault.kind) && node < topology.nodes.size(); ++node) {
    if (topology.nodes[node].site == fault.site) nodes.push_back(node);
  }
  if (is_node_fault(fault.kind)) nodes.resize(1);
  return nodes;
}

ShardId choose_faulty_shard(const Workload& workload, const AccountSpace& accounts, bool needs_merchant) {
  if (needs_merchant) {
    if (workload.merchant_count == 0) {
      throw std::runtime_error("--fault-merchant needs a merchant, but workload " + workload.name +
                               " has none");
    }
    return accounts.find_shard(accounts.get_merchant(0));
  }
  std::set<ShardId> hot_shards;
  for (SiteId site = 0; site < accounts.get_site_count(); ++site) {
    hot_shards.insert(accounts.find_shard(accounts.get_fee_account(site)));
  }
  for (uint32_t index = 0; index < workload.merchant_count; ++index) {
    hot_shards.insert(accounts.find_shard(accounts.get_merchant(index)));
  }
  for (ShardId shard = 0; shard < accounts.get_topology().shards.size(); ++shard) {
    if (!hot_shards.contains(shard)) return shard;
  }
  throw std::runtime_error(
      "every shard holds a merchant or a fee account: raise --shards, or choose one with --fault-shard");
}

}  // namespace tideline::bench
