#include "client/endpoint_set.h"

#include <charconv>
#include <stdexcept>

#include "client/operation_encoder.h"

namespace tideline::client {
namespace {

constexpr auto kReconnectInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxSendBytes = size_t{48} << 20;
constexpr int kLookUpsPerProbe = 4;
// A stream that delivers no message for this many failover timeouts is replaced, even with no alternative.
constexpr int kMaxSilentTimeouts = 10;
// The connections for probes of later endpoints stay open for this many failover timeouts.
constexpr int kMaxUnusedTimeouts = 5;

bool has_elapsed(const std::optional<Clock::time_point>& start, Clock::duration duration,
                 Clock::time_point now) {
  return start && now - *start >= duration;
}

}  // namespace

void EndpointSet::Endpoint::expect_answer(Clock::time_point now) {
  if (!unconfirmed_since) unconfirmed_since = now;
  if (!silent_since) silent_since = now;
}

void EndpointSet::Endpoint::record_confirmation(Clock::time_point now) {
  unconfirmed_since.reset();
  confirmation_time = now;
  error.clear();
}

EndpointSet::EndpointSet(const ClientOptions& options, grpc::CompletionQueue& queue, Listener& listener)
    : failover_timeout_(std::min<std::chrono::milliseconds>(options.failover_timeout, std::chrono::years(1))),
      probe_interval_(failover_timeout_ / 3),
      channel_settings_(make_channel_settings(options.tls)),
      cluster_id_(options.cluster_id),
      queue_(queue),
      listener_(listener),
      address_count_(static_cast<int>(options.endpoints.size())) {
  if (options.endpoints.empty()) throw std::invalid_argument("endpoints is empty");
  if (options.failover_timeout.count() <= 0) throw std::invalid_argument("failover_timeout must be positive");
  for (const std::string& address : options.endpoints) {
    // gRPC would replace a missing port by 443, and reduce a large one to 16 bits.
    const size_t colon = address.find_last_not_of("0123456789");
    uint16_t port = 0;
    if (colon == std::string::npos || colon == 0 || address[colon] != ':' ||
        std::from_chars(&address[colon + 1], &address[address.size()], port).ec != std::errc()) {
      throw std::invalid_argument("endpoint '" + address + "' is not HOST:PORT");
    }
    endpoints_.push_back({.address = address});
  }
  for (int index = address_count_; index < 2 * candidate_count_; ++index)
    endpoints_.push_back({.address = options.endpoints[index % address_count_]});
}

Clock::time_point EndpointSet::update_endpoints(Clock::time_point now) {
  destroy_ended_streams();
  choose_current(now);
  const Endpoint& current = endpoints_[current_index_];
  const bool is_current_suspect =
      is_failed(current, now) || has_elapsed(current.unconfirmed_since, probe_interval_, now);
  const bool should_probe_all = is_current_suspect || now < probe_all_until_;
  if (should_probe_all) last_probe_all_time_ = now;
  const bool needs_later_endpoints = now - last_probe_all_time_ < kMaxUnusedTimeouts * failover_timeout_;
  bool is_idle = current_index_ == 0 && !should_probe_all;
  for (int index = 0; index < candidate_count_; ++index) {
    Endpoint& endpoint = endpoints_[index];
    if (is_unused_fallback(index) ||
        (index > current_index_ && endpoint.send_count == 0 && !needs_later_endpoints)) {
      for (const int connection : {index, candidate_count_ + index}) close_unused_stream(connection, now);
      continue;
    }
    if (endpoint.stream && !endpoint.is_open()) endpoint.setup_duration = now - endpoint.connect_time;
    end_stream_if_stalled(index, now);
    if (index <= current_index_ || should_probe_all) connect_if_due(index, now);
    const bool is_overdue = has_elapsed(endpoints_[index].unconfirmed_since, probe_interval_, now);
    if (index < current_index_ || should_probe_all || is_overdue) probe_if_due(index, now);
    update_second_connection(index, is_overdue, now);
    is_idle &= endpoint.send_count == 0 && (!endpoint.stream || endpoint.is_open());
  }
  return now +
         (is_idle ? probe_interval_ : std::min<Clock::duration>(probe_interval_ / 4, kReconnectInterval));
}

bool EndpointSet::is_failed(const Endpoint& endpoint, Clock::time_point now) const {
  return !endpoint.error.empty() || has_elapsed(endpoint.unconfirmed_since, failover_timeout_, now);
}

bool EndpointSet::is_confirming(const Endpoint& endpoint, Clock::time_point now) const {
  return endpoint.is_open() && endpoint.confirmation_time &&
         now - *endpoint.confirmation_time < failover_timeout_;
}

bool EndpointSet::is_unused_fallback(int index) const {
  return index >= address_count_ && index != current_index_ && endpoints_[index].send_count == 0 &&
         endpoints_[index - address_count_].long_transfer_count == 0;
}

bool EndpointSet::is_transferring(int index, Clock::time_point now) const {
  const Endpoint& endpoint = endpoints_[index];
  if (endpoint.long_transfer_count == 0) return false;
  const Endpoint& second = endpoints_[candidate_count_ + index];
  // Its handshakes take about as long as those of the first connection did, and do not count as a stall.
  const bool is_starting =
      second.stream && now - second.connect_time < probe_interval_ + 3 * endpoint.setup_duration;
  return is_starting || is_confirming(second, now);
}

void EndpointSet::close_unused_stream(int index, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  if (!endpoint.stream) return;
  std::string error = endpoint.error;
  record_stream_end(index, grpc::Status::OK, now);
  endpoint.error = std::move(error);
}

void EndpointSet::choose_current(Clock::time_point now) {
  const auto choose_first = [&](auto end, const auto& is_eligible) {
    const auto chosen = std::find_if(endpoints_.begin(), end, is_eligible);
    if (chosen != end) current_index_ = static_cast<int>(chosen - endpoints_.begin());
    return chosen != end;
  };
  const Endpoint& current = endpoints_[current_index_];
  const bool has_failed = is_failed(current, now);
  const auto end = endpoints_.begin() + (has_failed ? candidate_count_ : current_index_);
  if (choose_first(end, [&](const Endpoint& endpoint) { return is_confirming(endpoint, now); })) return;
  if (!has_failed || current.is_open()) return;
  // Without a connection there is nothing to lose, so an untested endpoint is tried at once.
  if (choose_first(endpoints_.begin() + address_count_,
                   [&](const Endpoint& endpoint) { return !is_failed(endpoint, now); }))
    return;
  choose_first(end, [](const Endpoint& endpoint) { return endpoint.is_open(); });
}

void EndpointSet::end_stream_if_stalled(int index, Clock::time_point now) {
  const Endpoint& endpoint = endpoints_[index];
  if (!endpoint.stream) return;
  const bool blocks_requests = index != current_index_ && endpoint.send_count > 0 &&
                               has_elapsed(endpoint.unconfirmed_since, failover_timeout_, now);
  if (is_transferring(index, now)) {
    if (blocks_requests && endpoint.send_count > endpoint.long_transfer_count)
      listener_.end_short_sends(index);
  } else if (blocks_requests ||
             has_elapsed(endpoint.silent_since, kMaxSilentTimeouts * failover_timeout_, now)) {
    listener_.handle_stream_end(
        index, {grpc::DEADLINE_EXCEEDED, "the node confirmed nothing within failover_timeout"});
  }
}

void EndpointSet::update_second_connection(int index, bool is_overdue, Clock::time_point now) {
  const int second_index = candidate_count_ + index;
  if (endpoints_[index].long_transfer_count == 0) {
    if (endpoints_[second_index].stream) record_stream_end(second_index, grpc::Status::OK, now);
  } else if (is_overdue) {
    end_stream_if_stalled(second_index, now);
    connect_if_due(second_index, now);
    probe_if_due(second_index, now);
  }
}

void EndpointSet::connect_if_due(int index, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  if (endpoint.stream || now < endpoint.next_connect_time) return;
  endpoint.stream =
      std::make_unique<Stream>(endpoint.address, channel_settings_, cluster_id_, queue_, index, listener_);
  endpoint.connect_time = endpoint.next_probe_time = now;
  endpoint.setup_duration = {};
  endpoint.expect_answer(now);
}

void EndpointSet::probe_if_due(int index, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  if (now < endpoint.next_probe_time || !endpoint.stream || !endpoint.stream->is_writable()) return;
  endpoint.next_probe_time = now + probe_interval_;
  rpc::MessageBuffer batch;
  for (int count = 0; count < kLookUpsPerProbe; ++count) {
    const Transaction look_up = make_look_up("probe-" + std::to_string(generator_()), "probe");
    // The tag is 0, which no request has.
    rpc::append_message(batch, v1::ExecuteBatch::kTransactionsFieldNumber, [&](auto& fields) {
      fields.put_raw(look_up.get_encoded_operations());
      fields.put_unsigned(v1::Transaction::kFinalOnlyFieldNumber, 1);
    });
  }
  write_batch(index, batch, now);
}

std::optional<int> EndpointSet::find_alternative(Clock::time_point now) {
  probe_all_until_ = now + failover_timeout_;
  const size_t start = generator_();
  for (int offset = 0; offset < candidate_count_; ++offset) {
    const auto index = static_cast<int>((start + offset) % candidate_count_);
    if (index != current_index_ && is_confirming(endpoints_[index], now) && can_send(index)) return index;
  }
  return std::nullopt;
}

bool EndpointSet::can_send(int index) const {
  return is_writable(index) && endpoints_[index].send_bytes < kMaxSendBytes;
}

bool EndpointSet::is_writable(int index) const {
  return endpoints_[index].stream && endpoints_[index].stream->is_writable();
}

void EndpointSet::write_batch(int index, rpc::MessageBuffer& batch, Clock::time_point now) {
  endpoints_[index].expect_answer(now);
  endpoints_[index].stream->write_batch(batch.take_message());
}

bool EndpointSet::record_send_start(int index, size_t byte_count, bool may_take_long, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  ++endpoint.send_count;
  endpoint.send_bytes += byte_count;
  // New sends must not keep a dead connection in use.
  const bool is_long_transfer = may_take_long && !has_elapsed(endpoint.silent_since, failover_timeout_, now);
  endpoint.long_transfer_count += is_long_transfer;
  return is_long_transfer;
}

void EndpointSet::record_send_end(int index, size_t byte_count, bool is_long_transfer) {
  endpoints_[index].long_transfer_count -= is_long_transfer;
  --endpoints_[index].send_count;
  endpoints_[index].send_bytes -= byte_count;
}

void EndpointSet::record_message(int index, bool has_confirmation, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  endpoint.silent_since.reset();
  if (has_confirmation) endpoint.record_confirmation(now);
  if (endpoint.send_count > 0) endpoint.expect_answer(now);
}

void EndpointSet::record_stream_end(int index, const grpc::Status& status, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  retire_stream(endpoint);
  endpoint.error = status.error_message().empty() ? "the stream ended" : status.error_message();
  endpoint.unconfirmed_since.reset();
  endpoint.silent_since.reset();
  endpoint.confirmation_time.reset();
  endpoint.next_connect_time = now + kReconnectInterval;
}

std::string EndpointSet::describe_current() const {
  const Endpoint& endpoint = endpoints_[current_index_];
  if (!endpoint.error.empty()) return endpoint.address + ": " + endpoint.error;
  return endpoint.address + (endpoint.is_open() ? " is connected" : " has not accepted the connection");
}

void EndpointSet::cancel_streams() {
  for (Endpoint& endpoint : endpoints_) retire_stream(endpoint);
}

bool EndpointSet::destroy_ended_streams() {
  std::erase_if(ended_streams_, [](const auto& stream) { return stream->is_destructible(); });
  return ended_streams_.empty();
}

void EndpointSet::retire_stream(Endpoint& endpoint) {
  if (!endpoint.stream) return;
  endpoint.stream->cancel_call();
  ended_streams_.push_back(std::move(endpoint.stream));
}

}  // namespace tideline::client
