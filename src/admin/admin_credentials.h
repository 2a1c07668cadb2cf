// How a command authenticates as an admin. `identity` names its certificate; empty means "admin". An empty
// `tls_directory` means no TLS. `access` has the revoked certificates of the cluster file, if the command has
// one.
#pragma once

#include <grpcpp/security/credentials.h>

#include <filesystem>

#include "config/access_rules.h"
#include "tideline/options.h"

namespace tideline {

std::optional<client::TlsOptions> find_admin_tls_options(const std::filesystem::path& tls_directory,
                                                         const std::string& identity,
                                                         const AccessRules& access);
// Throws std::runtime_error if a file is missing or invalid.
std::shared_ptr<grpc::ChannelCredentials> make_admin_credentials(const std::filesystem::path& tls_directory,
                                                                 const std::string& identity,
                                                                 const AccessRules& access = {});

// Like make_admin_credentials, with the certificate of the node `node_name`.
std::shared_ptr<grpc::ChannelCredentials> make_node_credentials(const std::filesystem::path& tls_directory,
                                                                const std::string& node_name,
                                                                const AccessRules& access);

}  // namespace tideline
