#include "server/access/access_reload.h"

#include <fmt/core.h>

#include <atomic>

#include "base/throw_on_error.h"
#include "server/logging.h"

namespace tideline {
namespace {

std::atomic<bool> has_last_reload_failed = false;

}  // namespace

bool has_failed_access_reload() { return has_last_reload_failed; }

void reload_access_rules(const ClusterConfig& config,
                         absl::FunctionRef<absl::Status(const AccessRules&)> apply_rules) {
  try {
    const ClusterConfig new_config = read_cluster_config(config.file);
    if (new_config.cluster_id != config.cluster_id) {
      throw ConfigError(fmt::format("{}: cluster_id is {}, expected {}", config.file.string(),
                                    new_config.cluster_id, config.cluster_id));
    }
    throw_on_error(apply_rules(new_config.access));
    has_last_reload_failed = false;
    log_event("access reloaded", {{"grant_count", new_config.access.grants.size()},
                                  {"revoked_count", new_config.access.revoked_serials.size()}});
  } catch (const std::runtime_error& error) {
    has_last_reload_failed = true;
    log_error_event("access reload failed; the previous grants and certificates stay",
                    {{"cause", error.what()}});
  }
}

}  // namespace tideline
