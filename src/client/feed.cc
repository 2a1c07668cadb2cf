// Client::read_feed. docs/internals/clients.md describes the loop, which all libraries share.
#include <deque>
#include <thread>

#include "client/dispatcher.h"
#include "client/stream.h"
#include "rpc/channel_target.h"
#include "tideline/client.h"
#include "tideline/v1/feed.grpc.pb.h"

namespace tideline::client {
namespace {

using SteadyClock = std::chrono::steady_clock;

// A stream is replaced if it has no batch for this long plus the failover timeout.
constexpr std::chrono::seconds kMaxBatchInterval(4);
constexpr std::chrono::milliseconds kRetryDelay(200);

// One call of ReadFeed, whose reads have a timeout.
class FeedCall {
 public:
  FeedCall(const std::string& address, const ChannelSettings& settings, const v1::FeedRequest& request)
      : stub_(grpc::CreateCustomChannel(make_channel_target(address), settings.credentials,
                                        settings.arguments)),
        reader_(stub_.AsyncReadFeed(&context_, request, &queue_, this)) {}
  ~FeedCall() {
    context_.TryCancel();
    if (!is_finished_) finish_call(std::chrono::seconds(1));
  }

  // Returns false if the stream has ended or is silent.
  bool read_batch(v1::FeedBatch& batch, std::chrono::milliseconds timeout) {
    if (!std::exchange(is_started_, true) && !wait_for_operation(timeout)) return false;
    reader_->Read(&batch, this);
    return wait_for_operation(timeout);
  }

  grpc::Status finish_call(std::chrono::milliseconds timeout) {
    grpc::Status status;
    reader_->Finish(&status, this);
    wait_for_operation(timeout);
    is_finished_ = true;
    return has_timed_out_ ? grpc::Status(grpc::DEADLINE_EXCEEDED, "the server is silent") : status;
  }

 private:
  bool wait_for_operation(std::chrono::milliseconds timeout) {
    void* tag = nullptr;
    bool is_ok = false;
    if (queue_.AsyncNext(&tag, &is_ok, std::chrono::system_clock::now() + timeout) ==
        grpc::CompletionQueue::GOT_EVENT)
      return is_ok;
    has_timed_out_ = true;
    context_.TryCancel();
    queue_.Next(&tag, &is_ok);
    return false;
  }

  grpc::CompletionQueue queue_;
  v1::Feed::Stub stub_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientAsyncReader<v1::FeedBatch>> reader_;
  bool is_started_ = false;
  bool is_finished_ = false;
  bool has_timed_out_ = false;
};

// Reuses its buffers.
class BatchConverter {
 public:
  // The result points into `message`, and is valid until the next call.
  FeedBatch convert_batch(const v1::FeedBatch& message) {
    changes_.clear();
    transactions_.clear();
    for (const v1::FeedTransaction& transaction : message.transactions()) {
      for (const v1::FeedChange& change : transaction.changes()) changes_.push_back(convert_change(change));
    }
    std::span<const FeedChange> remaining_changes = changes_;
    for (const v1::FeedTransaction& transaction : message.transactions()) {
      transactions_.push_back({transaction.stamp(), transaction.request_id(),
                               remaining_changes.first(transaction.changes_size()),
                               transaction.is_primary()});
      remaining_changes = remaining_changes.subspan(transaction.changes_size());
    }
    return {transactions_, message.cursor()};
  }

 private:
  static FeedChange convert_change(const v1::FeedChange& message) {
    using enum FeedChange::Kind;
    const FeedChange::Kind kind = message.has_amount()          ? kAdd
                                  : message.has_integer_value() ? kPutInteger
                                  : message.has_bytes_value()   ? kPutBytes
                                                                : kDelete;
    return {message.partition(),
            message.item(),
            kind,
            kind == kAdd ? message.amount() : message.integer_value(),
            message.bytes_value(),
            message.is_foreign()};
  }

  std::vector<FeedChange> changes_;
  std::vector<FeedTransaction> transactions_;
};

v1::FeedRequest make_request(const FeedOptions& options, const std::string& cluster_id) {
  v1::FeedRequest request;
  request.set_cursor(options.cursor);
  request.set_from_oldest(options.from_oldest);
  request.set_end_cursor(options.end_cursor);
  request.set_until_present(options.until_present);
  request.set_unordered(options.unordered);
  request.set_partition_prefix(options.partition_prefix);
  request.set_consumer_index(options.consumer_index);
  request.set_consumer_count(options.consumer_count);
  request.set_cluster_id(cluster_id);
  return request;
}

void throw_if_permanent(const grpc::Status& status) {
  const grpc::StatusCode code = status.error_code();
  if (code == grpc::OUT_OF_RANGE) throw FeedError(FeedError::Kind::kOutOfRange, status.error_message());
  if (code == grpc::INVALID_ARGUMENT || code == grpc::PERMISSION_DENIED || code == grpc::UNAUTHENTICATED)
    throw FeedError(FeedError::Kind::kRefused, status.error_message());
}

}  // namespace

std::chrono::sys_time<std::chrono::microseconds> FeedTransaction::get_time() const {
  uint64_t clock = 0;
  for (const char byte : stamp.substr(0, sizeof(clock))) clock = clock << 8 | static_cast<uint8_t>(byte);
  return std::chrono::sys_time<std::chrono::microseconds>(std::chrono::microseconds(clock));
}

void Client::read_feed(const FeedOptions& options,
                       const std::function<bool(const FeedBatch&)>& consume) const {
  dispatcher_->check_may_block("Client::read_feed");
  const ChannelSettings settings = make_channel_settings(options_.tls, /*max_response_bytes=*/-1);
  v1::FeedRequest request = make_request(options, options_.cluster_id);
  v1::FeedBatch message;
  BatchConverter converter;
  std::deque<std::string> addresses(options_.endpoints.begin(), options_.endpoints.end());
  const std::chrono::milliseconds silence_timeout = kMaxBatchInterval + options_.failover_timeout;
  SteadyClock::time_point last_batch_time = SteadyClock::now();
  std::string last_failure;
  while (!addresses.empty() || SteadyClock::now() - last_batch_time < options_.timeout) {
    if (addresses.empty()) {
      std::this_thread::sleep_for(kRetryDelay);
      addresses.assign(options_.endpoints.begin(), options_.endpoints.end());
    }
    const std::string address = std::move(addresses.front());
    addresses.pop_front();
    FeedCall call(address, settings, request);
    bool has_batch = false;
    while (call.read_batch(message, silence_timeout)) {
      addresses.insert(addresses.begin(), message.server_addresses().begin(),
                       message.server_addresses().end());
      if (!message.server_addresses().empty()) continue;
      if (!consume(converter.convert_batch(message))) return;
      request.set_cursor(message.cursor());
      last_batch_time = SteadyClock::now();
      has_batch = true;
    }
    const grpc::Status status = call.finish_call(silence_timeout);
    if (status.ok() && has_batch) return;
    throw_if_permanent(status);
    if (!status.ok()) last_failure = address + ": " + status.error_message();
  }
  throw FeedError(FeedError::Kind::kUnavailable, "the change feed is unavailable (" + last_failure + ")");
}

}  // namespace tideline::client
