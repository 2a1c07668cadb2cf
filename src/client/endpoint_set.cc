#include "client/endpoint_set.h"

#include <stdexcept>

namespace tideline::client {
namespace {

constexpr auto kReconnectInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxSendBytes = size_t{48} << 20;
// A node with this many sends answers all the time. So its silence soon starts the connections and probes of
// the other endpoints, which take five round trips.
constexpr size_t kBusySendCount = 256;
// The layout of EndpointSet::endpoints_.
constexpr int kEndpointsPerAddress = 4;
constexpr int kSecondOffset = 1;
constexpr int kFallbackOffset = 2;
// A slow endpoint gets no requests for this many failover timeouts, unless no other works.
constexpr int kAvoidedTimeouts = 2;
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
      connections_per_node_(options.connections_per_node),
      directory_(options),
      queue_(queue),
      listener_(listener) {
  if (options.failover_timeout.count() <= 0) throw std::invalid_argument("failover_timeout must be positive");
  if (const auto addresses = directory_.take_changed_addresses()) assign_addresses(*addresses);
}

void EndpointSet::assign_addresses(const std::vector<NodeAddress>& addresses) {
  std::vector<int> indexes;
  for (const NodeAddress& address : addresses) {
    const auto index =
        static_cast<int>(std::ranges::find(endpoints_, address, &Endpoint::address) - endpoints_.begin());
    while (std::ssize(endpoints_) < index + kEndpointsPerAddress) endpoints_.push_back({.address = address});
    indexes.push_back(index);
  }
  // An address that is in use stays until a later change.
  for (const int index : candidates_) {
    const int first_index = index - index % kEndpointsPerAddress;
    const bool is_used =
        index == current_index_ || endpoints_[index].stream || endpoints_[index + kSecondOffset].stream;
    if (is_used && std::ranges::count(indexes, first_index) == 0) indexes.push_back(first_index);
  }
  candidates_ = indexes;
  for (const int index : indexes) candidates_.push_back(index + kFallbackOffset);
  route_indexes_.clear();
  for (const std::string& target : directory_.get_routes().get_targets()) {
    const auto endpoint = std::ranges::find(endpoints_, NodeAddress{target}, &Endpoint::address);
    route_indexes_.push_back(static_cast<int>(endpoint - endpoints_.begin()));
  }
}

int EndpointSet::choose_endpoint(std::string_view operations, Clock::time_point now) {
  const std::optional<size_t> target = directory_.get_routes().find_target(operations);
  if (!target) return current_index_;
  directory_.record_routed_request();
  const int index = route_indexes_[*target];
  if (index == current_index_) return index;
  Endpoint& endpoint = endpoints_[index];
  endpoint.routed_until = now + kMaxUnusedTimeouts * failover_timeout_;
  const bool is_healthy = is_confirming(endpoint, now) && now >= endpoint.avoided_until &&
                          !has_elapsed(endpoint.unconfirmed_since, probe_interval_, now);
  return is_healthy ? index : current_index_;
}

Clock::time_point EndpointSet::update_endpoints(Clock::time_point now) {
  destroy_ended_streams();
  if (const auto addresses = directory_.take_changed_addresses()) assign_addresses(*addresses);
  for (const int index : candidates_) {
    const Endpoint& second = endpoints_[index + kSecondOffset];
    endpoints_[index].awaits_second_connection = second.stream && !second.is_open();
  }
  const bool is_current_slow = mark_slow_endpoints(now);
  const int measured_index = current_index_;
  choose_current(now);
  update_routes(now);
  const Endpoint& current = endpoints_[current_index_];
  const bool is_silent_under_load =
      current.send_count >= kBusySendCount && has_elapsed(current.silent_since, probe_interval_ / 3, now);
  const bool is_current_suspect = is_current_slow || is_silent_under_load || is_failed(current, now) ||
                                  has_elapsed(current.unconfirmed_since, probe_interval_, now);
  const bool should_probe_all = is_current_suspect || now < probe_all_until_;
  if (should_probe_all) {
    last_probe_all_time_ = now;
    directory_.start_resolution(now);
  }
  const bool needs_later_endpoints = now - last_probe_all_time_ < kMaxUnusedTimeouts * failover_timeout_;
  bool is_idle = current_index_ == 0 && !should_probe_all;
  const bool uses_discovered_nodes = needs_discovered_nodes(now);
  bool is_preferred = true;
  for (const int index : candidates_) {
    Endpoint& endpoint = endpoints_[index];
    const bool is_later = !is_preferred;
    is_preferred &= index != current_index_;
    const bool is_routed = now < endpoint.routed_until;
    const bool is_needed =
        is_routed || (needs_later_endpoints && (uses_discovered_nodes || !endpoint.address.is_discovered));
    if (is_unused_fallback(index) || (is_later && endpoint.send_count == 0 && !is_needed)) {
      for (const int connection : {index, index + kSecondOffset}) close_unused_stream(connection, now);
      continue;
    }
    if (endpoint.stream && !endpoint.is_open()) endpoint.setup_duration = now - endpoint.connect_time;
    end_stream_if_stalled(index, now);
    if (!is_later || should_probe_all || is_routed) connect_if_due(index, now);
    const bool is_overdue = has_elapsed(endpoint.unconfirmed_since, probe_interval_, now);
    if (is_preferred || should_probe_all || is_overdue || (is_routed && !is_confirming(endpoint, now)))
      probe_if_due(index, now);
    const bool is_silent = endpoint.is_open() && has_elapsed(endpoint.silent_since, probe_interval_, now);
    update_second_connection(index, is_overdue, is_silent || (is_current_slow && index == measured_index),
                             now);
    is_idle &= endpoint.send_count == 0 && (!endpoint.stream || endpoint.is_open());
  }
  return now +
         (is_idle ? probe_interval_ : std::min<Clock::duration>(probe_interval_ / 4, kReconnectInterval));
}

bool EndpointSet::is_stalled(const Endpoint& endpoint, Clock::time_point now) const {
  return has_elapsed(endpoint.unconfirmed_since, failover_timeout_, now) ||
         (endpoint.awaits_second_connection &&
          has_elapsed(endpoint.silent_since, failover_timeout_ / 2, now));
}

bool EndpointSet::is_failed(const Endpoint& endpoint, Clock::time_point now) const {
  return !endpoint.error.empty() || is_stalled(endpoint, now);
}

bool EndpointSet::is_confirming(const Endpoint& endpoint, Clock::time_point now) const {
  return endpoint.is_open() && endpoint.confirmation_time &&
         now - *endpoint.confirmation_time < failover_timeout_ && !is_stalled(endpoint, now);
}

bool EndpointSet::needs_discovered_nodes(Clock::time_point now) const {
  const auto is_unreachable = [&](int index) {
    const Endpoint& endpoint = endpoints_[index];
    const Endpoint& second = endpoints_[index + kSecondOffset];
    if (!endpoint.is_open()) return is_failed(endpoint, now);
    return second.stream && !second.is_open() && now - second.connect_time >= failover_timeout_;
  };
  return endpoints_[current_index_].address.is_discovered ||
         std::all_of(candidates_.begin(), candidates_.begin() + std::ssize(candidates_) / 2, [&](int index) {
           return endpoints_[index].address.is_discovered || is_unreachable(index);
         });
}

bool EndpointSet::is_unused_fallback(int index) const {
  return index % kEndpointsPerAddress == kFallbackOffset && index != current_index_ &&
         endpoints_[index].send_count == 0 && endpoints_[index - kFallbackOffset].long_transfer_count == 0;
}

bool EndpointSet::is_transferring(int index, Clock::time_point now) const {
  const Endpoint& endpoint = endpoints_[index];
  if (endpoint.long_transfer_count == 0) return false;
  const Endpoint& second = endpoints_[index + kSecondOffset];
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

bool EndpointSet::mark_slow_endpoints(Clock::time_point now) {
  Clock::duration max_delay = Clock::duration::max();
  for (const int index : candidates_) {
    const ProbeLatency& latency = endpoints_[index].probe_latency;
    if (latency.is_confirmed_after(now - failover_timeout_))
      max_delay = std::min(max_delay, 2 * latency.get_delay(now) + failover_timeout_ / 5);
  }
  const auto is_slow = [&](int index) { return endpoints_[index].probe_latency.get_delay(now) > max_delay; };
  for (const int index : candidates_) {
    Endpoint& endpoint = endpoints_[index];
    if (is_slow(index) && (index != current_index_ || is_slow(index + kSecondOffset))) {
      endpoint.slow_since = endpoint.slow_since.value_or(now);
      endpoint.avoided_until = now + kAvoidedTimeouts * failover_timeout_;
    } else {
      endpoint.slow_since.reset();
    }
  }
  return is_slow(current_index_);
}

void EndpointSet::update_routes(Clock::time_point now) {
  const Endpoint& current = endpoints_[current_index_];
  if (current.is_open() && directory_.take_description_demand(now)) current.stream->request_description();
  directory_.set_gateway(current.address.target);
  if (const auto addresses = directory_.take_changed_addresses()) assign_addresses(*addresses);
}

void EndpointSet::choose_current(Clock::time_point now) {
  const auto choose_first = [&](auto end, const auto& is_eligible) {
    const auto chosen =
        std::find_if(candidates_.begin(), end, [&](int index) { return is_eligible(endpoints_[index]); });
    if (chosen != end) current_index_ = *chosen;
    return chosen != end;
  };
  const Endpoint& current = endpoints_[current_index_];
  const bool has_failed = is_failed(current, now);
  const auto end = has_failed || has_elapsed(current.slow_since, failover_timeout_, now)
                       ? candidates_.end()
                       : std::ranges::find(candidates_, current_index_);
  const auto is_healthy = [&](const Endpoint& endpoint) {
    return is_confirming(endpoint, now) && now >= endpoint.avoided_until;
  };
  if (choose_first(end, is_healthy) || !has_failed) return;
  if (choose_first(end, [&](const Endpoint& endpoint) { return is_confirming(endpoint, now); }) ||
      current.is_open())
    return;
  // Without a connection there is nothing to lose, so an untested endpoint is tried at once.
  const auto is_untested = [&](const Endpoint& endpoint) {
    return !is_failed(endpoint, now) && (!endpoint.address.is_discovered || needs_discovered_nodes(now));
  };
  if (choose_first(candidates_.begin() + std::ssize(candidates_) / 2, is_untested)) return;
  choose_first(end, [](const Endpoint& endpoint) { return endpoint.is_open(); });
}

void EndpointSet::end_stream_if_stalled(int index, Clock::time_point now) {
  const Endpoint& endpoint = endpoints_[index];
  if (!endpoint.stream) return;
  const bool blocks_requests =
      index != current_index_ && endpoint.send_count > 0 && is_stalled(endpoint, now);
  if (is_transferring(index, now)) {
    if (blocks_requests && endpoint.send_count > endpoint.long_transfer_count)
      listener_.end_short_sends(index);
  } else if (blocks_requests ||
             has_elapsed(endpoint.silent_since, kMaxSilentTimeouts * failover_timeout_, now)) {
    listener_.handle_stream_end(
        index, {grpc::DEADLINE_EXCEEDED, "the node confirmed nothing within failover_timeout"});
  }
}

void EndpointSet::update_second_connection(int index, bool is_overdue, bool is_required,
                                           Clock::time_point now) {
  const int second_index = index + kSecondOffset;
  if (endpoints_[index].long_transfer_count == 0 && !is_required) {
    if (endpoints_[second_index].stream) record_stream_end(second_index, grpc::Status::OK, now);
  } else if (is_overdue || is_required) {
    end_stream_if_stalled(second_index, now);
    connect_if_due(second_index, now);
    probe_if_due(second_index, now);
  }
}

void EndpointSet::connect_if_due(int index, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  if (endpoint.stream || now < endpoint.next_connect_time) return;
  endpoint.stream =
      std::make_unique<StreamGroup>(connections_per_node_, [this, index, address = endpoint.address] {
        return std::make_unique<Stream>(address, channel_settings_, directory_, queue_, index, listener_);
      });
  endpoint.connect_time = endpoint.next_probe_time = now;
  endpoint.setup_duration = {};
  // A node that is too slow to accept its second connection must not count as fast.
  if (index % kFallbackOffset == kSecondOffset) endpoint.probe_latency.expect_confirmation(now);
  endpoint.expect_answer(now);
}

void EndpointSet::probe_if_due(int index, Clock::time_point now) {
  Endpoint& endpoint = endpoints_[index];
  if (now < endpoint.next_probe_time || !endpoint.stream || !endpoint.stream->is_writable()) return;
  endpoint.next_probe_time = now + probe_interval_;
  rpc::MessageBuffer batch;
  append_probes(batch, first_round_id_ + now.time_since_epoch() / probe_interval_, now);
  endpoint.probe_latency.expect_confirmation(now);
  write_batch(index, batch, now);
}

std::optional<int> EndpointSet::find_alternative(Clock::time_point now) {
  probe_all_until_ = now + failover_timeout_;
  const size_t start = generator_();
  for (size_t offset = 0; offset < candidates_.size(); ++offset) {
    const int index = candidates_[(start + offset) % candidates_.size()];
    if (index != current_index_ && is_confirming(endpoints_[index], now) && is_writable(index) &&
        has_window(index))
      return index;
  }
  return std::nullopt;
}

FeedTargets EndpointSet::list_feed_targets(Clock::time_point now) {
  directory_.start_resolution(now);
  FeedTargets targets{directory_.get_cluster_id(), {endpoints_[current_index_].address}};
  // Without an id, a node of another cluster could answer first.
  if (!targets.cluster_id.empty()) probe_all_until_ = now + failover_timeout_;
  for (const int index : candidates_) targets.addresses.push_back(endpoints_[index].address);
  return targets;
}

bool EndpointSet::is_routing(Clock::time_point now) const {
  return !route_indexes_.empty() && is_confirming(endpoints_[current_index_], now);
}

bool EndpointSet::has_window(int index) const { return endpoints_[index].send_bytes < kMaxSendBytes; }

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
  endpoint.probe_latency = {};
  endpoint.next_connect_time = now + kReconnectInterval;
}

void EndpointSet::append_current_state(std::string& message) const {
  const Endpoint& endpoint = endpoints_[current_index_];
  message += endpoint.address.target;
  if (endpoint.error.empty()) {
    message += endpoint.is_open() ? " is connected" : " has not accepted the connection";
  } else {
    message.append(": ").append(endpoint.error);
  }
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
