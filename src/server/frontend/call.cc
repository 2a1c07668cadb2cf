#include "server/frontend/call.h"

#include <fmt/core.h>

#include "server/logging.h"

namespace tideline {
namespace {

// Replaces ServerLimits::write_timeout while the node is short of buffers.
constexpr Duration kShortWriteTimeout = std::chrono::seconds(1);

bool is_write(CallEvent event) { return event == CallEvent::kWritten || event == CallEvent::kFinished; }

}  // namespace

void CallEnvironment::add_call(std::unique_ptr<Call> call) {
  Call* const key = call.get();
  calls.emplace(key, std::move(call));
}

Call::~Call() {
  set_buffered_bytes(0);
  if (is_stream_) --environment_.services.monitor->get_connections().stream_count;
}

void* Call::begin_operation(CallEvent event) {
  add_reference();
  if (is_write(event)) write_start_ = environment_.timeout_time;
  CallTag& tag = tags_[static_cast<size_t>(event)];
  tag = {this, event};
  return &tag;
}

void Call::request_close_event() {
  awaits_close_event_ = true;
  context_.AsyncNotifyWhenDone(begin_operation(CallEvent::kClosed));
}

void Call::complete_operation(CallEvent event, bool is_ok) {
  remove_reference();
  if (is_write(event)) write_start_.reset();
  // gRPC never delivers kClosed for a call that did not start.
  if (event == CallEvent::kAccepted && !is_ok && awaits_close_event_) remove_reference();
  if (event == CallEvent::kClosed) is_cancelled_ = context_.IsCancelled();
  handle_event(event, is_ok);
  schedule_flush();
}

void Call::schedule_flush() {
  if (!std::exchange(is_active_, true)) environment_.active_calls.push_back(this);
}

bool Call::flush_operations() {
  is_active_ = false;
  enforce_write_timeout();
  start_operations();
  return reference_count_ > 0 || is_active_;
}

void Call::enforce_write_timeout() {
  if (!write_start_) return;
  Duration timeout = environment_.limits.write_timeout;
  if (environment_.dispatcher.is_short_of_buffers()) timeout = std::min(timeout, kShortWriteTimeout);
  if (environment_.timeout_time - *write_start_ < timeout) return;
  write_start_.reset();
  environment_.statistics.write_timeouts.add_amount(1);
  log_event("cancelled a call whose client does not read",
            {{"client", context_.peer()}, {"buffered_bytes", buffered_bytes_}});
  context_.TryCancel();
}

void Call::set_buffered_bytes(size_t byte_count) {
  environment_.dispatcher.add_buffered_bytes(static_cast<int64_t>(byte_count - buffered_bytes_));
  buffered_bytes_ = byte_count;
}

grpc::Status Call::register_stream() {
  is_stream_ = true;
  const size_t limit = environment_.limits.max_stream_count;
  if (++environment_.services.monitor->get_connections().stream_count <= limit) return grpc::Status::OK;
  return {grpc::StatusCode::RESOURCE_EXHAUSTED,
          fmt::format("the node has its limit of {} open streams", limit)};
}

const grpc::Status& Call::check_access(RequiredRole role) {
  required_role_ = role;
  access_ = environment_.services.authorizer.check_caller(context_, role);
  return access_.status;
}

grpc::Status Call::check_transaction_access() {
  grpc::Status status = check_access(CertificateRole::kClient);
  return status.ok() ? check_serving(environment_.runtime) : status;
}

const grpc::Status& Call::refresh_access() {
  const bool is_outdated = access_.status.ok() && !environment_.services.authorizer.is_current(access_);
  return is_outdated ? check_access(required_role_) : access_.status;
}

absl::Status Call::check_permissions(const Transaction& transaction) {
  if (!access_.status.ok()) return absl::PermissionDeniedError(access_.status.error_message());
  if (access_.permissions == nullptr) return absl::OkStatus();
  absl::Status status = access_.permissions->check_transaction(transaction);
  if (!status.ok())
    environment_.services.authorizer.record_denial(access_.caller, context_, std::string(status.message()));
  return status;
}

grpc::Status check_serving(const NodeRuntime& runtime) {
  const NodeState state = runtime.get_state();
  if (state == NodeState::kServing) return grpc::Status::OK;
  return {grpc::StatusCode::UNAVAILABLE, fmt::format("node {} is {}", runtime.get_node_config().name,
                                                     state < NodeState::kServing ? "starting" : "stopping")};
}

grpc::ByteBuffer make_byte_buffer(const std::string& bytes) {
  const grpc::Slice slice(bytes);
  return {&slice, 1};
}

grpc::Status make_grpc_status(const absl::Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), std::string(status.message())};
}

}  // namespace tideline
