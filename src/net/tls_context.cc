#include "net/tls_context.h"

#include <fmt/format.h>
#include <openssl/pem.h>

#include "base/check.h"

namespace tideline::net {
namespace {

STACK_OF(X509) * get_intermediates(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  return intermediates;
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
