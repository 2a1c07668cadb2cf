#include "server/access/access_reload.h"

#include <fmt/core.h>

#include "base/throw_on_error.h"
#include "server/logging.h"

namespace tideline {

void reload_access_rules(const ClusterConfig& config,
                         absl::FunctionRef<absl::Status(const AccessRules&)> apply_rules) {
  try {
    const ClusterConfig new_config = read_cluster_config(config.file);
    if (new_config.cluster_id != config.cluster_id) {
      throw ConfigError(fmt::format("{}: cluster_id is {}, expected {}", config.file.string(),
                                    new_config.cluster_id, config.cluster_id));
    }
    throw_on_error(apply_rules(new_config.access));
    log_event("access reloaded", {{"grant_count", new_config.access.grants.size()},
                                  {"revoked_count", new_config.access.revoked_serials.size()}});
  } catch (const std::runtime_error& error) {
    log_error_event("access reload failed; the previous grants and certificates stay",
                    {{"cause", error.what()}});
  }
}

}  // namespace tideline
