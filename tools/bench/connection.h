#pragma once

#include "config/cluster_config.h"
#include "tideline/options.h"

namespace tideline::bench {

// Returns the options of a client at `site`. Clients with consecutive values of `client_index` prefer
// different nodes of the site.
client::ClientOptions make_client_options(const ClusterConfig& config, SiteId site, uint32_t client_index);

// Returns the number of nodes at `site` that clients connect to.
size_t count_gateways(const ClusterConfig& config, SiteId site);

}  // namespace tideline::bench
