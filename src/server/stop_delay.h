// Postpones a planned stop that would leave a shard without two replicas that have caught up.
#pragma once

#include <absl/functional/function_ref.h>

#include "server/runtime/node_runtime.h"

namespace tideline {

// Returns once no shard needs the node, or after ServerLimits::max_stop_delay. The node serves meanwhile.
// `wait_for_cancellation` sleeps for the given time, and returns true to end the delay.
void delay_stop_while_needed(NodeRuntime& runtime, absl::FunctionRef<bool(Duration)> wait_for_cancellation);

}  // namespace tideline
