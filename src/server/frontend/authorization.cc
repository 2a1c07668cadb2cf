#include "server/frontend/authorization.h"

#include <fmt/core.h>

#include "base/clock.h"
#include "config/cluster_config.h"
#include "server/access/access_policy.h"
#include "server/logging.h"
#include "storage/grant_marker.h"

namespace tideline {

bool CallerAccess::has_expired() const { return is_past_expiry(expiry); }

bool is_node_removed(const Topology& topology, const std::string& node_name) {
  const NodeId node = topology.find_node(node_name);
  return node != kNoNode && topology.nodes[node].is_removed();
}

absl::StatusOr<std::shared_ptr<grpc::ServerCredentials>> Authorizer::make_credentials(
    const ClusterConfig& config, const std::optional<TlsFiles>& files,
    const std::filesystem::path& data_directory, TopologyGetter get_topology, NodeCallers node_callers) {
  files_ = files;
  data_directory_ = data_directory;
  get_topology_ = std::move(get_topology);
  node_callers_ = node_callers;
  const Topology topology = config.make_topology();
  for (const Topology::Route& route : topology.routes) site_prefixes_.push_back(route.prefix);
  const auto policy = AccessPolicy::load_policy(config.access, files_, site_prefixes_);
  if (!policy.ok()) return policy.status();
  set_policy(*policy, config.access);
  if (!files) return grpc::InsecureServerCredentials();
  return credentials_ = std::make_shared<ReloadableCredentials>((*policy)->get_texts());
}

absl::Status Authorizer::reload_policy(const AccessRules& rules,
                                       absl::FunctionRef<absl::Status(const TlsFiles&)> reload_others) {
  std::optional<TlsFiles> files = files_;
  if (files) files->revoked_serials = rules.revoked_serials;
  const auto policy = AccessPolicy::load_policy(rules, files, site_prefixes_);
  if (!policy.ok()) return policy.status();
  if (files) {
    if (const absl::Status status = (*policy)->verify_own_chain(); !status.ok()) {
      return absl::FailedPreconditionError(fmt::format(
          "cannot use TLS file {}: {}", files->certificate.string(), std::string(status.message())));
    }
    if (absl::Status status = reload_others(*files); !status.ok()) return status;
    credentials_->replace_texts((*policy)->get_texts());
  }
  set_policy(*policy, rules);
  return absl::OkStatus();
}

void Authorizer::set_policy(std::shared_ptr<AccessPolicy> policy, const AccessRules& rules) {
  const std::shared_ptr<const Topology> topology = get_topology_();
  const bool has_marker = has_grant_marker(data_directory_);
  const bool is_node = node_callers_ == NodeCallers::kAccepted;
  std::unique_lock lock(mutex_);
  if (!rules.grants.empty() || topology->requires_grants || has_marker) requires_grants_ = true;
  is_topology_pending_ = is_node && topology->version == 0;
  policy_ = std::move(policy);
  ++policy_version_;
  lock.unlock();
  if (!is_node || !requires_grants_) return;
  // A failing disk must not keep a revocation from applying. The next load tries again.
  if (const absl::Status status = write_grant_marker(data_directory_); !status.ok())
    log_error_event("cannot record that the node requires grants",
                    {{"cause", std::string(status.message())}});
}

bool Authorizer::requires_grants() const {
  if (!is_topology_pending_) return requires_grants_;
  const std::shared_ptr<const Topology> topology = get_topology_();
  const std::lock_guard lock(mutex_);
  if (topology->requires_grants && !requires_grants_.exchange(true)) ++policy_version_;
  if (topology->version > 0) is_topology_pending_ = false;
  return requires_grants_;
}

std::shared_ptr<AccessPolicy> Authorizer::get_policy(CallerAccess& access) const {
  const std::lock_guard lock(mutex_);
  access.policy_version = policy_version_;
  return policy_;
}

absl::Status Authorizer::check_identity(const AccessPolicy& policy,
                                        const std::optional<CertificateIdentity>& identity, RequiredRole role,
                                        CallerAccess& access) const {
  auto permissions = policy.find_permissions(identity, role, requires_grants());
  if (!permissions.ok()) return permissions.status();
  if (identity && identity->role == CertificateRole::kNode) {
    access.policy_version = 0;
    if (node_callers_ == NodeCallers::kRefused)
      return absl::PermissionDeniedError("this server has no call for the role node");
    if (is_node_removed(*get_topology_(), identity->name)) {
      return absl::PermissionDeniedError(fmt::format(
          "node {} was removed from the cluster; add the machine under a new name", identity->name));
    }
  }
  access.permissions = *std::move(permissions);
  return absl::OkStatus();
}

CallerAccess Authorizer::check_caller(const grpc::ServerContextBase& context, RequiredRole role) {
  CallerAccess access;
  const std::shared_ptr<AccessPolicy> policy = get_policy(access);
  std::optional<CertificateIdentity> identity;
  if (files_) {
    identity = find_caller_identity(context);
    access.caller = format_identity(identity);
    const absl::StatusOr<std::chrono::seconds> expiry = policy->verify_caller_chain(*context.auth_context());
    deny_unless_ok(expiry.status(), context, access);
    if (!expiry.ok()) return access;
    access.expiry = *expiry;
  }
  deny_unless_ok(check_identity(*policy, identity, role, access), context, access);
  return access;
}

CallerAccess Authorizer::check_chain(STACK_OF(X509) * chain) const {
  CallerAccess access;
  const std::shared_ptr<AccessPolicy> policy = get_policy(access);
  auto [status, expiry] = policy->verify_chain(chain);
  if (status.ok())
    status =
        check_identity(*policy, net::read_certificate_identity(sk_X509_value(chain, 0)), kAnyRole, access);
  access.status = {static_cast<grpc::StatusCode>(status.code()), std::string(status.message())};
  access.expiry = expiry;
  return access;
}

CallerAccess Authorizer::check_reader(const grpc::ServerContext& context, CertificateRole role,
                                      std::string_view prefix) {
  CallerAccess access = check_caller(context, role);
  if (access.permissions) deny_unless_ok(access.permissions->check_read(prefix), context, access);
  return access;
}

CallerAccess Authorizer::check_writer(const grpc::ServerContext& context, CertificateRole role,
                                      std::string_view prefix) {
  CallerAccess access = check_caller(context, role);
  if (access.permissions) deny_unless_ok(access.permissions->check_write(prefix), context, access);
  return access;
}

void Authorizer::deny_unless_ok(const absl::Status& status, const grpc::ServerContextBase& context,
                                CallerAccess& access) {
  if (status.ok()) return;
  access.status = {static_cast<grpc::StatusCode>(status.code()), std::string(status.message())};
  record_denial(access.caller, context, access.status.error_message());
}

void Authorizer::record_denial(const std::string& caller, const grpc::ServerContextBase& context,
                               const std::string& cause) {
  const std::optional<uint64_t> suppressed_count = denial_filter_.admit_event(caller, read_monotonic_clock());
  if (!suppressed_count) return;
  log_event("access denied", {{"caller", caller},
                              {"address", context.peer()},
                              {"cause", cause},
                              {"suppressed_count", *suppressed_count}});
}

}  // namespace tideline
