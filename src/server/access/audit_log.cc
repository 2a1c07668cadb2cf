#include "server/access/audit_log.h"

#include <absl/status/status.h>
#include <fmt/core.h>
#include <google/protobuf/message.h>
#include <grpc/grpc_security_constants.h>

#include <algorithm>
#include <array>

#include "base/clock.h"
#include "server/logging.h"

namespace tideline {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using grpc::experimental::InterceptionHookPoints;
using grpc::experimental::Interceptor;
using grpc::experimental::ServerRpcInfo;

constexpr Duration kRepeatInterval = std::chrono::minutes(1);
constexpr size_t kMaxKeyCount = 4096;
constexpr size_t kMaxLoggedRequestBytes = 1024;
constexpr std::string_view kPackagePrefix = "/tideline.v1.";
// Programs poll the methods that start with these verbs, which change neither data nor settings.
constexpr std::array<std::string_view, 6> kPollingVerbs = {"Get",  "Read",     "Poll",
                                                           "Open", "Announce", "Report"};

// It omits the fields of type bytes, which may have the names of customers' partitions.
std::string format_request(const Message& request) {
  if (request.ByteSizeLong() > kMaxLoggedRequestBytes) return fmt::format("{} bytes", request.ByteSizeLong());
  const std::unique_ptr<Message> copy(request.New());
  copy->CopyFrom(request);
  for (int index = 0; index < copy->GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* const field = copy->GetDescriptor()->field(index);
    if (field->type() == FieldDescriptor::TYPE_BYTES) copy->GetReflection()->ClearField(copy.get(), field);
  }
  return copy->ShortDebugString();
}

class AuditInterceptor final : public Interceptor {
 public:
  AuditInterceptor(const grpc::ServerContextBase& context, std::string_view method, RepeatFilter& filter)
      : context_(context),
        method_(method),
        filter_(filter),
        is_polled_(std::ranges::any_of(kPollingVerbs, [&](std::string_view verb) {
          return method.substr(method.find('/') + 1).starts_with(verb);
        })) {}

  void Intercept(grpc::experimental::InterceptorBatchMethods* batch) override {
    if (!is_polled_ && batch->QueryInterceptionHookPoint(InterceptionHookPoints::POST_RECV_MESSAGE)) {
      if (const auto* request = static_cast<const Message*>(batch->GetRecvMessage()))
        request_text_ = format_request(*request);
    }
    if (batch->QueryInterceptionHookPoint(InterceptionHookPoints::PRE_SEND_STATUS))
      log_call(static_cast<absl::StatusCode>(batch->GetSendStatus().error_code()));
    batch->Proceed();
  }

 private:
  void log_call(absl::StatusCode code) {
    const std::string caller = format_identity(find_caller_identity(context_));
    const std::string status = absl::StatusCodeToString(code);
    std::optional<uint64_t> suppressed_count = 0;
    if (is_polled_ || code != absl::StatusCode::kOk) {
      suppressed_count =
          filter_.admit_event(fmt::format("{} {} {}", method_, status, caller), read_monotonic_clock());
    }
    if (!suppressed_count) return;
    log_event("admin call", {{"method", method_},
                             {"caller", caller},
                             {"address", context_.peer()},
                             {"status", status},
                             {"request", request_text_},
                             {"suppressed_count", *suppressed_count}});
  }

  const grpc::ServerContextBase& context_;
  const std::string method_;
  RepeatFilter& filter_;
  const bool is_polled_;
  std::string request_text_;
};

class AuditInterceptorFactory final : public grpc::experimental::ServerInterceptorFactoryInterface {
 public:
  Interceptor* CreateServerInterceptor(ServerRpcInfo* info) override {
    std::string_view method = info->method() == nullptr ? "" : info->method();
    if (!method.starts_with(kPackagePrefix)) return nullptr;
    method.remove_prefix(kPackagePrefix.size());
    if (method.starts_with("Tideline/") || method.starts_with("Feed/")) return nullptr;
    return new AuditInterceptor(*info->server_context(), method, filter_);
  }

 private:
  RepeatFilter filter_;
};

}  // namespace

std::optional<uint64_t> RepeatFilter::admit_event(const std::string& key, Time now) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= kMaxKeyCount) entries_.clear();
  Entry& entry = entries_[key];
  if (now >= entry.next_time) return std::exchange(entry, {now + kRepeatInterval}).suppressed_count;
  ++entry.suppressed_count;
  return std::nullopt;
}

std::optional<CertificateIdentity> find_caller_identity(const grpc::ServerContextBase& context) {
  const std::shared_ptr<const grpc::AuthContext> auth_context = context.auth_context();
  if (auth_context == nullptr) return std::nullopt;
  std::vector<std::string> names;
  for (const grpc::string_ref& name : auth_context->FindPropertyValues(GRPC_X509_SAN_PROPERTY_NAME))
    names.emplace_back(name.data(), name.size());
  return find_certificate_identity(names);
}

std::string format_identity(const std::optional<CertificateIdentity>& identity) {
  return identity ? fmt::format("{}-{}", get_role_name(identity->role), identity->name) : "anonymous";
}

std::unique_ptr<grpc::experimental::ServerInterceptorFactoryInterface> make_audit_interceptor_factory() {
  return std::make_unique<AuditInterceptorFactory>();
}

}  // namespace tideline
