#include "cli/connection_flags.h"

#include <fmt/core.h>

#include "cluster/local_cluster.h"

namespace tideline {

void ConnectionFlags::add_options(CLI::App& command) {
  auto* directory_option =
      command.add_option("--dir", cluster_directory, "Directory of a local cluster")->type_name("DIR");
  auto* config_option = command.add_option("--config", config_file, "Cluster file")
                            ->type_name("FILE")
                            ->excludes(directory_option);
  auto* endpoint_option =
      command.add_option("--endpoint", endpoints, "Client address of a node; repeat it for failover")
          ->type_name("HOST:PORT")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->excludes(directory_option, config_option);
  command.add_option("--site", site, "Site to connect to first (default: the first site)")
      ->type_name("NAME")
      ->excludes(endpoint_option);
  command
      .add_option("--tls-dir", tls_directory,
                  "Directory with the certificates (default: from the cluster file)")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  command.add_option("--identity", identity, "Name of the certificate to use (default: client or admin)")
      ->type_name("NAME")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
}

void ConnectionFlags::add_cluster_options(CLI::App& command) {
  add_options(command);
  command.remove_option(command.get_option("--site"));
}

bool ConnectionFlags::has_target() const {
  return !cluster_directory.empty() || !config_file.empty() || !endpoints.empty();
}

ConnectionTarget ConnectionFlags::resolve_target() const {
  if (!has_target()) throw std::runtime_error("no cluster is given; pass --dir, --config or --endpoint");
  ConnectionTarget target;
  for (const std::string& endpoint : endpoints) {
    const std::optional<Address> address = parse_address(endpoint);
    if (!address)
      throw std::runtime_error(fmt::format("--endpoint: expected HOST:PORT, found \"{}\"", endpoint));
    target.endpoints.push_back(address->to_string());
  }
  if (endpoints.empty()) {
    const ClusterConfig& config = target.config.emplace(
        read_cluster_config(config_file.empty() ? LocalCluster::find_config_file(cluster_directory)
                                                : std::filesystem::path(config_file)));
    target.endpoints = config.get_client_endpoints(site.empty() ? SiteId{0} : config.get_site_id(site));
    target.tls_directory = config.tls_directory;
  }
  if (!tls_directory.empty()) target.tls_directory = tls_directory;
  if (target.config) target.config->tls_directory = target.tls_directory;
  if (!identity.empty() && target.tls_directory.empty())
    throw std::runtime_error("--identity requires --tls-dir, or tls_directory in the cluster file");
  target.identity = identity;
  return target;
}

}  // namespace tideline
