// A cluster version names the encodings that the nodes of a cluster exchange. Each release also supports the
// version of the previous release, so that nodes can be upgraded one at a time.
#pragma once

#include <cstdint>

namespace tideline {

using ClusterVersion = uint16_t;

// Introduced by release 0.3.0. Earlier releases negotiate no version.
constexpr ClusterVersion kVersion5 = 5;
// Introduced by release 0.4.0.
constexpr ClusterVersion kVersion6 = 6;

constexpr ClusterVersion kOldestClusterVersion = kVersion5;
constexpr ClusterVersion kNewestClusterVersion = kVersion6;

// The versions of one node, with oldest <= active <= newest. It decodes all from `oldest` to `newest`.
struct ClusterVersions {
  ClusterVersion oldest = kOldestClusterVersion;
  // The version of what the node sends. It may rise only once every node of the cluster supports the new one,
  // and never falls.
  ClusterVersion active = kOldestClusterVersion;
  ClusterVersion newest = kNewestClusterVersion;

  bool is_supported(ClusterVersion version) const { return version >= oldest && version <= newest; }
  // True if each of the two nodes decodes what the other sends.
  bool is_compatible_with(const ClusterVersions& other) const {
    return is_supported(other.active) && other.is_supported(active);
  }
  void visit_fields(auto& visit) { visit(oldest, active, newest); }
};

}  // namespace tideline
