// Decides what the certificate of a caller allows, and until when.
#pragma once

#include <absl/functional/function_ref.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_context.h>
#include <openssl/x509.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>

#include "server/access/audit_log.h"
#include "server/access/permissions.h"

namespace tideline {

class AccessPolicy;
class ReloadableCredentials;
struct ClusterConfig;
struct Topology;

using RequiredRole = std::optional<CertificateRole>;
constexpr RequiredRole kAnyRole = std::nullopt;

struct CallerAccess {
  grpc::Status status;
  // When the first certificate of the caller's chain expires, since the Unix epoch.
  std::chrono::seconds expiry = std::chrono::seconds::max();
  // Null if the caller may use all partitions.
  std::shared_ptr<const Permissions> permissions;
  // As by format_identity, or empty without TLS.
  std::string caller;
  // The number of loads before the check. It is 0 for a node, whose removal needs no load.
  uint64_t policy_version = 0;

  bool has_expired() const;
  bool may_read(std::string_view prefix) const { return !permissions || permissions->may_read(prefix); }
};

bool is_node_removed(const Topology& topology, const std::string& node_name);

// All methods but make_credentials are thread-safe.
class Authorizer {
 public:
  using TopologyGetter = std::function<std::shared_ptr<const Topology>()>;
  enum class NodeCallers { kRefused, kAccepted };

  // Returns the credentials of a server whose callers this object checks. Without `files`, callers have no
  // identities, and every call is permitted. `get_topology` returns the latest topology that the process
  // knows. `data_directory` is that of the process's node. With kAccepted, the process has opened it.
  absl::StatusOr<std::shared_ptr<grpc::ServerCredentials>> make_credentials(
      const ClusterConfig& config, const std::optional<TlsFiles>& files,
      const std::filesystem::path& data_directory, TopologyGetter get_topology, NodeCallers node_callers);
  // Reads the certificates again, and applies them and `rules` to all further checks. If they are invalid or
  // `reload_others` fails, nothing changes.
  absl::Status reload_policy(const AccessRules& rules,
                             absl::FunctionRef<absl::Status(const TlsFiles&)> reload_others);

  // Fails with PERMISSION_DENIED unless the caller's certificate has `role` or the role admin, and its name
  // has a grant if any name has had one, or is that of a node that has not been removed. Fails with
  // UNAUTHENTICATED if its chain has expired or is no longer trusted, which the handshake checks only once.
  CallerAccess check_caller(const grpc::ServerContextBase& context, RequiredRole role);
  // These also fail unless the caller may read, or write, all partitions with `prefix`.
  CallerAccess check_reader(const grpc::ServerContext& context, CertificateRole role,
                            std::string_view prefix);
  CallerAccess check_writer(const grpc::ServerContext& context, CertificateRole role,
                            std::string_view prefix);
  // Like check_caller with kAnyRole, for the certificates of a TLS connection. It logs nothing.
  CallerAccess check_chain(STACK_OF(X509) * chain) const;
  // False if a call that lasts must repeat its check.
  bool is_current(const CallerAccess& access) const {
    return access.policy_version == policy_version_ && !access.has_expired();
  }

  // True if this process or its node has loaded a grant, or if Topology::requires_grants was set at a load. A
  // flag that is set later waits for the next load, because the first grants reach the nodes one at a time.
  bool requires_grants() const;

  // Logs at most one denial of `caller` per minute.
  void record_denial(const std::string& caller, const grpc::ServerContextBase& context,
                     const std::string& cause);

 private:
  // Sets the policy_version of `access`.
  std::shared_ptr<AccessPolicy> get_policy(CallerAccess& access) const;
  // Sets the permissions of `access`.
  absl::Status check_identity(const AccessPolicy& policy, const std::optional<CertificateIdentity>& identity,
                              RequiredRole role, CallerAccess& access) const;
  void set_policy(std::shared_ptr<AccessPolicy> policy, const AccessRules& rules);
  void deny_unless_ok(const absl::Status& status, const grpc::ServerContextBase& context,
                      CallerAccess& access);

  std::optional<TlsFiles> files_;
  std::vector<std::string> site_prefixes_;
  std::filesystem::path data_directory_;
  TopologyGetter get_topology_;
  NodeCallers node_callers_ = NodeCallers::kRefused;
  std::shared_ptr<ReloadableCredentials> credentials_;
  // Guards `policy_`, and changes of the three members after it.
  mutable std::mutex mutex_;
  std::shared_ptr<AccessPolicy> policy_;
  mutable std::atomic<uint64_t> policy_version_ = 0;
  mutable std::atomic<bool> requires_grants_ = false;
  // A node that was rebuilt while no peer answered has no stored topology at its first load, so the first one
  // that it learns applies to that load.
  mutable std::atomic<bool> is_topology_pending_ = false;
  RepeatFilter denial_filter_;
};

}  // namespace tideline
