// What a node or an archiver does on SIGHUP.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "config/cluster_config.h"

namespace tideline {

// Reads the access rules from the file of `config` again, passes them to `apply_rules` unless the file is
// invalid, and logs the result.
void reload_access_rules(const ClusterConfig& config,
                         absl::FunctionRef<absl::Status(const AccessRules&)> apply_rules);

// Whether the last reload_access_rules of this process has failed. Thread-safe.
bool has_failed_access_reload();

}  // namespace tideline
