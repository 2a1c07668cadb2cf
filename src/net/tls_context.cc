#include "net/tls_context.h"

#include <fmt/format.h>
#include <openssl/pem.h>

#include <set>

#include "base/check.h"
#include "net/serial_numbers.h"

namespace tideline::net {
namespace {

STACK_OF(X509) * get_intermediates(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  return intermediates;
}

OpenSslHandle<X509_STORE_CTX> make_verifier(SSL_CTX* context, X509* certificate,
                                            STACK_OF(X509) * intermediates) {
  OpenSslHandle<X509_STORE_CTX> verifier(X509_STORE_CTX_new());
  TIDELINE_CHECK(
      X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), certificate, intermediates) == 1 &&
      X509_STORE_CTX_set_purpose(verifier.get(), X509_PURPOSE_SSL_CLIENT) == 1);
  return verifier;
}

// A serial number is unique only for one issuer. So an entry without an issuer spares the authorities of this
// process's own chain: it cannot mean them, because the process would refuse itself.
class RevocationList {
 public:
  // `context` has no RevocationList yet.
  RevocationList(const std::vector<std::string>& entries, SSL_CTX* context)
      : entries_(entries.begin(), entries.end()) {
    const auto verifier =
        make_verifier(context, SSL_CTX_get0_certificate(context), get_intermediates(context));
    if (X509_verify_cert(verifier.get()) != 1) ERR_clear_error();
    const STACK_OF(X509)* const chain = X509_STORE_CTX_get0_chain(verifier.get());
    for (int index = 1; index < sk_X509_num(chain); ++index)
      own_authorities_.insert(format_issuer_and_serial(sk_X509_value(chain, index)));
  }

  bool is_revoked(X509* certificate, bool is_authority) const {
    const std::string name = format_issuer_and_serial(certificate);
    if (entries_.contains(name)) return true;
    return entries_.contains(format_serial_number(certificate)) &&
           !(is_authority && own_authorities_.contains(name));
  }

 private:
  const std::set<std::string> entries_;
  std::set<std::string> own_authorities_;
};

// Returns the index under which an X509_STORE owns its RevocationList.
int get_revocation_index() {
  static const int index = X509_STORE_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void* /*parent*/, void* value, CRYPTO_EX_DATA* /*data*/, int /*index*/, long /*number*/,
         void* /*pointer*/) { delete static_cast<RevocationList*>(value); });
  return index;
}

// OpenSSL calls it for each certificate of a chain, and after each error.
int check_revocation(int is_valid, X509_STORE_CTX* verifier) {
  if (is_valid == 0) return 0;
  const auto* list = static_cast<const RevocationList*>(
      X509_STORE_get_ex_data(X509_STORE_CTX_get0_store(verifier), get_revocation_index()));
  if (!list->is_revoked(X509_STORE_CTX_get_current_cert(verifier),
                        X509_STORE_CTX_get_error_depth(verifier) > 0))
    return 1;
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
  if (files.revoked_serials.empty()) return context;
  TIDELINE_CHECK(X509_STORE_set_ex_data(store, get_revocation_index(),
                                        new RevocationList(files.revoked_serials, context.get())) == 1);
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

std::optional<CertificateIdentity> read_certificate_identity(const X509* certificate) {
  const OpenSslHandle<GENERAL_NAMES> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> uris;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type != GEN_URI) continue;
    const ASN1_STRING* uri = name->d.uniformResourceIdentifier;
    uris.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(uri)), ASN1_STRING_length(uri));
  }
  return find_certificate_identity(uris);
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
  const auto verifier = make_verifier(context, certificate, intermediates);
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
