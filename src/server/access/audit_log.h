// Logs the calls of the administrative services, and denials.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <grpcpp/server_context.h>
#include <grpcpp/support/server_interceptor.h>

#include <memory>
#include <mutex>
#include <optional>

#include "base/time.h"
#include "net/certificates.h"

namespace tideline {

// Admits one event with each key per minute, so that polling and retries cannot flood the log. Thread-safe.
class RepeatFilter {
 public:
  // Returns none if the event is suppressed, and otherwise the number of suppressed events before it.
  std::optional<uint64_t> admit_event(const std::string& key, Time now);

 private:
  struct Entry {
    Time next_time = Time::min();
    uint64_t suppressed_count = 0;
  };

  std::mutex mutex_;
  absl::flat_hash_map<std::string, Entry> entries_;
};

// Returns none without TLS, or if the caller's certificate states no identity.
std::optional<CertificateIdentity> find_caller_identity(const grpc::ServerContextBase& context);
// Returns ROLE-NAME, or "anonymous".
std::string format_identity(const std::optional<CertificateIdentity>& identity);

// Its interceptors log every call of Tideline's services, except those that applications use.
std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> make_audit_interceptor_factory();

}  // namespace tideline
