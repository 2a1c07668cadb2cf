// The keys of the gRPC metadata that nodes send.
#pragma once

namespace tideline {

// In the trailing metadata of a GetStatus call that is UNAVAILABLE because a worker did not report in time.
constexpr const char* kUnresponsiveWorkerKey = "tideline-unresponsive-worker";

}  // namespace tideline
