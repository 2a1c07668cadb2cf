// Decides what the certificate of a caller allows, and until when.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_context.h>

#include <mutex>

#include "net/certificates.h"
#include "net/tls_context.h"

namespace tideline {

struct CallerAccess {
  grpc::Status status;
  // When the first certificate of the caller's chain expires, since the Unix epoch.
  std::chrono::seconds expiry = std::chrono::seconds::max();

  bool has_expired() const;
};

class Authorizer {
 public:
  // Returns the credentials of a server whose callers this object checks. Without `files`, callers have no
  // identities, and every call is permitted.
  absl::StatusOr<std::shared_ptr<grpc::ServerCredentials>> make_credentials(
      const std::optional<TlsFiles>& files);

  // Fails with PERMISSION_DENIED unless the caller's certificate has `role` or the role admin, and with
  // UNAUTHENTICATED once its chain has expired, which the handshake checks only once. Thread-safe.
  CallerAccess check_caller(const grpc::ServerContext& context, CertificateRole role);

 private:
  CallerAccess check_chain(const grpc::AuthContext& auth_context);

  net::OpenSslHandle<SSL_CTX> tls_context_;
  std::mutex mutex_;
  // By the PEM text of a verified chain. A verification costs as much as many calls.
  absl::flat_hash_map<std::string, std::chrono::seconds> expiries_;
};

}  // namespace tideline
