// The clients of the commands that administer a cluster.
#pragma once

#include "admin/admin_client.h"
#include "admin/retention_client.h"
#include "admin/topology_client.h"
#include "cli/connection_flags.h"

namespace tideline {

AdminClient make_admin_client(const ConnectionFlags& flags);
RetentionClient make_retention_client(const ConnectionFlags& flags);
TopologyClient make_topology_client(const ConnectionTarget& target);

}  // namespace tideline
