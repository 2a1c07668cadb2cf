// The unary calls with which commands reach the services of a node.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>
#include <grpcpp/security/credentials.h>

#include <memory>
#include <string>

#include "base/time.h"

namespace tideline {

// True if `status` is a failure that a repeated request would meet again. A node that stops cancels its
// calls.
bool is_refusal(const grpc::Status& status);

// Returns the cause of a failed call, such as "Connection refused", without gRPC's preceding details.
std::string describe_failure(const grpc::Status& status);

// A new channel for each call avoids gRPC's reconnection backoff, which would hide a restarted node.
std::shared_ptr<grpc::Channel> create_admin_channel(
    const std::string& address, const std::shared_ptr<grpc::ChannelCredentials>& credentials);

template <typename Stub, typename Request, typename Response>
grpc::Status call_method(const std::shared_ptr<grpc::Channel>& channel,
                         grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                         const Request& request, Response& response, Duration timeout) {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  return (Stub(channel).*method)(&context, request, &response);
}

}  // namespace tideline
