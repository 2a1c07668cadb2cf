#include "server/frontend/health.h"

#include "server/frontend/request_message.h"

namespace tideline {
namespace {

enum class HealthSubject : uint8_t { kUnknown, kAdmin, kTransactions, kCaughtUp, kSafeToStop };

// No request for a known service is large.
HealthSubject parse_subject(std::string_view request_bytes) {
  grpc::health::v1::HealthCheckRequest request;
  if (request_bytes.size() > kMaxSmallRequestBytes ||
      !request.ParseFromArray(request_bytes.data(), static_cast<int>(request_bytes.size()))) {
    return HealthSubject::kUnknown;
  }
  if (request.service() == v1::Admin::service_full_name()) return HealthSubject::kAdmin;
  if (request.service() == "tideline.v1.CaughtUp") return HealthSubject::kCaughtUp;
  if (request.service() == "tideline.v1.SafeToStop") return HealthSubject::kSafeToStop;
  const bool is_known = request.service().empty() || request.service() == v1::Tideline::service_full_name();
  return is_known ? HealthSubject::kTransactions : HealthSubject::kUnknown;
}

bool is_serving(const NodeMonitor& monitor, HealthSubject subject) {
  if (subject == HealthSubject::kCaughtUp) return monitor.has_caught_up();
  if (subject == HealthSubject::kSafeToStop) return monitor.is_safe_to_stop();
  return subject == HealthSubject::kAdmin || monitor.is_serving();
}

HealthResponse make_response(const NodeMonitor& monitor, HealthSubject subject) {
  HealthResponse response;
  if (subject == HealthSubject::kUnknown) {
    response.set_status(HealthResponse::SERVICE_UNKNOWN);
  } else {
    response.set_status(is_serving(monitor, subject) ? HealthResponse::SERVING : HealthResponse::NOT_SERVING);
  }
  return response;
}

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
    subject_ = parse_subject(RequestMessage(request_buffer_).get_view());
    is_writing_ = false;
    grpc::Status status = check_access(kAnyRole);
    if (status.ok()) status = register_stream();
    if (!status.ok()) finish_call(status);
  }

  void start_operations() override {
    if (is_writing_ || is_closed_) return;
    if (const grpc::Status& status = refresh_access(); !status.ok()) return finish_call(status);
    const HealthResponse response = make_response(*environment_.services.monitor, subject_);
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
  HealthSubject subject_ = HealthSubject::kUnknown;
  grpc::ServerAsyncWriter<grpc::ByteBuffer> writer_;
  HealthResponse::ServingStatus last_status_ = HealthResponse::UNKNOWN;
  // Also true until the call is accepted.
  bool is_writing_ = true;
  bool is_closed_ = false;
};

}  // namespace

HealthResponse get_health(const NodeMonitor& monitor, std::string_view request) {
  return make_response(monitor, parse_subject(request));
}

void accept_health_watches(CallEnvironment& environment) {
  environment.add_call(std::make_unique<HealthWatchCall>(environment));
}

}  // namespace tideline
