// The sends of a replay, drawn and encoded before any of them runs.
#pragma once

#include <string>
#include <vector>

#include "bench/workload/account_space.h"

namespace tideline::replay {

// The wall clock at the virtual time 0.
constexpr Duration kInitialWallClock = std::chrono::seconds(1'800'000'000);

struct Send {
  // From the start of the traffic.
  Duration arrival_time{0};
  Duration floor{0};
  SiteId site = 0;
  ShardId start_shard = 0;
  // As the front end passes it to a worker.
  std::string transaction;
};

struct Traffic {
  // They store the initial balances of the accounts that `sends` touch, and of no others.
  std::vector<Send> loads;
  // In the order of their arrival.
  std::vector<Send> sends;
};

struct TrafficOptions {
  std::string workload = "payments";
  double rate = 1'000'000;
  uint32_t account_count = 40'000'000;
  uint64_t seed = 1;
};

// Draws the first send of each arrival within `duration`. Throws std::runtime_error if the workload has
// interactive transactions.
Traffic draw_traffic(const ClusterConfig& config, const TrafficOptions& options, Duration duration);

}  // namespace tideline::replay
