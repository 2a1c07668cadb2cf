#pragma once

#include "admin/retention_client.h"
#include "cli/connection_flags.h"

namespace tideline {

inline RetentionClient make_retention_client(const ConnectionFlags& flags) {
  ConnectionTarget target = flags.resolve_target();
  if (!target.config) return {target.endpoints, target.tls_directory, target.identity};
  target.config->tls_directory = target.tls_directory;
  return RetentionClient(*target.config, target.identity);
}

}  // namespace tideline
