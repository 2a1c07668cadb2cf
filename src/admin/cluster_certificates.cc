#include "admin/cluster_certificates.h"

namespace tideline {

std::vector<CertificateRequest> make_certificate_requests(const ClusterConfig& config) {
  std::vector<CertificateRequest> requests = {{{CertificateRole::kClient, "client"}},
                                              {{CertificateRole::kAdmin, "admin"}}};
  for (const NodeConfig& node : config.nodes) {
    requests.push_back({{CertificateRole::kNode, node.name}, {node.client.advertised.host}});
  }
  return requests;
}

void create_cluster_certificates(const ClusterConfig& config, const std::filesystem::path& directory) {
  const auto files = create_certificates(directory, make_certificate_requests(config));
  if (!files.ok()) throw std::runtime_error(std::string(files.status().message()));
}

}  // namespace tideline
