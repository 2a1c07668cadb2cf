// Access to the TCP sockets that gRPC opens for a client.
#pragma once

#include <grpcpp/support/channel_arguments.h>

#include <memory>
#include <mutex>

namespace tideline::client {

// The last socket of one channel. gRPC owns its descriptor, and may close it at any time. Thread-safe.
class ChannelSocket {
 public:
  void assign_descriptor(int descriptor);
  // Ends the connection, if it still exists. gRPC cannot cancel a write that waits for TCP.
  void shut_down();

 private:
  std::mutex mutex_;
  int descriptor_ = -1;
  // SO_COOKIE, which tells the socket from a later one with the same descriptor.
  uint64_t cookie_ = 0;
};

// Makes the channel of `arguments` avoid BBR, and report its sockets to `socket` unless that is null.
void add_socket_options(grpc::ChannelArguments& arguments, std::shared_ptr<ChannelSocket> socket);

}  // namespace tideline::client
