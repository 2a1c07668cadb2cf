// A cluster version names the encodings that the nodes of a cluster exchange.
#pragma once

#include <cstdint>

namespace tideline {

using ClusterVersion = uint16_t;

// Introduced by release 0.3.0.
constexpr ClusterVersion kVersion5 = 5;

}  // namespace tideline
