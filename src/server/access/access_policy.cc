#include "server/access/access_policy.h"

#include <fmt/core.h>
#include <grpc/grpc_security_constants.h>

#include "base/clock.h"
#include "config/config_error.h"
#include "config/files.h"

namespace tideline {
namespace {

constexpr size_t kMaxCachedChainCount = 512;

}  // namespace

bool is_past_expiry(std::chrono::seconds expiry) {
  return std::chrono::floor<std::chrono::seconds>(read_wall_clock()) >= expiry;
}

absl::StatusOr<std::shared_ptr<AccessPolicy>> AccessPolicy::load_policy(
    const AccessRules& rules, const std::optional<TlsFiles>& files,
    const std::vector<std::string>& site_prefixes) {
  auto policy = std::make_shared<AccessPolicy>();
  policy->allows_all_without_grants_ = rules.allows_all_without_grants;
  std::optional<PrefixSet> required_prefixes;
  if (rules.requires_site_prefix) {
    required_prefixes.emplace(site_prefixes);
    policy->default_permissions_ = std::make_shared<Permissions>(Grant{"", {""}, {""}}, required_prefixes);
  }
  for (const Grant& grant : rules.grants)
    policy->permissions_by_name_[grant.name] = std::make_shared<Permissions>(grant, required_prefixes);
  if (!files) {
    if (rules.grants.empty()) return policy;
    return absl::FailedPreconditionError(
        "the cluster file has [[clients]], but without tls_directory callers have no names");
  }
  auto context = net::load_tls_context(*files);
  if (!context.ok()) return context.status();
  policy->tls_context_ = *std::move(context);
  try {
    policy->texts_ = {read_file(files->ca_certificate), read_file(files->private_key),
                      read_file(files->certificate)};
  } catch (const ConfigError& error) {
    return absl::FailedPreconditionError(error.what());
  }
  return policy;
}

absl::StatusOr<std::shared_ptr<const Permissions>> AccessPolicy::find_permissions(
    const std::optional<CertificateIdentity>& identity, std::optional<CertificateRole> required_role,
    bool requires_grants) const {
  if (tls_context_ == nullptr) return default_permissions_;
  if (!identity && !required_role)
    return absl::PermissionDeniedError("the caller's certificate has no name tideline://ROLE/NAME");
  if (!identity ||
      (required_role && identity->role != required_role && identity->role != CertificateRole::kAdmin)) {
    return absl::PermissionDeniedError(
        fmt::format("this call requires a certificate with the role {}, but the caller has the role {}",
                    get_role_name(*required_role), identity ? get_role_name(identity->role) : "none"));
  }
  const bool allows_all = permissions_by_name_.empty() && (!requires_grants || allows_all_without_grants_);
  if (allows_all || identity->role == CertificateRole::kNode) return default_permissions_;
  const auto entry = permissions_by_name_.find(identity->name);
  if (entry != permissions_by_name_.end()) return entry->second;
  if (permissions_by_name_.empty()) {
    return absl::PermissionDeniedError(
        fmt::format("the cluster has had grants, but this cluster file has no [[clients]], so {:?} has no "
                    "grant; add one, "
                    "or set allow_all_without_grants = true to allow every certificate",
                    identity->name));
  }
  return absl::PermissionDeniedError(
      fmt::format("the cluster file has [[clients]], but none with the name {:?}", identity->name));
}

absl::StatusOr<std::chrono::seconds> AccessPolicy::verify_caller_chain(
    const grpc::AuthContext& auth_context) {
  std::string text;
  for (const char* property : {GRPC_X509_PEM_CERT_PROPERTY_NAME, GRPC_X509_PEM_CERT_CHAIN_PROPERTY_NAME}) {
    for (const grpc::string_ref& value : auth_context.FindPropertyValues(property))
      text.append(value.data(), value.size());
  }
  std::unique_lock lock(mutex_);
  // After the expiry, a renewed authority may still complete the chain.
  if (const auto entry = expiries_.find(text); entry != expiries_.end() && !is_past_expiry(entry->second))
    return entry->second;
  lock.unlock();
  const auto chain = net::parse_pem_certificates(text);
  const net::ChainVerdict verdict = verify_chain(chain.get());
  // OpenSSL reads a coarser clock.
  if (is_past_expiry(verdict.expiry))
    return absl::UnauthenticatedError("the caller's certificate has expired");
  if (!verdict.status.ok()) return absl::UnauthenticatedError(verdict.status.message());
  lock.lock();
  if (expiries_.size() >= kMaxCachedChainCount) expiries_.erase(expiries_.begin());
  return expiries_[text] = verdict.expiry;
}

}  // namespace tideline
