#include "client/socket_options.h"

#include <grpc/support/sync.h>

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
};

constexpr MutatorFunctions kFunctions{
    .configure_socket =
        [](int descriptor, grpc_socket_mutator*) {
          rpc::replace_bbr(descriptor);
          return true;
        },
    .compare_mutators = [](grpc_socket_mutator*, grpc_socket_mutator*) { return 0; },
    .destroy_mutator = [](grpc_socket_mutator*) {},
    .configure_socket_by_usage = nullptr};

}  // namespace

void add_socket_options(grpc::ChannelArguments& arguments) {
  static Mutator mutator{&kFunctions, {1}};
  // SetSocketMutator consumes one reference.
  gpr_ref(&mutator.reference_count);
  arguments.SetSocketMutator(reinterpret_cast<grpc_socket_mutator*>(&mutator));
}

}  // namespace tideline::client
