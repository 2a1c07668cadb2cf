#include "cli/admin_clients.h"

#include "admin/admin_credentials.h"

namespace tideline {

AdminClient make_admin_client(const ConnectionFlags& flags) {
  const ConnectionTarget target = flags.resolve_target();
  if (!target.config) return {target.endpoints, target.tls_directory, target.identity};
  return AdminClient(*target.config, target.identity);
}

RetentionClient make_retention_client(const ConnectionFlags& flags) {
  const ConnectionTarget target = flags.resolve_target();
  if (!target.config) return {target.endpoints, target.tls_directory, target.identity};
  return RetentionClient(*target.config, target.identity);
}

TopologyClient make_topology_client(const ConnectionTarget& target) {
  auto credentials = make_admin_credentials(target.tls_directory, target.identity, target.get_access_rules());
  if (target.config) return {*target.config, std::move(credentials)};
  return {target.endpoints, std::move(credentials)};
}

}  // namespace tideline
