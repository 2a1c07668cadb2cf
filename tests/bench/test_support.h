#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/run_plan.h"
#include "cluster/local_config.h"

namespace tideline::bench {

constexpr SiteId kVirginia = 0;
constexpr SiteId kOregon = 1;
constexpr SiteId kTokyo = 3;

// The default five sites and 64 shards, with no processes.
inline ClusterConfig make_test_config() { return make_local_config({}, {}); }

inline RunPlan make_test_plan(const std::string& workload_name) {
  return {.workload_name = workload_name,
          .workload_source = read_workload(workload_name).source,
          .account_count = 1000,
          .rate = 500,
          .duration_ms = 1000,
          .seed = 1};
}

inline auto throws_with(const std::string& text) {
  return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text));
}

}  // namespace tideline::bench
