#pragma once

#include <grpcpp/support/server_interceptor.h>

#include <memory>

namespace tideline {

constexpr int kMaxReflectionCallCount = 16;

// An open reflection call holds one of the synchronous threads, which Admin needs too, and its last request.
// These interceptors cancel the calls beyond kMaxReflectionCallCount, and those with a large request.
std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> make_reflection_limiter_factory();

}  // namespace tideline
