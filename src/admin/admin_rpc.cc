#include "admin/admin_rpc.h"

#include <grpcpp/create_channel.h>

namespace tideline {

bool is_refusal(const grpc::Status& status) {
  return !status.ok() && status.error_code() != grpc::UNAVAILABLE &&
         status.error_code() != grpc::DEADLINE_EXCEEDED && status.error_code() != grpc::CANCELLED;
}

std::string describe_failure(const grpc::Status& status) {
  const std::string& message = status.error_message();
  const size_t separator = status.error_code() == grpc::UNAVAILABLE ? message.rfind(": ") : std::string::npos;
  return separator == std::string::npos ? message : message.substr(separator + 2);
}

std::shared_ptr<grpc::Channel> create_admin_channel(
    const std::string& address, const std::shared_ptr<grpc::ChannelCredentials>& credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  return grpc::CreateCustomChannel(address, credentials, arguments);
}

}  // namespace tideline
