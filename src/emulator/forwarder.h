// A thread that forwards the datagrams to some of the nodes over emulated links.
#pragma once

#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "emulator/emulated_link.h"
#include "net/poller.h"

namespace tideline::emulator {

// A node to which a Forwarder delivers.
struct Destination {
  size_t node_index = 0;
  net::UdpSocket proxy_socket;
  // Indexed by sender.
  std::vector<EmulatedLink> links;
  // The earliest of the links.
  Time next_delivery_time = Time::max();

  // Creates the links from the nodes of `options` that it has none for.
  void create_links(const EmulatorOptions& options);
};

class Forwarder {
 public:
  // `options` must outlive the forwarder. `listen_addresses` are those of options.nodes.
  Forwarder(const EmulatorOptions& options, std::vector<net::SocketAddress> listen_addresses,
            std::vector<Destination> destinations);
  ~Forwarder();

  // Thread-safe. The node is the last of options.nodes. The forwarder delivers to it if it gets its
  // `destination`. Its links have no conditions until apply_rules.
  void add_node(const net::SocketAddress& listen_address, std::optional<Destination> destination);
  // Thread-safe. `rules` replace all others, including the base rules.
  void apply_rules(std::span<const LinkRule> rules);

 private:
  void run_loop(const std::stop_token& stop);
  // Returns whether there were any.
  bool receive_batches(Destination& destination);
  // Returns the next delivery time.
  Time deliver_batches();
  void deliver_batches(Destination& destination, Time now);

  const EmulatorOptions& options_;
  net::Poller poller_;
  // Guards the next three members.
  std::mutex mutex_;
  std::vector<net::SocketAddress> listen_addresses_;
  // At most the lowest delay of a link.
  Duration unpolled_duration_{0};
  std::vector<Destination> destinations_;
  std::vector<DelayedBatch> due_batches_;
  std::vector<net::DatagramBatch> outgoing_batches_;
  std::jthread thread_;
};

}  // namespace tideline::emulator
