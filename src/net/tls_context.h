// The one rule by which Tideline's programs load TLS files and judge certificate chains.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <string_view>

#include "net/certificates.h"
#include "net/openssl_handles.h"
#include "net/tls_files.h"

namespace tideline::net {

// These bound what a node decodes for a peer or a client that it has not authenticated yet.
constexpr size_t kMaxChainLength = 5;
constexpr size_t kMaxChainBytes = size_t{16} << 10;

// Returns a context that trusts only files.ca_certificate, which must have a certificate, and that has the
// chain of files.certificate with its key. Its verifications refuse files.revoked_serials.
absl::StatusOr<OpenSslHandle<SSL_CTX>> load_tls_context(const TlsFiles& files);

// Returns the certificates in `text`, up to the first malformed one.
OpenSslHandle<STACK_OF(X509)> parse_pem_certificates(std::string_view text);

// See find_certificate_identity.
std::optional<CertificateIdentity> read_certificate_identity(const X509* certificate);

// Returns the first expiry of a certificate in `chain`, since the Unix epoch.
std::chrono::seconds find_first_expiry(const STACK_OF(X509) * chain);

struct ChainVerdict {
  absl::Status status;
  // That of the path to the authority, or of as much of it as exists.
  std::chrono::seconds expiry{0};
};

// Verifies that `certificate` may authenticate a TLS client now, against the authorities of `context`.
ChainVerdict verify_chain(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates);
// The same for the certificate of `context` itself.
ChainVerdict verify_own_chain(SSL_CTX* context);

}  // namespace tideline::net
