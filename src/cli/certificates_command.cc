// `tideline certificates`.
#include <fmt/core.h>

#include <memory>

#include "admin/cluster_certificates.h"
#include "base/throw_on_error.h"
#include "cli/commands.h"

namespace tideline {
namespace {

struct CertificateFlags {
  std::string cluster_file;
  std::string output_directory;
  std::vector<std::string> client_names;
  std::vector<std::string> admin_names;
  int validity_days = kDefaultValidityDays;
};

void run_certificates(const CertificateFlags& flags) {
  std::vector<CertificateRequest> requests;
  std::filesystem::path directory = flags.output_directory;
  if (!flags.cluster_file.empty()) {
    const ClusterConfig config = read_cluster_config(flags.cluster_file);
    requests = make_certificate_requests(config);
    if (directory.empty()) directory = config.tls_directory;
  }
  for (const std::string& name : flags.client_names) requests.push_back({{CertificateRole::kClient, name}});
  for (const std::string& name : flags.admin_names) requests.push_back({{CertificateRole::kAdmin, name}});
  if (requests.empty())
    throw std::runtime_error("no certificate is requested: pass --config, --client or --admin");
  if (directory.empty()) {
    throw std::runtime_error(
        "no certificate directory: pass --tls-dir, or set tls_directory in the cluster file");
  }
  const auto files = get_value_or_throw(create_certificates(directory, requests, flags.validity_days));
  for (const std::filesystem::path& file : files) fmt::print("created {}\n", file.string());
  if (files.empty()) fmt::print("all requested certificates exist in {}\n", directory.string());
}

}  // namespace

void add_certificates_command(CLI::App& app) {
  const auto flags = std::make_shared<CertificateFlags>();
  CLI::App* command =
      app.add_subcommand("certificates", "Create the missing TLS certificates and their authority");
  command->add_option("--config", flags->cluster_file,
                      "Cluster file: requests a certificate for each node, one client and one admin");
  command->add_option("--tls-dir", flags->output_directory,
                      "Output directory (default: tls_directory of the cluster file)");
  command->add_option("--client", flags->client_names, "Names of further client certificates");
  command->add_option("--admin", flags->admin_names, "Names of further admin certificates");
  command->add_option("--days", flags->validity_days, "Validity of new certificates")->capture_default_str();
  command->callback([flags] { run_certificates(*flags); });
}

}  // namespace tideline
