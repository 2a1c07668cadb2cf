#include "server/frontend/reflection_limit.h"

#include <google/protobuf/message.h>
#include <grpcpp/server_context.h>

#include <atomic>

#include "server/server_limits.h"

namespace tideline {
namespace {

using grpc::experimental::InterceptionHookPoints;
using grpc::experimental::Interceptor;
using grpc::experimental::ServerInterceptorFactoryInterface;
using grpc::experimental::ServerRpcInfo;

// It exists as long as its call.
class ReflectionInterceptor final : public Interceptor {
 public:
  ReflectionInterceptor(grpc::ServerContextBase& context, std::shared_ptr<std::atomic<int>> call_count)
      : context_(context),
        call_count_(std::move(call_count)),
        is_admitted_(++*call_count_ <= kMaxReflectionCallCount) {}
  ~ReflectionInterceptor() override { --*call_count_; }

  void Intercept(grpc::experimental::InterceptorBatchMethods* batch) override {
    if (batch->QueryInterceptionHookPoint(InterceptionHookPoints::POST_RECV_INITIAL_METADATA) &&
        !is_admitted_)
      context_.TryCancel();
    if (batch->QueryInterceptionHookPoint(InterceptionHookPoints::POST_RECV_MESSAGE)) {
      const auto* request = static_cast<const google::protobuf::Message*>(batch->GetRecvMessage());
      if (request != nullptr && request->ByteSizeLong() > kMaxSmallRequestBytes) context_.TryCancel();
    }
    batch->Proceed();
  }

 private:
  grpc::ServerContextBase& context_;
  const std::shared_ptr<std::atomic<int>> call_count_;
  const bool is_admitted_;
};

class ReflectionInterceptorFactory final : public ServerInterceptorFactoryInterface {
 public:
  Interceptor* CreateServerInterceptor(ServerRpcInfo* info) override {
    if (info->method() == nullptr || !std::string_view(info->method()).starts_with("/grpc.reflection."))
      return nullptr;
    return new ReflectionInterceptor(*info->server_context(), call_count_);
  }

 private:
  std::shared_ptr<std::atomic<int>> call_count_ = std::make_shared<std::atomic<int>>(0);
};

}  // namespace

std::unique_ptr<ServerInterceptorFactoryInterface> make_reflection_limiter_factory() {
  return std::make_unique<ReflectionInterceptorFactory>();
}

}  // namespace tideline
