#include "server/frontend/health.h"

#include "server/frontend/request_message.h"

namespace tideline {
namespace {

class HealthWatchCall final : public Call {
 public:
  explicit HealthWatchCall(CallEnvironment& environment) : Call(environment), writer_(&context_) {
    context_.AsyncNotifyWhenDone(begin_operation(CallEvent::kClosed));
    environment.services.health.RequestWatch(&context_, &request_buffer_, &writer_, &environment.queue,
                                             &environment.queue, begin_operation(CallEvent::kAccepted));
  }

 private:
  void handle_event(CallEvent event, bool is_ok) override {
    if (event == CallEvent::kWritten) is_writing_ = false;
    if (event == CallEvent::kClosed) is_closed_ = true;
    if (event != CallEvent::kAccepted) return;
    // gRPC never delivers kClosed for a call that did not start.
    if (!is_ok) return remove_reference();
    accept_health_watches(environment_);
    request_.take_buffer(request_buffer_);
    is_writing_ = false;
    if (const grpc::Status status = register_stream(); !status.ok()) finish_call(status);
  }

  void start_operations() override {
    if (is_writing_ || is_closed_) return;
    const HealthResponse response = get_health(*environment_.services.monitor, request_.get_view());
    if (response.status() != last_status_) {
      last_status_ = response.status();
      is_writing_ = true;
      writer_.Write(make_byte_buffer(response.SerializeAsString()), begin_operation(CallEvent::kWritten));
    } else if (environment_.runtime.get_state() == NodeState::kStopped) {
      finish_call({grpc::StatusCode::UNAVAILABLE, "the node has stopped"});
    }
  }

  void finish_call(const grpc::Status& status) {
    is_closed_ = true;
    writer_.Finish(status, begin_operation(CallEvent::kFinished));
  }

  grpc::ByteBuffer request_buffer_;
  RequestMessage request_;
  grpc::ServerAsyncWriter<grpc::ByteBuffer> writer_;
  HealthResponse::ServingStatus last_status_ = HealthResponse::UNKNOWN;
  // Also true until the call is accepted.
  bool is_writing_ = true;
  bool is_closed_ = false;
};

HealthResponse::ServingStatus get_serving_status(const NodeMonitor& monitor, std::string_view request_bytes) {
  grpc::health::v1::HealthCheckRequest request;
  if (!request.ParseFromArray(request_bytes.data(), static_cast<int>(request_bytes.size()))) {
    return HealthResponse::SERVICE_UNKNOWN;
  }
  if (request.service() == v1::Admin::service_full_name()) return HealthResponse::SERVING;
  if (!request.service().empty() && request.service() != v1::Tideline::service_full_name()) {
    return HealthResponse::SERVICE_UNKNOWN;
  }
  return monitor.is_serving() ? HealthResponse::SERVING : HealthResponse::NOT_SERVING;
}

}  // namespace

HealthResponse get_health(const NodeMonitor& monitor, std::string_view request) {
  HealthResponse response;
  response.set_status(get_serving_status(monitor, request));
  return response;
}

void accept_health_watches(CallEnvironment& environment) {
  environment.add_call(std::make_unique<HealthWatchCall>(environment));
}

}  // namespace tideline
