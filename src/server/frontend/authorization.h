#pragma once

#include <grpcpp/server_context.h>

#include "config/cluster_config.h"
#include "net/certificates.h"

namespace tideline {

// Returns PERMISSION_DENIED unless the caller's certificate has `role` or the role admin. A cluster without
// TLS has no identities, and permits every call.
grpc::Status check_caller_role(const ClusterConfig& config, const grpc::ServerContext& context,
                               CertificateRole role);

}  // namespace tideline
