// One gRPC call on a front-end thread, from the request to accept it until its last operation completes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <grpcpp/grpcpp.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/message_buffer.h"
#include "server/frontend/dispatcher.h"
#include "server/frontend/services.h"

namespace tideline {

class Call;

// What the calls of one front-end thread share. Only that thread uses it.
struct CallEnvironment {
  NodeRuntime& runtime;
  const ServerLimits& limits;
  FrontendServices& services;
  grpc::ServerCompletionQueue& queue;
  FrontendStatistics& statistics;
  Dispatcher dispatcher;
  SendWindow unary_window;
  Time now;
  // From ServerLimits::read_timeout_clock.
  Time timeout_time;
  // Streams must start no read, so that the thread gets to poll its sockets.
  bool defers_reads = false;
  absl::flat_hash_map<Call*, std::unique_ptr<Call>> calls;
  // The calls to flush at the end of the iteration.
  std::vector<Call*> active_calls;

  // Takes ownership of `call`, whose constructor has asked gRPC for an incoming call.
  void add_call(std::unique_ptr<Call> call);
};

enum class CallEvent : uint8_t { kAccepted, kRead, kWritten, kFinished, kClosed, kLast = kClosed };

// Every tag in a front-end thread's completion queue, except that of its wake-up alarm.
struct CallTag {
  Call* call = nullptr;
  CallEvent event = CallEvent::kAccepted;
};

class Call {
 public:
  explicit Call(CallEnvironment& environment) : environment_(environment) {}
  virtual ~Call();

  void complete_operation(CallEvent event, bool is_ok);
  // Makes the thread call `flush_operations` at the end of its iteration.
  void schedule_flush();
  // Starts whatever operations are due. Returns false if the call is over, and may be deleted.
  bool flush_operations();

 protected:
  virtual void handle_event(CallEvent event, bool is_ok) = 0;
  // Runs after each event, and at least every 100 ms.
  virtual void start_operations() {}

  // Returns the tag of a new gRPC operation. The call stays alive until the operation completes.
  void* begin_operation(CallEvent event);
  // Asks for CallEvent::kClosed when the call ends. It must precede the request to accept the call.
  void request_close_event();
  // True if the call has ended without a status from this node. It requires request_close_event.
  bool is_cancelled() const { return is_cancelled_; }
  // Keeps the call alive for another reason, such as a send without a final answer.
  void add_reference() { ++reference_count_; }
  void remove_reference() { --reference_count_; }
  // Sets the memory that this call holds on behalf of its client.
  void set_buffered_bytes(size_t byte_count);
  // Counts this call as a stream until it is deleted. Fails beyond ServerLimits::max_stream_count.
  grpc::Status register_stream();
  // See Authorizer::check_caller.
  const grpc::Status& check_access(RequiredRole role);
  // Fails unless the caller has the role client and the node is serving.
  grpc::Status check_transaction_access();
  // Repeats the check of the caller if its certificate has expired or the rules have changed, and returns
  // the latest result. It requires an earlier check.
  const grpc::Status& refresh_access();
  // These implement the methods of AnswerSink.
  absl::Status check_permissions(const Transaction& transaction);
  ClientName describe_client() const { return make_client_name(access_.caller, context_.peer()); }
  bool may_read_results(std::string_view results) const {
    const auto may_read = [this](std::string_view partition) { return access_.may_read(partition); };
    return access_.status.ok() && (may_read("") || has_only_sources(results, may_read));
  }

  CallEnvironment& environment_;
  grpc::ServerContext context_;

 private:
  void enforce_write_timeout();

  std::array<CallTag, static_cast<size_t>(CallEvent::kLast) + 1> tags_;
  RequiredRole required_role_;
  CallerAccess access_;
  size_t reference_count_ = 0;
  size_t buffered_bytes_ = 0;
  // The start of the write or finish that is in progress.
  std::optional<Time> write_start_;
  bool is_active_ = false;
  bool is_stream_ = false;
  bool awaits_close_event_ = false;
  bool is_cancelled_ = false;
};

// Returns UNAVAILABLE if the node is starting or stopping.
grpc::Status check_serving(const NodeRuntime& runtime);
grpc::ByteBuffer make_byte_buffer(const std::string& bytes);
grpc::Status make_grpc_status(const absl::Status& status);

}  // namespace tideline
