// Guards the streams that each hold a synchronous thread of gRPC, for as long as their caller likes.
#pragma once

#include <grpcpp/support/server_interceptor.h>

#include <memory>

namespace tideline {

class Authorizer;

constexpr int kMaxReflectionCallCount = 16;

// Its interceptors cancel a reflection call whose caller `authorizer` refuses, whose request is large, or
// that exceeds kMaxReflectionCallCount. They also cancel reflection and feed calls within about a second
// after their caller has lost its access, because a handler that is blocked in a read or a write cannot
// notice that. `authorizer` must outlive the server.
std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> make_stream_guard_factory(
    Authorizer& authorizer);

}  // namespace tideline
