// Creates a cluster's certificate authority and certificates, and reads identities from certificates.
//
// A certificate states its identity in one subject alternative name, the URI tideline://ROLE/NAME.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/tls_files.h"

namespace tideline {

constexpr int kDefaultValidityDays = 825;

enum class CertificateRole { kNode, kClient, kAdmin };

// Returns "node", "client" or "admin".
std::string_view get_role_name(CertificateRole role);

struct CertificateIdentity {
  CertificateRole role = CertificateRole::kClient;
  std::string name;

  bool operator==(const CertificateIdentity&) const = default;
};

// Returns the identity among the subject alternative names of a verified certificate, which gRPC lists as the
// property GRPC_X509_SAN_PROPERTY_NAME. Returns none unless exactly one name is an identity.
std::optional<CertificateIdentity> find_certificate_identity(std::span<const std::string> alternative_names);

struct CertificateRequest {
  CertificateIdentity identity;
  // For a node: the host names and IP addresses by which clients reach it.
  std::vector<std::string> hosts;
};

// Returns ca.crt, ROLE-NAME.crt and ROLE-NAME.key in `directory`.
TlsFiles get_tls_files(const std::filesystem::path& directory, const CertificateIdentity& identity);

// Creates in `directory` the authority (ca.crt, ca.key) unless it exists, and each requested certificate that
// does not exist. It never overwrites a file, and keys get mode 0600. Returns the files that it created.
absl::StatusOr<std::vector<std::filesystem::path>> create_certificates(
    const std::filesystem::path& directory, std::span<const CertificateRequest> requests,
    int validity_days = kDefaultValidityDays);

}  // namespace tideline
