#include "server/frontend/authorization.h"

#include <fmt/core.h>
#include <grpc/grpc_security_constants.h>

#include "base/check.h"
#include "base/clock.h"
#include "config/config_error.h"
#include "config/files.h"

namespace tideline {
namespace {

constexpr size_t kMaxCachedChainCount = 512;

// gRPC has no options for these settings, so OpenSSL applies them to each connection that the process
// creates. A resumed session would skip the verification of the certificate, and lack its intermediate
// authorities.
void restrict_tls_connections() {
  const auto restrict_connection = [](void* parent, void* /*value*/, CRYPTO_EX_DATA* /*data*/, int /*index*/,
                                      long /*number*/, void* /*pointer*/) {
    SSL* const connection = static_cast<SSL*>(parent);
    SSL_set_max_cert_list(connection, net::kMaxChainBytes);
    SSL_set_num_tickets(connection, 0);
    SSL_set_options(connection, SSL_OP_NO_TICKET);
    SSL_set_not_resumable_session_callback(connection, [](SSL*, int /*is_forward_secure*/) { return 1; });
  };
  TIDELINE_CHECK(SSL_get_ex_new_index(0, nullptr, restrict_connection, nullptr, nullptr) >= 0);
}

}  // namespace

bool CallerAccess::has_expired() const {
  return std::chrono::floor<std::chrono::seconds>(read_wall_clock()) >= expiry;
}

absl::StatusOr<std::shared_ptr<grpc::ServerCredentials>> Authorizer::make_credentials(
    const std::optional<TlsFiles>& files) {
  if (!files) return grpc::InsecureServerCredentials();
  static std::once_flag restriction_flag;
  std::call_once(restriction_flag, restrict_tls_connections);
  auto context = net::load_tls_context(*files);
  if (!context.ok()) return context.status();
  tls_context_ = *std::move(context);
  grpc::SslServerCredentialsOptions options(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  try {
    options.pem_root_certs = read_file(files->ca_certificate);
    options.pem_key_cert_pairs.push_back({read_file(files->private_key), read_file(files->certificate)});
  } catch (const ConfigError& error) {
    return absl::FailedPreconditionError(error.what());
  }
  return grpc::SslServerCredentials(options);
}

CallerAccess Authorizer::check_caller(const grpc::ServerContext& context, CertificateRole role) {
  if (tls_context_ == nullptr) return {};
  const std::shared_ptr<const grpc::AuthContext> auth_context = context.auth_context();
  std::vector<std::string> names;
  for (const grpc::string_ref& name : auth_context->FindPropertyValues(GRPC_X509_SAN_PROPERTY_NAME)) {
    names.emplace_back(name.data(), name.size());
  }
  const std::optional<CertificateIdentity> identity = find_certificate_identity(names);
  if (identity && (identity->role == role || identity->role == CertificateRole::kAdmin))
    return check_chain(*auth_context);
  return {{grpc::StatusCode::PERMISSION_DENIED,
           fmt::format("this call requires a certificate with the role {}, but the caller has the role {}",
                       get_role_name(role), identity ? get_role_name(identity->role) : "none")}};
}

CallerAccess Authorizer::check_chain(const grpc::AuthContext& auth_context) {
  std::string text;
  for (const char* property : {GRPC_X509_PEM_CERT_PROPERTY_NAME, GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME}) {
    for (const grpc::string_ref& value : auth_context.FindPropertyValues(property))
      text.append(value.data(), value.size());
  }
  std::unique_lock lock(mutex_);
  if (const auto entry = expiries_.find(text); entry != expiries_.end()) {
    // After the expiry, a renewed authority may still complete the chain.
    if (CallerAccess access{.expiry = entry->second}; !access.has_expired()) return access;
  }
  lock.unlock();
  const auto chain = net::parse_pem_certificates(text);
  const net::ChainVerdict verdict =
      net::verify_chain(tls_context_.get(), sk_X509_value(chain.get(), 0), chain.get());
  if (!verdict.status.ok())
    return {{grpc::StatusCode::UNAUTHENTICATED, std::string(verdict.status.message())}};
  // OpenSSL reads a coarser clock.
  if (CallerAccess{.expiry = verdict.expiry}.has_expired())
    return {{grpc::StatusCode::UNAUTHENTICATED, "the caller's certificate has expired"}};
  lock.lock();
  if (expiries_.size() >= kMaxCachedChainCount) expiries_.erase(expiries_.begin());
  expiries_[text] = verdict.expiry;
  return {.expiry = verdict.expiry};
}

}  // namespace tideline
