// Client::read_feed. docs/internals/clients.md describes the loop, which all libraries share.
#include <deque>
#include <thread>

#include "client/dispatcher.h"
#include "client/stream.h"
#include "tideline/client.h"
#include "tideline/v1/feed.grpc.pb.h"

namespace tideline::client {
namespace {

// A stream is replaced if it has no batch for this long plus the failover timeout.
constexpr std::chrono::seconds kMaxBatchInterval(4);
// A large batch on a slow link cannot be told from silence, so the next stream waits this many times as long.
constexpr int kBatchTimeoutFactor = 4;
constexpr Clock::duration kMaxBatchTimeout = std::chrono::days(1);
constexpr std::chrono::milliseconds kRetryDelay(200);

// One call of ReadFeed, whose reads have a timeout.
class FeedCall {
 public:
  FeedCall(const NodeAddress& address, ChannelSettings& settings, const v1::FeedRequest& request)
      : stub_(open_channel(address, settings)),
        reader_(stub_.AsyncReadFeed(&context_, request, &queue_, this)) {}
  ~FeedCall() {
    context_.TryCancel();
    if (!is_finished_) finish_call(std::chrono::seconds(1));
  }

  // Returns false if the stream has ended or is silent.
  bool read_batch(v1::FeedBatch& batch, Clock::duration timeout) {
    if (!std::exchange(is_started_, true) && !wait_for_operation(timeout)) return false;
    reader_->Read(&batch, this);
    return wait_for_operation(timeout);
  }

  grpc::Status finish_call(Clock::duration timeout) {
    grpc::Status status;
    reader_->Finish(&status, this);
    wait_for_operation(timeout);
    is_finished_ = true;
    return has_timed_out_ ? grpc::Status(grpc::DEADLINE_EXCEEDED, "the server is silent") : status;
  }

 private:
  bool wait_for_operation(Clock::duration timeout) {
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

v1::FeedRequest make_request(const FeedOptions& options) {
  v1::FeedRequest request;
  request.set_cursor(options.cursor);
  request.set_from_oldest(options.from_oldest);
  request.set_end_cursor(options.end_cursor);
  request.set_until_present(options.until_present);
  request.set_unordered(options.unordered);
  request.set_partition_prefix(options.partition_prefix);
  request.set_consumer_index(options.consumer_index);
  request.set_consumer_count(options.consumer_count);
  return request;
}

void throw_if_permanent(const grpc::Status& status) {
  const grpc::StatusCode code = status.error_code();
  if (code == grpc::OUT_OF_RANGE) throw FeedError(FeedError::Kind::kOutOfRange, status.error_message());
  if (code == grpc::INVALID_ARGUMENT || code == grpc::PERMISSION_DENIED || code == grpc::UNAUTHENTICATED)
    throw FeedError(FeedError::Kind::kRefused, status.error_message());
}

// One call of Client::read_feed.
class FeedReader {
 public:
  FeedReader(Dispatcher& dispatcher, const ClientOptions& client_options, const FeedOptions& options,
             const std::function<bool(const FeedBatch&)>& consume)
      : dispatcher_(dispatcher),
        consume_(consume),
        settings_(make_channel_settings(client_options.tls, /*max_response_bytes=*/-1)),
        timeout_(client_options.timeout),
        silence_timeout_(kMaxBatchInterval + std::min<std::chrono::milliseconds>(
                                                 client_options.failover_timeout, std::chrono::days(1))),
        request_(make_request(options)) {}

  void read_batches() {
    while (true) {
      const FeedTargets targets = dispatcher_.list_feed_targets();
      request_.set_cluster_id(targets.cluster_id);
      const std::optional<NodeAddress> address = take_address(targets.addresses);
      if (!address) std::this_thread::sleep_for(kRetryDelay);
      if (address && read_stream(*address, targets.addresses.size())) return;
    }
  }

 private:
  // Returns nothing at the end of each round over the nodes.
  std::optional<NodeAddress> take_address(const std::vector<NodeAddress>& nodes) {
    if (!archivers_.empty()) {
      NodeAddress address{std::move(archivers_.front())};
      archivers_.pop_front();
      return address;
    }
    for (const NodeAddress& node : nodes) {
      if (std::ranges::count(asked_nodes_, node) > 0) continue;
      ++node_attempt_count_;
      return asked_nodes_.emplace_back(node);
    }
    asked_nodes_.clear();
    return std::nullopt;
  }

  // Returns true if the feed has ended.
  bool read_stream(const NodeAddress& address, size_t node_count) {
    FeedCall call(address, settings_, request_);
    bool has_batch = false;
    // The first batch is always small.
    for (Clock::time_point wait_start = Clock::now();
         call.read_batch(message_, has_batch ? batch_timeout_ : silence_timeout_);
         wait_start = Clock::now()) {
      if (const auto& addresses = message_.server_addresses(); !addresses.empty()) {
        archivers_.insert(archivers_.begin(), addresses.begin(), addresses.end());
        node_attempt_count_ = Clock::now() < deadline_ ? 0 : node_attempt_count_ + node_count;
        set_start_time(message_);
        return false;
      }
      if (message_.cursor() != request_.cursor()) adapt_batch_timeout(Clock::now() - wait_start);
      if (!consume_(converter_.convert_batch(message_))) return true;
      request_.set_cursor(message_.cursor());
      has_batch = true;
    }
    const grpc::Status status = call.finish_call(silence_timeout_);
    if (has_batch) {
      if (status.ok()) return true;
      if (status.error_code() == grpc::DEADLINE_EXCEEDED) adapt_batch_timeout(batch_timeout_);
      // A stream that fails again at the same cursor does not restart the timeout.
      if (status.error_code() != grpc::UNAVAILABLE ||
          std::exchange(failed_cursor_, request_.cursor()) != request_.cursor()) {
        deadline_ = get_deadline(timeout_);
        node_attempt_count_ = 0;
      }
    }
    throw_if_permanent(status);
    if (Clock::now() < deadline_) return false;
    // After the timeout it asks for a new list, which lacks the archivers that have stopped, and tries that.
    // It gives up at the end of that list, or once every node has failed.
    if (node_attempt_count_ == 0) archivers_.clear();
    if (!archivers_.empty() || node_attempt_count_ < node_count) return false;
    throw FeedError(FeedError::Kind::kUnavailable, "the change feed is unavailable (" + address.target +
                                                       ": " + status.error_message() + ")");
  }

  // The node read its clock before the batch arrived, so no delay makes the start late.
  void set_start_time(const v1::FeedBatch& batch) {
    const uint64_t age_us = (Clock::now() - start_time_) / std::chrono::microseconds(1);
    uint64_t advance_us = age_us;
    for (const v1::ClockStep& step : batch.clock_steps())
      advance_us += step.age() <= age_us ? step.size() : 0;
    if (request_.start_time() == 0 && batch.node_time() > advance_us)
      request_.set_start_time(batch.node_time() - advance_us);
  }

  void adapt_batch_timeout(Clock::duration wait) {
    batch_timeout_ = std::max(silence_timeout_, std::min(kBatchTimeoutFactor * wait, kMaxBatchTimeout));
  }

  const Clock::time_point start_time_ = Clock::now();
  Dispatcher& dispatcher_;
  const std::function<bool(const FeedBatch&)>& consume_;
  ChannelSettings settings_;
  const std::chrono::milliseconds timeout_;
  const Clock::duration silence_timeout_;
  Clock::duration batch_timeout_ = silence_timeout_;
  Clock::time_point deadline_ = get_deadline(timeout_);
  std::string failed_cursor_;
  v1::FeedRequest request_;
  v1::FeedBatch message_;
  BatchConverter converter_;
  // Those that a node has named, and that have not been tried since.
  std::deque<std::string> archivers_;
  std::vector<NodeAddress> asked_nodes_;
  // Since the last stream, or the last list before the timeout. A later list counts for all nodes.
  size_t node_attempt_count_ = 0;
};

}  // namespace

std::chrono::sys_time<std::chrono::microseconds> FeedTransaction::get_time() const {
  uint64_t clock = 0;
  for (const char byte : stamp.substr(0, sizeof(clock))) clock = clock << 8 | static_cast<uint8_t>(byte);
  return std::chrono::sys_time<std::chrono::microseconds>(std::chrono::microseconds(clock));
}

void Client::read_feed(const FeedOptions& options,
                       const std::function<bool(const FeedBatch&)>& consume) const {
  dispatcher_->check_may_block("Client::read_feed");
  FeedReader(*dispatcher_, options_, options, consume).read_batches();
}

}  // namespace tideline::client
