#include "admin/cluster_certificates.h"

#include "base/throw_on_error.h"

namespace tideline {
namespace {

CertificateIdentity make_client_identity() { return {CertificateRole::kClient, "client"}; }

}  // namespace

CertificateIdentity make_admin_identity(const std::string& name) {
  return {CertificateRole::kAdmin, name.empty() ? "admin" : name};
}

std::vector<CertificateRequest> make_certificate_requests(const ClusterConfig& config) {
  std::vector<CertificateRequest> requests = {{make_client_identity()}, {make_admin_identity()}};
  for (const NodeConfig& node : config.nodes) {
    requests.push_back({{CertificateRole::kNode, node.name}, {node.client.advertised.host}});
  }
  return requests;
}

void create_cluster_certificates(const ClusterConfig& config, const std::filesystem::path& directory) {
  throw_on_error(create_certificates(directory, make_certificate_requests(config)).status());
}

std::optional<client::TlsOptions> find_client_tls_options(const std::filesystem::path& tls_directory,
                                                          const AccessRules& access,
                                                          const std::string& name) {
  if (tls_directory.empty()) return std::nullopt;
  TlsFiles files =
      get_tls_files(tls_directory, name.empty() ? make_client_identity()
                                                : CertificateIdentity{CertificateRole::kClient, name});
  if (const TlsFiles admin_files = get_tls_files(tls_directory, make_admin_identity(name));
      !std::filesystem::exists(files.certificate) && std::filesystem::exists(admin_files.certificate))
    files = admin_files;
  return client::TlsOptions{files.ca_certificate, files.certificate, files.private_key, "",
                            access.revoked_serials};
}

}  // namespace tideline
