#include "config/sample_config.h"

#include "config/cluster_config.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

constexpr uint16_t kFirstPort = 7400;
constexpr uint16_t kPortsPerNode = 10;
constexpr char kIntroduction[] =
    R"(# A Tideline cluster file. Every node reads the same file; see configuration.md for all keys.
#
# For real hosts, replace the addresses and add, above the first table:
#   tls_directory = "/etc/tideline/tls"
# `tideline init` fixes the cluster id, the shard count and the prefixes. `tideline add-node` adds nodes and sites.

)";

}  // namespace

std::string format_sample_config(const std::string& cluster_id) {
  ClusterConfig config{
      .cluster_id = cluster_id, .sites = make_default_sites(), .permitted_sites = {std::string(kAllSites)}};
  for (SiteId site = 0; site < config.sites.size(); ++site) {
    const auto make_endpoint = [&](int offset) {
      const Address address{.port = static_cast<uint16_t>(kFirstPort + kPortsPerNode * site + offset)};
      return Endpoint{address, address};
    };
    const std::string name = config.sites[site].name + "-1";
    config.nodes.push_back({.name = name,
                            .site = site,
                            .peer = make_endpoint(1),
                            .client = make_endpoint(0),
                            .metrics = make_endpoint(2),
                            .data_directory = "/var/lib/tideline/" + name});
  }
  return kIntroduction + format_cluster_config(config);
}

}  // namespace tideline
