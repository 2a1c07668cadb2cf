#include "cluster/ports.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <random>

#include "base/file_descriptor.h"

namespace tideline {
namespace {

constexpr int kBlockSize = 4;
constexpr int kFirstPort = 12'000;
constexpr int kEndPort = 32'768;
constexpr int kMaxAttemptCount = 10'000;

bool can_bind(int socket_type, uint16_t port) {
  const FileDescriptor descriptor(socket(AF_INET, socket_type | SOCK_CLOEXEC, 0));
  // Like the server, ignore connections in TIME_WAIT.
  const int reuses_address = socket_type == SOCK_STREAM ? 1 : 0;
  setsockopt(descriptor.get_descriptor(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof(reuses_address));
  const sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  return bind(descriptor.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// Nothing binds a new block until its node starts. So this process keeps a socket with the block's name until
// it exits, and other processes choose other blocks. Returns false if the name is taken.
bool reserve_block(int first_port) {
  static std::mutex mutex;
  static std::deque<FileDescriptor> reservations;
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // The leading zero byte selects the abstract namespace, which has no files.
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "tideline-ports-{}", first_port);
  if (bind(descriptor.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    return false;
  const std::lock_guard lock(mutex);
  reservations.push_back(std::move(descriptor));
  return true;
}

void set_port_block(NodeConfig& node, int first_port) {
  const auto make_address = [&](int offset) {
    return Address{.port = static_cast<uint16_t>(first_port + offset)};
  };
  node.client.listen = make_address(0);
  node.client.advertised.port = node.client.listen.port;
  node.metrics = {make_address(1), make_address(1)};
  node.peer = {make_address(2), make_address(3)};
}

bool has_free_block(const ClusterConfig& config, const NodeConfig& node) {
  const auto owner_count = std::ranges::count(config.nodes, node.client.listen,
                                              [](const auto& other) { return other.client.listen; });
  return node.client.listen.port != 0 && owner_count == 1 && is_port_free(node.peer.advertised) &&
         are_node_ports_free(node);
}

}  // namespace

bool is_port_free(const Address& address) {
  return can_bind(SOCK_STREAM, address.port) && can_bind(SOCK_DGRAM, address.port);
}

bool are_node_ports_free(const NodeConfig& node) {
  return is_port_free(node.client.listen) && is_port_free(node.peer.listen) &&
         (!node.metrics || is_port_free(node.metrics->listen));
}

void assign_free_ports(ClusterConfig& config) {
  for (NodeConfig& node : config.nodes) assign_free_ports(config, node);
}

void assign_free_ports(const ClusterConfig& config, NodeConfig& node) {
  std::random_device random;
  std::uniform_int_distribution<int> blocks(kFirstPort / kBlockSize, kEndPort / kBlockSize - 1);
  for (int attempt = 0; !has_free_block(config, node); ++attempt) {
    if (attempt == kMaxAttemptCount) {
      throw std::runtime_error(fmt::format("no free loopback ports from {} to {}", kFirstPort, kEndPort - 1));
    }
    if (const int first_port = blocks(random) * kBlockSize; reserve_block(first_port))
      set_port_block(node, first_port);
  }
}

}  // namespace tideline
