// How a command authenticates as an admin. `identity` names its certificate; empty means "admin". An empty
// `tls_directory` means no TLS.
#pragma once

#include <grpcpp/security/credentials.h>

#include <filesystem>

#include "tideline/options.h"

namespace tideline {

std::optional<client::TlsOptions> find_admin_tls_options(const std::filesystem::path& tls_directory,
                                                         const std::string& identity);
// Throws std::runtime_error if a file is missing or invalid.
std::shared_ptr<grpc::ChannelCredentials> make_admin_credentials(const std::filesystem::path& tls_directory,
                                                                 const std::string& identity);

// Like make_admin_credentials, with the certificate of the node `node_name`.
std::shared_ptr<grpc::ChannelCredentials> make_node_credentials(const std::filesystem::path& tls_directory,
                                                                const std::string& node_name);

// True if `status` is a failure that a repeated request would meet again. A node that stops cancels its
// calls.
bool is_refusal(const grpc::Status& status);

// A new channel for each call avoids gRPC's reconnection backoff, which would hide a restarted node.
std::shared_ptr<grpc::Channel> create_admin_channel(
    const std::string& address, const std::shared_ptr<grpc::ChannelCredentials>& credentials);

}  // namespace tideline
