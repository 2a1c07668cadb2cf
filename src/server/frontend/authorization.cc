#include "server/frontend/authorization.h"

#include <fmt/core.h>
#include <grpc/grpc_security_constants.h>

namespace tideline {

grpc::Status check_caller_role(const ClusterConfig& config, const grpc::ServerContext& context,
                               CertificateRole role) {
  if (config.tls_directory.empty()) return grpc::Status::OK;
  const std::shared_ptr<const grpc::AuthContext> auth_context = context.auth_context();
  std::vector<std::string> names;
  for (const grpc::string_ref& name : auth_context->FindPropertyValues(GRPC_X509_SAN_PROPERTY_NAME)) {
    names.emplace_back(name.data(), name.size());
  }
  const std::optional<CertificateIdentity> identity = find_certificate_identity(names);
  if (identity && (identity->role == role || identity->role == CertificateRole::kAdmin))
    return grpc::Status::OK;
  return {grpc::StatusCode::PERMISSION_DENIED,
          fmt::format("this call requires a certificate with the role {}, but the caller has the role {}",
                      get_role_name(role), identity ? get_role_name(identity->role) : "none")};
}

}  // namespace tideline
