#pragma once

#include <grpcpp/server_builder.h>

namespace tideline {

constexpr int kMaxReflectionCallCount = 16;

// An open reflection call holds one of the synchronous threads, which Admin needs too, and its last request.
// This makes the server cancel the calls beyond kMaxReflectionCallCount, and those with a large request.
void limit_reflection_calls(grpc::ServerBuilder& builder);

}  // namespace tideline
