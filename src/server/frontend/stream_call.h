#pragma once

#include "server/frontend/call.h"

namespace tideline {

// Accepts calls of Tideline.ExecuteStream on the thread of `environment`, until the gRPC server shuts down.
void accept_stream_calls(CallEnvironment& environment);

}  // namespace tideline
