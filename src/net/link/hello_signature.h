// Authenticates the first message of a handshake, which TLS itself leaves anonymous. Without it, any host
// could send hellos in a peer's name, and so displace that peer's handshakes.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "net/openssl_handles.h"

namespace tideline::net {

// Returns a proof: the certificate chain of `context`, and a signature of `content` with its private key.
std::string sign_hello(SSL_CTX* context, std::string_view content);
// Returns the signer's certificate, if an authority of `context` issued it and the proof is for `content`.
absl::StatusOr<OpenSslHandle<X509>> verify_hello(SSL_CTX* context, std::string_view content,
                                                 std::string_view proof);

}  // namespace tideline::net
