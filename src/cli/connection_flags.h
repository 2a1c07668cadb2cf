// The flags that tell a command which cluster to connect to.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/number_flags.h"
#include "config/cluster_config.h"

namespace tideline {

struct ConnectionTarget {
  AccessRules get_access_rules() const { return config ? config->access : AccessRules(); }

  // Client addresses ("host:port") in order of preference. Never empty.
  std::vector<std::string> endpoints;
  // Holds the certificates. Empty without TLS.
  std::filesystem::path tls_directory;
  // The name of the certificate. Empty means that of its role.
  std::string identity;
  // Set with --dir or --config. It has the same tls_directory.
  std::optional<ClusterConfig> config;
};

struct ConnectionFlags {
  std::string cluster_directory;
  std::string config_file;
  std::string site;
  std::vector<std::string> endpoints;
  std::string tls_directory;
  std::string identity;

  // Registers --dir, --config, --site, --endpoint, --tls-dir and --identity. This object must outlive the
  // parsing.
  void add_options(CLI::App& command);
  // Like add_options, without --site, for a command that contacts all nodes.
  void add_cluster_options(CLI::App& command);
  // True if --dir, --config or --endpoint was given.
  bool has_target() const;
  // Throws if the flags name no cluster, or an unknown site or a malformed address.
  ConnectionTarget resolve_target() const;
};

}  // namespace tideline
