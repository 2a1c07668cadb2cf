// How the library, the commands and the archivers authenticate a node.
#pragma once

#include <grpcpp/security/credentials.h>

#include "tideline/options.h"

namespace tideline::client {

// A call with the result fails with UNAVAILABLE, before it sends anything, if the server's certificate is
// revoked. Throws std::invalid_argument if a file is unreadable or malformed, or if the key is not that of
// the certificate.
std::shared_ptr<grpc::ChannelCredentials> load_tls_credentials(const TlsOptions& tls);
// Updates and returns `previous`, which stays while the files are unusable, as in the middle of a renewal. A
// malformed revocation could mean any server, so all calls with the result then fail with UNAVAILABLE.
std::shared_ptr<grpc::ChannelCredentials> reload_tls_credentials(
    const TlsOptions& tls, std::shared_ptr<grpc::ChannelCredentials>& previous);

}  // namespace tideline::client
