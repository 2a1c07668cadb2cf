// The certificates and rules that one load has read.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <grpcpp/security/auth_context.h>

#include <memory>
#include <mutex>

#include "net/certificates.h"
#include "net/tls_context.h"
#include "server/access/permissions.h"
#include "server/access/server_credentials.h"

namespace tideline {

// Thread-safe.
class AccessPolicy {
 public:
  // Fails if `files` are unusable, or if `rules` need them and there are none.
  static absl::StatusOr<std::shared_ptr<AccessPolicy>> load_policy(
      const AccessRules& rules, const std::optional<TlsFiles>& files,
      const std::vector<std::string>& site_prefixes);

  // Returns null if nothing restricts the caller. Without `required_role`, every role is accepted.
  // With TLS and `requires_grants`, rules without any grant allow nothing, unless they have
  // allows_all_without_grants.
  absl::StatusOr<std::shared_ptr<const Permissions>> find_permissions(
      const std::optional<CertificateIdentity>& identity, std::optional<CertificateRole> required_role,
      bool requires_grants) const;

  // The others need TLS.
  const PemTexts& get_texts() const { return texts_; }
  absl::Status verify_own_chain() const { return net::verify_own_chain(tls_context_.get()).status; }
  net::ChainVerdict verify_chain(STACK_OF(X509) * chain) const {
    return net::verify_chain(tls_context_.get(), sk_X509_value(chain, 0), chain);
  }
  // Returns the first expiry in the caller's chain, since the Unix epoch, or else Unauthenticated.
  absl::StatusOr<std::chrono::seconds> verify_caller_chain(const grpc::AuthContext& auth_context);

 private:
  net::OpenSslHandle<SSL_CTX> tls_context_;
  PemTexts texts_;
  absl::flat_hash_map<std::string, std::shared_ptr<const Permissions>> permissions_by_name_;
  // Those of every caller of a cluster without grants.
  std::shared_ptr<const Permissions> default_permissions_;
  bool allows_all_without_grants_ = false;
  std::mutex mutex_;
  // By the PEM text of a verified chain. A verification costs as much as many calls.
  absl::flat_hash_map<std::string, std::chrono::seconds> expiries_;
};

// `expiry` counts from the Unix epoch.
bool is_past_expiry(std::chrono::seconds expiry);

}  // namespace tideline
