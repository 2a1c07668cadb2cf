#include "bench/connection.h"

#include <algorithm>

#include "admin/cluster_certificates.h"

namespace tideline::bench {

client::ClientOptions make_client_options(const ClusterConfig& config, SiteId site, uint32_t client_index) {
  client::ClientOptions options{.endpoints = config.get_client_endpoints(site),
                                .tls = find_client_tls_options(config.tls_directory, config.access),
                                .resend_budget = SIZE_MAX,
                                .cluster_id = config.cluster_id};
  if (const auto gateway_count = static_cast<ptrdiff_t>(count_gateways(config, site)); gateway_count > 0) {
    const auto first = options.endpoints.begin();
    std::rotate(first, first + client_index % gateway_count, first + gateway_count);
  }
  return options;
}

size_t count_gateways(const ClusterConfig& config, SiteId site) {
  return std::ranges::count_if(
      config.nodes, [&](const NodeConfig& node) { return node.site == site && !node.is_dedicated; });
}

}  // namespace tideline::bench
