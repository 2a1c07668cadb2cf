#include "server/frontend/unary_call.h"

#include "server/frontend/health.h"
#include "server/frontend/request_message.h"
#include "server/monitoring/node_status.h"

namespace tideline {
namespace {

enum class UnaryMethod : uint8_t { kExecute, kLookUp, kDescribe, kCheckHealth };

class UnaryCall final : public Call, private AnswerSink {
 public:
  UnaryCall(CallEnvironment& environment, UnaryMethod method)
      : Call(environment), method_(method), responder_(&context_) {
    FrontendServices& services = environment.services;
    grpc::ServerCompletionQueue* const queue = &environment.queue;
    request_close_event();
    void* const tag = begin_operation(CallEvent::kAccepted);
    switch (method) {
      case UnaryMethod::kExecute:
        services.api.RequestExecute(&context_, &request_, &responder_, queue, queue, tag);
        break;
      case UnaryMethod::kLookUp:
        services.api.RequestLookUp(&context_, &request_, &responder_, queue, queue, tag);
        break;
      case UnaryMethod::kDescribe:
        services.api.RequestDescribe(&context_, &request_, &responder_, queue, queue, tag);
        break;
      case UnaryMethod::kCheckHealth:
        services.health.RequestCheck(&context_, &request_, &responder_, queue, queue, tag);
        break;
    }
  }

 private:
  void handle_event(CallEvent event, bool is_ok) override {
    if (event == CallEvent::kClosed && is_cancelled()) environment_.dispatcher.on_sink_abandoned();
    if (event != CallEvent::kAccepted || !is_ok) return;
    environment_.add_call(std::make_unique<UnaryCall>(environment_, method_));
    const RequestMessage request(request_);
    const grpc::Status status = serve_request(request.get_view());
    if (!status.ok()) responder_.FinishWithError(status, begin_operation(CallEvent::kFinished));
  }

  // Returns OK if the call has a response, or will get one.
  grpc::Status serve_request(std::string_view request) {
    if (method_ == UnaryMethod::kCheckHealth) return check_health(request);
    if (method_ == UnaryMethod::kDescribe) return send_description();
    if (grpc::Status status = check_transaction_access(); !status.ok()) return status;
    add_reference();
    Dispatcher& dispatcher = environment_.dispatcher;
    if (is_cancelled()) dispatcher.on_sink_abandoned();
    if (method_ == UnaryMethod::kExecute) {
      dispatcher.dispatch_transaction(request, *this, environment_.now);
    } else if (const absl::StatusOr<std::string> transaction = convert_look_up_request(request);
               transaction.ok()) {
      dispatcher.dispatch_transaction(*transaction, *this, environment_.now);
    } else {
      dispatcher.answer_invalid(0, transaction.status(), *this);
    }
    return grpc::Status::OK;
  }

  grpc::Status send_description() {
    grpc::Status status = check_access(CertificateRole::kClient);
    if (status.ok()) send_response(describe_cluster(environment_.runtime));
    return status;
  }

  grpc::Status check_health(std::string_view request) {
    if (grpc::Status status = check_access(kAnyRole); !status.ok()) return status;
    const HealthResponse response = get_health(*environment_.services.monitor, request);
    if (response.status() == HealthResponse::SERVICE_UNKNOWN) {
      return {grpc::StatusCode::NOT_FOUND, "the node has no service with the requested name"};
    }
    send_response(response);
    return grpc::Status::OK;
  }

  void send_response(const google::protobuf::Message& response) {
    finish_call(grpc::Slice(response.SerializeAsString()));
  }

  void finish_call(const grpc::Slice& response) {
    set_buffered_bytes(response.size());
    responder_.Finish(grpc::ByteBuffer(&response, 1), grpc::Status::OK,
                      begin_operation(CallEvent::kFinished));
  }

  // The calls of one connection share an id.
  ClientId get_client_id() const override {
    return static_cast<ClientId>(std::hash<std::string>()(context_.peer()));
  }
  ClientName get_client_name() const override { return describe_client(); }
  absl::Status authorize_transaction(const Transaction& transaction) override {
    return check_permissions(transaction);
  }
  void refresh_authorization() override { refresh_access(); }
  bool may_see_stored_results(std::string_view results) const override { return may_read_results(results); }
  bool is_abandoned() const override { return is_cancelled(); }
  SendWindow& get_window() override { return environment_.unary_window; }
  bool accepts_provisional_answers() const override { return false; }
  size_t get_unsent_bytes() const override { return 0; }
  bool exceeds_buffer_share() const override { return false; }

  void write_answer(const AnswerEncoder& answer) override {
    remove_reference();
    const grpc::Slice response(answer.get_size());
    answer.write_message(const_cast<uint8_t*>(response.begin()));
    finish_call(response);
  }

  const UnaryMethod method_;
  grpc::ByteBuffer request_;
  grpc::ServerAsyncResponseWriter<grpc::ByteBuffer> responder_;
};

}  // namespace

void accept_unary_calls(CallEnvironment& environment) {
  for (const UnaryMethod method :
       {UnaryMethod::kExecute, UnaryMethod::kLookUp, UnaryMethod::kDescribe, UnaryMethod::kCheckHealth}) {
    environment.add_call(std::make_unique<UnaryCall>(environment, method));
  }
}

}  // namespace tideline
