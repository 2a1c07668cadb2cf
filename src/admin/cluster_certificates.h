#pragma once

#include <filesystem>

#include "config/cluster_config.h"
#include "net/certificates.h"

namespace tideline {

// Returns the requests for the certificates that create_cluster_certificates lists.
std::vector<CertificateRequest> make_certificate_requests(const ClusterConfig& config);

// Creates in `directory` whatever is missing of the authority, a certificate for each node of `config`, the
// client certificate "client" and the admin certificate "admin". Throws std::runtime_error.
void create_cluster_certificates(const ClusterConfig& config, const std::filesystem::path& directory);

}  // namespace tideline
