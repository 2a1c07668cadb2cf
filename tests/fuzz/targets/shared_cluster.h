// The cluster that consecutive inputs of a fuzz target share, because starting one costs as much as hundreds
// of inputs. Its state is a function of the inputs since its start, so those reproduce a crash.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string_view>

#include "fuzz/targets/busy_cluster.h"

namespace tideline::fuzz {

// Calls `apply_input` and returns its result. The cluster is replaced after it has run for a fixed simulated
// time, and after an exception, which this passes on.
bool run_on_shared_cluster(std::string_view input, absl::FunctionRef<bool(BusyCluster&)> apply_input);

// The next input gets a new cluster.
void discard_shared_cluster();

// From the next cluster on, `file` holds the length-prefixed inputs of the current one.
void log_shared_cluster_inputs(const std::filesystem::path& file);

}  // namespace tideline::fuzz
