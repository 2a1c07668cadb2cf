// The certificates of a cluster, and the ones with which the commands authenticate.
#pragma once

#include <filesystem>
#include <optional>

#include "config/cluster_config.h"
#include "net/certificates.h"
#include "tideline/options.h"

namespace tideline {

// An empty `name` means "admin".
CertificateIdentity make_admin_identity(const std::string& name = "");

// Returns the requests for the certificates that create_cluster_certificates lists.
std::vector<CertificateRequest> make_certificate_requests(const ClusterConfig& config);

// Creates in `directory` whatever is missing of the authority, a certificate for each node of `config`, the
// client certificate "client" and the admin certificate "admin". Throws std::runtime_error.
void create_cluster_certificates(const ClusterConfig& config, const std::filesystem::path& directory);

// Returns the files of the client certificate `name` (empty: "client") in `tls_directory`, or none if that
// path is empty. An admin is a client too, so if those are absent, it returns the admin certificate of
// `name`.
std::optional<client::TlsOptions> find_client_tls_options(const std::filesystem::path& tls_directory,
                                                          const AccessRules& access,
                                                          const std::string& name = "");

}  // namespace tideline
