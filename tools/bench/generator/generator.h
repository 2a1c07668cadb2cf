// One load generator: the open-loop clients of one site, or a share of them.
#pragma once

#include <functional>

#include "bench/result_file.h"

namespace tideline::bench {

using ProgressHandler = std::function<void(const Progress&)>;

// Runs `plan` from its start time, calls `handle_progress` after each second, and returns when every arrival
// has ended. Throws std::runtime_error if the cluster is unreachable or not loaded.
// `prepare_client_thread` runs once on the thread that sends the requests.
GeneratorResult run_generator(
    const ClusterConfig& config, const RunPlan& plan, SiteId site, uint32_t generator_index,
    const ProgressHandler& handle_progress, const std::function<void()>& prepare_client_thread = [] {});

}  // namespace tideline::bench
