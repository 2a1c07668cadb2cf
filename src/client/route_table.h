// Guesses which node of the client's site leads a transaction's origin. It is only a hint: any node accepts
// any request, so a shard that has moved or split since the description costs one more hop inside the site.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

class RouteTable {
 public:
  RouteTable() = default;
  // Uses the nodes of `site` whose addresses are among `endpoints`, if there are at least two.
  RouteTable(const v1::ClusterDescription& description, const std::string& site,
             const std::vector<std::string>& endpoints);

  // The addresses of those nodes.
  const std::vector<std::string>& get_targets() const { return targets_; }
  // `operations` are fields of a v1::Transaction. Returns the index of the target that is the home of the
  // first of their partitions that has one.
  std::optional<size_t> find_target(std::string_view operations) const;

 private:
  struct Route {
    std::string prefix;
    // One for each shard of the route.
    std::vector<std::optional<uint16_t>> target_indexes;
  };

  std::optional<size_t> find_partition_target(std::string_view partition) const;

  std::vector<std::string> targets_;
  // The longest prefix is first.
  std::vector<Route> routes_;
};

}  // namespace tideline::client
