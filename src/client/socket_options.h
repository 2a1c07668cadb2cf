#pragma once

#include <grpcpp/support/channel_arguments.h>

namespace tideline::client {

// Makes channels with `arguments` call rpc::replace_bbr on each socket before it connects.
void add_socket_options(grpc::ChannelArguments& arguments);

}  // namespace tideline::client
