#include "net/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "net/openssl_handles.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;
using net::OpenSslHandle;

constexpr std::array kRoles = {CertificateRole::kNode, CertificateRole::kClient, CertificateRole::kAdmin};
constexpr int kAuthorityValidityDays = 3650;
// The limit of an X.509 common name.
constexpr size_t kMaxNameLength = 64;
constexpr size_t kMaxHostLength = 253;

struct Credential {
  OpenSslHandle<X509> certificate;
  OpenSslHandle<EVP_PKEY> key;
};

std::string get_uri_prefix(CertificateRole role) {
  return fmt::format("tideline://{}/", get_role_name(role));
}

bool is_plain_name(std::string_view name, size_t max_length) {
  return !name.empty() && name.size() <= max_length && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
  });
}

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

absl::Status check_request(const CertificateRequest& request) {
  if (!is_plain_name(request.identity.name, kMaxNameLength)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} name \"{}\" must have 1 to {} letters, digits, '-', '_' or '.'",
        get_role_name(request.identity.role), absl::CHexEscape(request.identity.name), kMaxNameLength));
  }
  for (const std::string& host : request.hosts) {
    if (is_ip_address(host) || is_plain_name(host, kMaxHostLength)) continue;
    return absl::InvalidArgumentError(
        fmt::format("host \"{}\" is not a host name or an IP address", absl::CHexEscape(host)));
  }
  return absl::OkStatus();
}

// Returns a new key with an unsigned certificate.
Credential make_credential(const std::string& common_name, int validity_days) {
  Credential credential{OpenSslHandle<X509>(X509_new()), OpenSslHandle<EVP_PKEY>(EVP_EC_gen("P-256"))};
  X509* certificate = credential.certificate.get();
  uint64_t serial = 0;
  TIDELINE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  TIDELINE_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial));
  TIDELINE_CHECK(X509_set_version(certificate, X509_VERSION_3));
  TIDELINE_CHECK(X509_set_pubkey(certificate, credential.key.get()));
  // Validity starts a day earlier, for machines whose clocks are behind.
  TIDELINE_CHECK(X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr));
  TIDELINE_CHECK(X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr));
  TIDELINE_CHECK(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                            reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                            -1, 0));
  return credential;
}

// Each extension is a name and a value in the syntax of x509v3_config(5).
void sign_certificate(X509* certificate, const Credential& issuer,
                      std::initializer_list<std::pair<const char*, std::string>> extensions) {
  TIDELINE_CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [name, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_nconf(nullptr, &context, name, value.c_str());
    TIDELINE_CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1));
    X509_EXTENSION_free(extension);
  }
  TIDELINE_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

Credential make_authority() {
  Credential authority = make_credential("Tideline cluster authority", kAuthorityValidityDays);
  sign_certificate(authority.certificate.get(), authority,
                   {{"basicConstraints", "critical,CA:TRUE,pathlen:0"},
                    {"keyUsage", "critical,keyCertSign,cRLSign"},
                    {"subjectKeyIdentifier", "hash"}});
  return authority;
}

Credential issue_credential(const CertificateRequest& request, const Credential& authority,
                            int validity_days) {
  std::string names = "URI:" + get_uri_prefix(request.identity.role) + request.identity.name;
  for (const std::string& host : request.hosts) names += (is_ip_address(host) ? ",IP:" : ",DNS:") + host;
  const bool is_node = request.identity.role == CertificateRole::kNode;
  Credential credential = make_credential(request.identity.name, validity_days);
  sign_certificate(credential.certificate.get(), authority,
                   {{"basicConstraints", "critical,CA:FALSE"},
                    {"keyUsage", "critical,digitalSignature"},
                    {"extendedKeyUsage", is_node ? "serverAuth,clientAuth" : "clientAuth"},
                    {"authorityKeyIdentifier", "keyid,issuer"},
                    {"subjectAltName", names}});
  return credential;
}

absl::StatusOr<Credential> read_credential(const TlsFiles& files) {
  const auto make_error = [](const fs::path& file) {
    return absl::FailedPreconditionError(
        fmt::format("cannot read {}: {}", file.string(), net::take_openssl_error()));
  };
  Credential credential;
  const OpenSslHandle<BIO> certificate(BIO_new_file(files.certificate.c_str(), "r"));
  if (certificate)
    credential.certificate.reset(PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr));
  if (!credential.certificate) return make_error(files.certificate);
  const OpenSslHandle<BIO> key(BIO_new_file(files.private_key.c_str(), "r"));
  if (key) credential.key.reset(PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, nullptr));
  if (!credential.key || X509_check_private_key(credential.certificate.get(), credential.key.get()) != 1) {
    return make_error(files.private_key);
  }
  return credential;
}

absl::Status write_new_file(const fs::path& path, const std::string& content, mode_t mode) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (file.is_open() && write(file.get_descriptor(), content.data(), content.size()) == std::ssize(content) &&
      fsync(file.get_descriptor()) == 0) {
    return absl::OkStatus();
  }
  const int error = errno != 0 ? errno : ENOSPC;
  if (file.is_open()) unlink(path.c_str());
  return absl::ErrnoToStatus(error, "cannot create " + path.string());
}

absl::Status write_credential(const Credential& credential, const TlsFiles& files) {
  const OpenSslHandle<BIO> text(BIO_new(BIO_s_mem()));
  TIDELINE_CHECK(
      PEM_write_bio_PrivateKey(text.get(), credential.key.get(), nullptr, nullptr, 0, nullptr, nullptr));
  absl::Status status = write_new_file(files.private_key, net::take_bio_content(text.get()), 0600);
  if (!status.ok()) return status;
  TIDELINE_CHECK(PEM_write_bio_X509(text.get(), credential.certificate.get()));
  return write_new_file(files.certificate, net::take_bio_content(text.get()), 0644);
}

// Whether the certificate or the key exists.
bool has_credential(const TlsFiles& files) {
  std::error_code error;
  return fs::exists(files.certificate, error) || fs::exists(files.private_key, error);
}

// An existing certificate is kept only if it belongs to the authority, is valid, and has the requested hosts.
absl::Status check_existing_credential(const TlsFiles& files, const CertificateRequest& request,
                                       const Credential& authority) {
  const auto make_error = [&](const std::string& cause) {
    return absl::FailedPreconditionError(fmt::format(
        "{} exists, but {}: delete it and its key to replace them", files.certificate.string(), cause));
  };
  // The key may have been moved to the machine that uses it.
  const OpenSslHandle<BIO> file(BIO_new_file(files.certificate.c_str(), "r"));
  const OpenSslHandle<X509> certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)
                                             : nullptr);
  if (!certificate) return make_error("cannot be read");
  if (X509_verify(certificate.get(), authority.key.get()) != 1)
    return make_error("another authority signed it");
  if (X509_cmp_current_time(X509_get0_notAfter(certificate.get())) <= 0) return make_error("has expired");
  for (const std::string& host : request.hosts) {
    const int result = is_ip_address(host) ? X509_check_ip_asc(certificate.get(), host.c_str(), 0)
                                           : X509_check_host(certificate.get(), host.c_str(), 0, 0, nullptr);
    if (result != 1) return make_error("lacks the host " + host);
  }
  return absl::OkStatus();
}

}  // namespace

std::string_view get_role_name(CertificateRole role) {
  constexpr std::array<std::string_view, kRoles.size()> kNames = {"node", "client", "admin"};
  return kNames[static_cast<size_t>(role)];
}

std::optional<CertificateIdentity> find_certificate_identity(std::span<const std::string> alternative_names) {
  std::vector<CertificateIdentity> identities;
  for (const CertificateRole role : kRoles) {
    const std::string prefix = get_uri_prefix(role);
    for (const std::string& name : alternative_names) {
      if (name.starts_with(prefix) && name != prefix)
        identities.push_back({role, name.substr(prefix.size())});
    }
  }
  return identities.size() == 1 ? std::optional(identities[0]) : std::nullopt;
}

TlsFiles get_tls_files(const fs::path& directory, const CertificateIdentity& identity) {
  const std::string stem = fmt::format("{}-{}", get_role_name(identity.role), identity.name);
  return {directory / "ca.crt", directory / (stem + ".crt"), directory / (stem + ".key")};
}

absl::StatusOr<std::vector<fs::path>> create_certificates(const fs::path& directory,
                                                          std::span<const CertificateRequest> requests,
                                                          int validity_days) {
  if (validity_days < 1 || validity_days > kAuthorityValidityDays) {
    return absl::InvalidArgumentError(
        fmt::format("validity is {} days, expected 1 to {}", validity_days, kAuthorityValidityDays));
  }
  for (const CertificateRequest& request : requests) {
    if (const absl::Status status = check_request(request); !status.ok()) return status;
  }
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create directory " + directory.string());

  std::vector<fs::path> created_files;
  const auto create_files = [&](const Credential& credential, const TlsFiles& files) {
    created_files.insert(created_files.end(), {files.certificate, files.private_key});
    return write_credential(credential, files);
  };
  const TlsFiles authority_files{.certificate = directory / "ca.crt", .private_key = directory / "ca.key"};
  if (!has_credential(authority_files)) {
    if (const absl::Status status = create_files(make_authority(), authority_files); !status.ok())
      return status;
  }
  const absl::StatusOr<Credential> authority = read_credential(authority_files);
  if (!authority.ok()) return authority.status();
  if (X509_cmp_current_time(X509_get0_notAfter(authority->certificate.get())) <= 0) {
    return absl::FailedPreconditionError(
        fmt::format("the authority {} has expired: create all certificates in a new directory",
                    authority_files.certificate.string()));
  }
  for (const CertificateRequest& request : requests) {
    const TlsFiles files = get_tls_files(directory, request.identity);
    const absl::Status status =
        fs::exists(files.certificate, error)
            ? check_existing_credential(files, request, *authority)
            : create_files(issue_credential(request, *authority, validity_days), files);
    if (!status.ok()) return status;
  }
  return created_files;
}

}  // namespace tideline
