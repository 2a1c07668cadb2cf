#include "client/socket_options.h"

#include <fcntl.h>
#include <grpc/support/sync.h>
#include <sys/socket.h>
#include <unistd.h>

#include "rpc/congestion_control.h"

namespace tideline::client {
namespace {

// ChannelArguments::SetSocketMutator is public, but gRPC does not install the header that defines its
// parameter. These types have the layout of grpc_socket_mutator, which tests/client/connection_test.cc
// verifies.
struct MutatorFunctions {
  bool (*configure_socket)(int descriptor, grpc_socket_mutator* mutator);
  int (*compare_mutators)(grpc_socket_mutator* first, grpc_socket_mutator* second);
  void (*destroy_mutator)(grpc_socket_mutator* mutator);
  // Replaces configure_socket unless it is null.
  bool (*configure_socket_by_usage)(const void* socket_info, grpc_socket_mutator* mutator);
};

struct Mutator {
  const MutatorFunctions* functions;
  gpr_refcount reference_count;
  // gRPC does not use the fields from here on.
  std::shared_ptr<ChannelSocket> socket;
};

// gRPC already orders the creation, the uses and the destruction of a mutator on its threads. This repeats
// that order where ThreadSanitizer can see it.
constinit std::mutex mutator_mutex;

constexpr MutatorFunctions kFunctions{
    .configure_socket =
        [](int descriptor, grpc_socket_mutator* mutator) {
          rpc::replace_bbr(descriptor);
          const std::lock_guard lock(mutator_mutex);
          if (const auto& socket = reinterpret_cast<Mutator*>(mutator)->socket)
            socket->assign_descriptor(descriptor);
          return true;
        },
    .compare_mutators = [](grpc_socket_mutator* first,
                           grpc_socket_mutator* second) { return (first > second) - (first < second); },
    .destroy_mutator =
        [](grpc_socket_mutator* mutator) {
          const std::lock_guard lock(mutator_mutex);
          delete reinterpret_cast<Mutator*>(mutator);
        },
    .configure_socket_by_usage = nullptr};

// Returns 0 unless `descriptor` is a socket.
uint64_t read_cookie(int descriptor) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  return getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

}  // namespace

void ChannelSocket::assign_descriptor(int descriptor) {
  const std::lock_guard lock(mutex_);
  descriptor_ = descriptor;
  cookie_ = read_cookie(descriptor);
}

void ChannelSocket::shut_down() {
  const std::lock_guard lock(mutex_);
  // The duplicate cannot become another socket between the check and the shutdown.
  const int duplicate = fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
  if (duplicate < 0) return;
  if (cookie_ != 0 && read_cookie(duplicate) == cookie_) shutdown(duplicate, SHUT_RDWR);
  close(duplicate);
}

void add_socket_options(grpc::ChannelArguments& arguments, std::shared_ptr<ChannelSocket> socket) {
  std::unique_lock lock(mutator_mutex);
  auto* const mutator = new Mutator{&kFunctions, {1}, std::move(socket)};
  lock.unlock();
  // SetSocketMutator takes the one reference.
  arguments.SetSocketMutator(reinterpret_cast<grpc_socket_mutator*>(mutator));
}

}  // namespace tideline::client
