#include "net/tls_context.h"

#include <fmt/format.h>
#include <openssl/pem.h>

#include <set>

#include "base/check.h"

namespace tideline::net {
namespace {

STACK_OF(X509) * get_intermediates(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  return intermediates;
}

using SerialSet = std::set<std::string>;

// Returns the index under which an X509_STORE owns its SerialSet.
int get_revocation_index() {
  static const int index = X509_STORE_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void* /*parent*/, void* value, CRYPTO_EX_DATA* /*data*/, int /*index*/, long /*number*/,
         void* /*pointer*/) { delete static_cast<SerialSet*>(value); });
  return index;
}

// OpenSSL calls it for each certificate of a chain, and after each error.
int check_revocation(int is_valid, X509_STORE_CTX* verifier) {
  if (is_valid == 0) return 0;
  const auto* serials = static_cast<const SerialSet*>(
      X509_STORE_get_ex_data(X509_STORE_CTX_get0_store(verifier), get_revocation_index()));
  if (!serials->contains(format_serial_number(X509_STORE_CTX_get_current_cert(verifier)))) return 1;
  X509_STORE_CTX_set_error(verifier, X509_V_ERR_CERT_REVOKED);
  return 0;
}

}  // namespace

absl::StatusOr<OpenSslHandle<SSL_CTX>> load_tls_context(const TlsFiles& files) {
  const auto make_error = [](const std::filesystem::path& file, const std::string& cause) {
    return absl::FailedPreconditionError(fmt::format("cannot use TLS file {}: {}", file.string(), cause));
  };
  OpenSslHandle<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  if (SSL_CTX_load_verify_file(context.get(), files.ca_certificate.c_str()) != 1) {
    return make_error(files.ca_certificate, take_openssl_error());
  }
  if (SSL_CTX_use_certificate_chain_file(context.get(), files.certificate.c_str()) != 1) {
    return make_error(files.certificate, take_openssl_error());
  }
  if (const int length = 1 + sk_X509_num(get_intermediates(context.get())); length > int{kMaxChainLength}) {
    return make_error(files.certificate,
                      fmt::format("it has {} certificates, expected at most {}", length, kMaxChainLength));
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), files.private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error(files.private_key, take_openssl_error());
  }
  X509_STORE* const store = SSL_CTX_get_cert_store(context.get());
  TIDELINE_CHECK(
      X509_STORE_set_ex_data(store, get_revocation_index(),
                             new SerialSet(files.revoked_serials.begin(), files.revoked_serials.end())) == 1);
  X509_STORE_set_verify_cb(store, check_revocation);
  return context;
}

OpenSslHandle<STACK_OF(X509)> parse_pem_certificates(std::string_view text) {
  OpenSslHandle<STACK_OF(X509)> certificates(sk_X509_new_null());
  const OpenSslHandle<BIO> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr))
    TIDELINE_CHECK(sk_X509_push(certificates.get(), certificate) > 0);
  // The end of the text is an error too.
  ERR_clear_error();
  return certificates;
}

std::string format_serial_number(const X509* certificate) {
  const OpenSslHandle<BIGNUM> number(ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate), nullptr));
  const OpenSslHandle<BIO> text(BIO_new(BIO_s_mem()));
  TIDELINE_CHECK(number != nullptr && BN_print(text.get(), number.get()) == 1);
  return take_bio_content(text.get());
}

std::chrono::seconds find_first_expiry(const STACK_OF(X509) * chain) {
  auto expiry = std::chrono::seconds::max();
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    std::tm time{};
    const bool is_valid = ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, index)), &time) == 1;
    expiry = std::min(expiry, std::chrono::seconds(is_valid ? timegm(&time) : 0));
  }
  return expiry;
}

ChainVerdict verify_chain(SSL_CTX* context, X509* certificate, STACK_OF(X509) * intermediates) {
  const OpenSslHandle<X509_STORE_CTX> verifier(X509_STORE_CTX_new());
  TIDELINE_CHECK(
      X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), certificate, intermediates) == 1 &&
      X509_STORE_CTX_set_purpose(verifier.get(), X509_PURPOSE_SSL_CLIENT) == 1);
  ChainVerdict verdict;
  if (X509_verify_cert(verifier.get()) != 1) {
    verdict.status = absl::PermissionDeniedError(
        fmt::format("certificate verify failed ({})",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get()))));
    ERR_clear_error();
  }
  verdict.expiry = find_first_expiry(X509_STORE_CTX_get0_chain(verifier.get()));
  return verdict;
}

ChainVerdict verify_own_chain(SSL_CTX* context) {
  return verify_chain(context, SSL_CTX_get0_certificate(context), get_intermediates(context));
}

}  // namespace tideline::net
