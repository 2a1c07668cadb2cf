// A condition of the emulated network.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace tideline {

// Applies to datagrams from the nodes that `from` selects to the nodes that `to` selects. A selector is a
// node name, a site name, or "*" for all nodes. Where several rules apply to a link, delays and jitters add
// up, losses are independent, the lowest bandwidth holds, and any rule can block it.
struct LinkRule {
  // Setting a rule replaces the rule with the same name.
  std::string name;
  std::string from = "*";
  std::string to = "*";
  // Also applies from `to` to `from`.
  bool is_bidirectional = false;
  // Applies only between nodes of different sites.
  bool is_wan_only = false;
  // One way.
  Duration delay{0};
  // A uniformly random extra delay of up to this much. It does not reorder datagrams.
  Duration jitter{0};
  // For each datagram, from 0 to 1.
  double loss_probability = 0;
  // For each pair of nodes and direction. Zero is unlimited.
  uint64_t bytes_per_second = 0;
  // Drops every datagram, also those that are in flight when the rule is set.
  bool is_blocked = false;
  // Applies `delay` and `is_blocked` to both directions of the client connections of `to`, and to no
  // datagram.
  bool is_for_clients = false;

  bool operator==(const LinkRule&) const = default;
};

}  // namespace tideline
