#include "client/tls_credentials.h"

#include <openssl/pem.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>
#include <stdexcept>

#include "net/serial_numbers.h"

namespace tideline::client {
namespace {

using net::OpenSslHandle;

std::string read_pem_file(const std::string& path) {
  if (path.empty()) return {};
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  if (!contents) throw std::invalid_argument("TLS file '" + path + "' is unreadable or empty");
  return contents.str();
}

// Returns the first object of its type in `text`, or null.
template <typename T>
OpenSslHandle<T> parse_pem(std::string_view text, T* (*read_object)(BIO*, T**, pem_password_cb*, void*)) {
  const OpenSslHandle<BIO> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  // Without a passphrase, OpenSSL would ask for one at the terminal.
  char empty_passphrase[] = "";
  OpenSslHandle<T> object(read_object(input.get(), nullptr, nullptr, empty_passphrase));
  ERR_clear_error();
  return object;
}

bool is_key_pair(const grpc::SslCredentialsOptions& texts) {
  const auto certificate = parse_pem(texts.pem_cert_chain, PEM_read_bio_X509);
  const auto key = parse_pem(texts.pem_private_key, PEM_read_bio_PrivateKey);
  const bool is_pair = certificate && key && X509_check_private_key(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  return is_pair;
}

struct RevocationSyntaxError : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

std::set<std::string> list_revoked_serials(const TlsOptions& tls, const std::string& authority_text) {
  constexpr std::string_view kPrefix = "revoked_serial=";
  std::set<std::string> serials(tls.revoked_serials.begin(), tls.revoked_serials.end());
  std::istringstream lines(authority_text);
  for (std::string line; std::getline(lines, line);) {
    if (line.find("revoked_") == std::string::npos) continue;
    std::erase_if(line, [](unsigned char character) { return std::isspace(character); });
    BIGNUM* number = nullptr;
    const size_t digit_count = line.starts_with(kPrefix) ? BN_hex2bn(&number, &line[kPrefix.size()]) : 0;
    const OpenSslHandle<BIGNUM> serial(number);
    if (digit_count == 0 || kPrefix.size() + digit_count != line.size())
      throw RevocationSyntaxError("TLS file '" + tls.ca_file + "' has '" + line +
                                  "'; expected revoked_serial=HEX");
    serials.insert(net::format_number(serial));
  }
  return serials;
}

// gRPC's stable API shows the server's certificate only to the credentials of a call.
class RevocationCheck final : public grpc::MetadataCredentialsPlugin {
 public:
  // With `error`, every server is refused.
  RevocationCheck(std::set<std::string> serials, std::string error)
      : serials_(std::move(serials)), error_(std::move(error)) {}

  bool IsBlocking() const override { return false; }

  grpc::Status GetMetadata(grpc::string_ref /*service_url*/, grpc::string_ref /*method_name*/,
                           const grpc::AuthContext& context,
                           std::multimap<std::string, std::string>* /*metadata*/) override {
    if (!error_.empty()) return {grpc::UNAVAILABLE, error_};
    const std::vector<grpc::string_ref> texts = context.FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
    const auto certificate =
        texts.empty() ? nullptr : parse_pem({texts[0].data(), texts[0].size()}, PEM_read_bio_X509);
    if (certificate == nullptr) return {grpc::UNAVAILABLE, "the server has no certificate"};
    const std::string serial = net::format_serial_number(certificate.get());
    if (serials_.contains(serial) || serials_.contains(net::format_issuer_and_serial(certificate.get())))
      return {grpc::UNAVAILABLE, "the server's certificate " + serial + " is revoked"};
    return grpc::Status::OK;
  }

 private:
  const std::set<std::string> serials_;
  const std::string error_;
};

std::shared_ptr<grpc::ChannelCredentials> add_revocation_check(
    const std::shared_ptr<grpc::ChannelCredentials>& credentials, std::set<std::string> serials,
    std::string error = "") {
  return grpc::CompositeChannelCredentials(
      credentials, grpc::MetadataCredentialsFromPlugin(
                       std::make_unique<RevocationCheck>(std::move(serials), std::move(error))));
}

// Returns `previous` with the revocations of tls.ca_file too, if that is readable.
std::shared_ptr<grpc::ChannelCredentials> add_current_revocations(
    const TlsOptions& tls, const std::shared_ptr<grpc::ChannelCredentials>& previous) try {
  std::set<std::string> serials = list_revoked_serials(tls, read_pem_file(tls.ca_file));
  return serials.empty() ? previous : add_revocation_check(previous, std::move(serials));
} catch (const RevocationSyntaxError& error) {
  return add_revocation_check(previous, {}, error.what());
} catch (const std::invalid_argument&) {
  return previous;
}

}  // namespace

std::shared_ptr<grpc::ChannelCredentials> load_tls_credentials(const TlsOptions& tls) {
  // Without root certificates, gRPC would trust those of the system.
  if (tls.ca_file.empty()) throw std::invalid_argument("TLS ca_file must be set");
  if (tls.certificate_file.empty() != tls.key_file.empty())
    throw std::invalid_argument("TLS certificate_file and key_file must be set together");
  const grpc::SslCredentialsOptions texts{read_pem_file(tls.ca_file), read_pem_file(tls.key_file),
                                          read_pem_file(tls.certificate_file)};
  if (!tls.key_file.empty() && !is_key_pair(texts)) {
    throw std::invalid_argument("TLS files '" + tls.certificate_file + "' and '" + tls.key_file +
                                "' are not a certificate and its key");
  }
  std::set<std::string> serials = list_revoked_serials(tls, texts.pem_root_certs);
  auto credentials = grpc::SslCredentials(texts);
  return serials.empty() ? credentials : add_revocation_check(credentials, std::move(serials));
}

std::shared_ptr<grpc::ChannelCredentials> reload_tls_credentials(
    const TlsOptions& tls, std::shared_ptr<grpc::ChannelCredentials>& previous) try {
  return previous = load_tls_credentials(tls);
} catch (const std::invalid_argument&) {
  return add_current_revocations(tls, previous);
}

}  // namespace tideline::client
