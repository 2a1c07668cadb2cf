// Guesses which node of a site is the best gateway for a transaction. It is only a hint: any node accepts any
// request, so a shard that has moved or split since the description costs one more hop inside the site.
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
  // first of their partitions that has one, or else the first that has a copy. That copy may lead the shard
  // while its home site is lost.
  std::optional<size_t> find_target(std::string_view operations) const;

 private:
  struct Copy {
    uint16_t target_index = 0;
    bool is_home = false;
  };
  struct Route {
    std::string prefix;
    // One for each shard of the route.
    std::vector<std::optional<Copy>> copies;
  };

  std::optional<Copy> find_copy(std::string_view partition) const;

  std::vector<std::string> targets_;
  // The longest prefix is first.
  std::vector<Route> routes_;
};

}  // namespace tideline::client
