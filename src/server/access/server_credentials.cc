#include "server/access/server_credentials.h"

#include "base/check.h"
#include "net/tls_context.h"

namespace tideline {
namespace {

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

ReloadableCredentials::ReloadableCredentials(PemTexts texts) : texts_(std::move(texts)) {
  static std::once_flag restriction_flag;
  std::call_once(restriction_flag, restrict_tls_connections);
}

void ReloadableCredentials::replace_texts(PemTexts texts) {
  const std::lock_guard lock(mutex_);
  texts_ = std::move(texts);
  is_fetched_ = false;
}

void ReloadableCredentials::SetAuthMetadataProcessor(
    const std::shared_ptr<grpc::AuthMetadataProcessor>& processor) {
  TIDELINE_CHECK(processor == nullptr);
}

int ReloadableCredentials::AddPortToServer(const std::string& address, grpc_server* server) {
  {
    const std::lock_guard lock(mutex_);
    is_fetched_ = false;
  }
  grpc_server_credentials* const credentials = grpc_ssl_server_credentials_create_with_options(
      grpc_ssl_server_credentials_create_options_using_config_fetcher(
          GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY, fetch_config, this));
  const int port = grpc_server_add_http2_port(server, address.c_str(), credentials);
  grpc_server_credentials_release(credentials);
  return port;
}

grpc_ssl_certificate_config_reload_status ReloadableCredentials::fetch_config(
    void* credentials, grpc_ssl_server_certificate_config** config) {
  auto& self = *static_cast<ReloadableCredentials*>(credentials);
  const std::lock_guard lock(self.mutex_);
  if (std::exchange(self.is_fetched_, true)) return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_UNCHANGED;
  const PemTexts& texts = self.texts_;
  const grpc_ssl_pem_key_cert_pair pair{texts.private_key.c_str(), texts.certificate_chain.c_str()};
  *config = grpc_ssl_server_certificate_config_create(texts.authorities.c_str(), &pair, 1);
  return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_NEW;
}

}  // namespace tideline
