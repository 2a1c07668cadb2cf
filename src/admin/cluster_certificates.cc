#include "admin/cluster_certificates.h"

#include "net/certificates.h"

namespace tideline {

void create_cluster_certificates(const ClusterConfig& config, const std::filesystem::path& directory) {
  std::vector<CertificateRequest> requests = {{{CertificateRole::kClient, "client"}},
                                              {{CertificateRole::kAdmin, "admin"}}};
  for (const NodeConfig& node : config.nodes) {
    requests.push_back({{CertificateRole::kNode, node.name}, {node.client.advertised.host}});
  }
  const auto files = create_certificates(directory, requests);
  if (!files.ok()) throw std::runtime_error(std::string(files.status().message()));
}

}  // namespace tideline
