#include "server/frontend/stream_guard.h"

#include <google/protobuf/message.h>

#include <future>
#include <map>

#include "server/frontend/authorization.h"
#include "server/runtime/named_thread.h"
#include "server/server_limits.h"

namespace tideline {
namespace {

using grpc::experimental::InterceptionHookPoints;
using grpc::experimental::Interceptor;
using grpc::experimental::InterceptorBatchMethods;
using grpc::experimental::ServerInterceptorFactoryInterface;
using grpc::experimental::ServerRpcInfo;

constexpr auto kCheckInterval = std::chrono::milliseconds(500);
// A handler that is not blocked ends its call meanwhile, with a status that names the cause.
constexpr int kMaxDenialCount = 2;

// The open streams of one server. Thread-safe.
class StreamRegistry {
 public:
  explicit StreamRegistry(Authorizer& authorizer) : authorizer_(authorizer) {}

  // Returns false, and adds nothing, if the caller is refused. `context` must be valid until remove_stream.
  bool add_stream(grpc::ServerContextBase& context) {
    if (!is_authorized(context)) return false;
    const std::lock_guard lock(mutex_);
    denial_counts_[&context] = 0;
    return true;
  }

  void remove_stream(grpc::ServerContextBase& context) {
    const std::lock_guard lock(mutex_);
    denial_counts_.erase(&context);
  }

  void cancel_unauthorized_streams() {
    const std::lock_guard lock(mutex_);
    for (auto& [context, denial_count] : denial_counts_) {
      denial_count = is_authorized(*context) ? 0 : denial_count + 1;
      if (denial_count > kMaxDenialCount) context->TryCancel();
    }
  }

  std::atomic<int> reflection_call_count = 0;

 private:
  bool is_authorized(const grpc::ServerContextBase& context) {
    return authorizer_.check_caller(context, kAnyRole).status.ok();
  }

  Authorizer& authorizer_;
  std::mutex mutex_;
  // The number of consecutive checks that each stream has failed.
  std::map<grpc::ServerContextBase*, int> denial_counts_;
};

// It exists as long as its call.
class StreamInterceptor final : public Interceptor {
 public:
  StreamInterceptor(grpc::ServerContextBase& context, std::shared_ptr<StreamRegistry> registry,
                    bool is_reflection)
      : context_(context), registry_(std::move(registry)), is_reflection_(is_reflection) {}
  ~StreamInterceptor() override {
    registry_->remove_stream(context_);
    if (is_counted_) --registry_->reflection_call_count;
  }

  void Intercept(InterceptorBatchMethods* batch) override {
    if (batch->QueryInterceptionHookPoint(InterceptionHookPoints::POST_RECV_INITIAL_METADATA)) admit_call();
    if (is_reflection_ && batch->QueryInterceptionHookPoint(InterceptionHookPoints::POST_RECV_MESSAGE)) {
      const auto* request = static_cast<const google::protobuf::Message*>(batch->GetRecvMessage());
      if (request != nullptr && request->ByteSizeLong() > kMaxSmallRequestBytes) context_.TryCancel();
    }
    if (batch->QueryInterceptionHookPoint(InterceptionHookPoints::PRE_SEND_STATUS))
      registry_->remove_stream(context_);
    batch->Proceed();
  }

 private:
  void admit_call() {
    const bool is_authorized = registry_->add_stream(context_);
    // The feed's handler refuses a caller itself. That of reflection belongs to gRPC.
    if (!is_reflection_) return;
    is_counted_ = is_authorized;
    if (!is_authorized || ++registry_->reflection_call_count > kMaxReflectionCallCount) context_.TryCancel();
  }

  grpc::ServerContextBase& context_;
  const std::shared_ptr<StreamRegistry> registry_;
  const bool is_reflection_;
  bool is_counted_ = false;
};

class StreamGuardFactory final : public ServerInterceptorFactoryInterface {
 public:
  explicit StreamGuardFactory(Authorizer& authorizer)
      : registry_(std::make_shared<StreamRegistry>(authorizer)),
        thread_(start_named_thread("stream-guard", [this, stop_request = stop_request_.get_future()] {
          while (stop_request.wait_for(kCheckInterval) == std::future_status::timeout)
            registry_->cancel_unauthorized_streams();
        })) {}
  ~StreamGuardFactory() override {
    stop_request_.set_value();
    thread_.join();
  }

  Interceptor* CreateServerInterceptor(ServerRpcInfo* info) override {
    const std::string_view method = info->method() == nullptr ? "" : info->method();
    const bool is_reflection = method.starts_with("/grpc.reflection.");
    if (!is_reflection && !method.starts_with("/tideline.v1.Feed/")) return nullptr;
    return new StreamInterceptor(*info->server_context(), registry_, is_reflection);
  }

 private:
  const std::shared_ptr<StreamRegistry> registry_;
  std::promise<void> stop_request_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<ServerInterceptorFactoryInterface> make_stream_guard_factory(Authorizer& authorizer) {
  return std::make_unique<StreamGuardFactory>(authorizer);
}

}  // namespace tideline
