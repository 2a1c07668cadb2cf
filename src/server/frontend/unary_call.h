#pragma once

#include "server/frontend/call.h"

namespace tideline {

// Accepts calls of Tideline.Execute, LookUp and Describe, and of Health.Check, on the thread of
// `environment`, until the gRPC server shuts down.
void accept_unary_calls(CallEnvironment& environment);

}  // namespace tideline
