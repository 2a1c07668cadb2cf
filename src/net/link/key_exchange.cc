#include "net/link/key_exchange.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/clock.h"
#include "net/certificates.h"
#include "net/link/hello_signature.h"
#include "net/tls_context.h"

namespace tideline::net {
namespace {

constexpr std::string_view kExporterLabel = "EXPERIMENTAL tideline datagram secret";
constexpr size_t kSecretSize = 32;

absl::Status check_node_certificate(const X509* certificate, const std::string& node_name) {
  const std::optional<CertificateIdentity> identity = read_certificate_identity(certificate);
  if (identity == CertificateIdentity{CertificateRole::kNode, node_name}) return absl::OkStatus();
  const std::string subject =
      identity ? fmt::format("{} \"{}\"", get_role_name(identity->role), absl::CHexEscape(identity->name))
               : "no Tideline identity";
  return absl::PermissionDeniedError(
      fmt::format("the certificate names {}, not node \"{}\"", subject, node_name));
}

class PlainKeyExchange final : public KeyExchange {
 public:
  absl::StatusOr<std::string> exchange_flight(std::string_view /*input*/) override { return std::string(); }
  std::string make_hello_proof(std::string_view /*content*/) override { return {}; }
  absl::Status check_hello_proof(std::string_view /*content*/, std::string_view /*proof*/) override {
    return absl::OkStatus();
  }
  absl::StatusOr<std::unique_ptr<Protection>> make_protection(std::string_view /*context*/) override {
    return make_checksum_protection();
  }
  Time get_expiry_time(Time /*now*/) const override { return Time::max(); }
  std::string get_peer_chain() const override { return {}; }
  absl::Status verify_peer_chain(std::string_view /*chain*/) const override { return absl::OkStatus(); }
};

class TlsKeyExchange final : public KeyExchange {
 public:
  TlsKeyExchange(SSL_CTX* context, std::string peer_name, bool is_initiator)
      : connection_(SSL_new(context)), peer_name_(std::move(peer_name)) {
    SSL_set_bio(connection_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (is_initiator ? SSL_set_connect_state : SSL_set_accept_state)(connection_.get());
  }

  absl::StatusOr<std::string> exchange_flight(std::string_view input) override {
    SSL* connection = connection_.get();
    ERR_clear_error();
    if (!input.empty()) BIO_write(SSL_get_rbio(connection), input.data(), static_cast<int>(input.size()));
    const int result = SSL_do_handshake(connection);
    if (result == 1 || SSL_get_error(connection, result) == SSL_ERROR_WANT_READ) {
      return take_bio_content(SSL_get_wbio(connection));
    }
    std::string cause = take_openssl_error();
    if (const long verification = SSL_get_verify_result(connection); verification != X509_V_OK) {
      cause += fmt::format(" ({})", X509_verify_cert_error_string(verification));
    }
    return absl::PermissionDeniedError("TLS handshake failed: " + cause);
  }

  std::string make_hello_proof(std::string_view content) override {
    return sign_hello(SSL_get_SSL_CTX(connection_.get()), content);
  }

  absl::Status check_hello_proof(std::string_view content, std::string_view proof) override {
    const auto certificate = verify_hello(SSL_get_SSL_CTX(connection_.get()), content, proof);
    return certificate.ok() ? check_node_certificate(certificate->get(), peer_name_) : certificate.status();
  }

  absl::StatusOr<std::unique_ptr<Protection>> make_protection(std::string_view context) override {
    SSL* connection = connection_.get();
    if (!SSL_is_init_finished(connection)) return absl::PermissionDeniedError("TLS handshake is incomplete");
    const absl::Status status = check_node_certificate(SSL_get0_peer_certificate(connection), peer_name_);
    if (!status.ok()) return status;
    std::string secret(kSecretSize, '\0');
    if (SSL_export_keying_material(connection, reinterpret_cast<unsigned char*>(secret.data()), secret.size(),
                                   kExporterLabel.data(), kExporterLabel.size(),
                                   reinterpret_cast<const unsigned char*>(context.data()), context.size(),
                                   /*use_context=*/1) != 1) {
      return absl::InternalError("TLS key export failed: " + take_openssl_error());
    }
    return make_cipher_protection(std::move(secret));
  }

  // The result is monotonic, so that a later jump of the wall clock ends no session.
  Time get_expiry_time(Time now) const override {
    const std::chrono::seconds remaining_time =
        find_first_expiry(SSL_get0_verified_chain(connection_.get())) -
        std::chrono::floor<std::chrono::seconds>(read_wall_clock());
    // A certificate may be valid until the year 9999, which Time cannot represent.
    return remaining_time < std::chrono::years(100) ? now + remaining_time : Time::max();
  }

  std::string get_peer_chain() const override {
    const STACK_OF(X509)* const chain = SSL_get0_verified_chain(connection_.get());
    const OpenSslHandle<BIO> text(BIO_new(BIO_s_mem()));
    for (int index = 0; index < sk_X509_num(chain); ++index)
      TIDELINE_CHECK(PEM_write_bio_X509(text.get(), sk_X509_value(chain, index)) == 1);
    return take_bio_content(text.get());
  }

  absl::Status verify_peer_chain(std::string_view text) const override {
    const auto chain = parse_pem_certificates(text);
    return verify_chain(SSL_get_SSL_CTX(connection_.get()), sk_X509_value(chain.get(), 0), chain.get())
        .status;
  }

 private:
  OpenSslHandle<SSL> connection_;
  std::string peer_name_;
};

}  // namespace

absl::StatusOr<KeyExchangeFactory> make_key_exchange_factory(const TransportOptions& options,
                                                             const std::optional<TlsFiles>& tls) {
  if (!tls) return KeyExchangeFactory([](NodeId, bool) { return std::make_unique<PlainKeyExchange>(); });

  auto loaded_context = load_tls_context(*tls);
  if (!loaded_context.ok()) return loaded_context.status();
  const std::shared_ptr<SSL_CTX> context = *std::move(loaded_context);
  SSL_CTX_set_max_cert_list(context.get(), kMaxChainBytes);
  TIDELINE_CHECK(SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // With one group, no tickets and no copy of the authority's certificate, the handshake has three flights
  // that each fit one datagram.
  SSL_CTX_set1_groups_list(context.get(), "X25519");
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  const absl::Status status =
      check_node_certificate(SSL_CTX_get0_certificate(context.get()), options.nodes[options.node].name);
  if (!status.ok()) {
    return absl::FailedPreconditionError(
        fmt::format("cannot use TLS file {}: {}", tls->certificate.string(), std::string(status.message())));
  }
  return KeyExchangeFactory([context, &options](NodeId peer, bool is_initiator) {
    return std::make_unique<TlsKeyExchange>(context.get(), options.nodes[peer].name, is_initiator);
  });
}

}  // namespace tideline::net
