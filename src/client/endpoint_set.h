// The connections of a client, and the choice of the endpoint that gets its requests. Not thread-safe.
//
// Only a confirmed answer shows that a node works: a node that is cut off from the cluster still answers
// provisionally, and still aborts. If the current endpoint confirms nothing for a third of the failover
// timeout, all endpoints get probes, which are look-ups on random shards. So a slow shard causes no failover.
// After the whole timeout, or half of it without any message, requests move to the first endpoint that has
// confirmed a probe. Endpoints that precede the current one are always probed, and get the requests back when
// they confirm. A later endpoint is probed while its confirmation is overdue, so it never counts as failed
// without a probe.
//
// A probe cannot pass a long transfer on its stream, and gRPC does not report the progress of a message. So
// an overdue endpoint with a send that may take long is also probed on a second connection. While that
// confirms, those sends keep the first connection. It may still be dead, so all others fail over as usual.
// No other node may be available for them, so each address is listed again, as a fallback after all others. A
// fallback connects only while its address has a long transfer.
//
// A late confirmation starts the probes too. An endpoint is slow if its probes take more than twice as long
// as the fastest one's, plus a fifth of the failover timeout. The current one must also be slow on a second
// connection, because its probes queue behind the client's own requests. It is left after a whole timeout,
// and avoided until it has not been slow for two.
//
// A request may instead go to the endpoint that the RouteTable names at the current one's site, while that
// confirms promptly. Such an endpoint is connected and probed for as long as requests name it. So the clients
// of a lost site spread over the nodes of the next.
//
// Discovered nodes are used only once no other endpoint accepts a connection. A second connection tests that
// for one that is silent.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/clock.h"
#include "client/node_directory.h"
#include "client/probe.h"
#include "client/stream_group.h"
#include "rpc/message_buffer.h"

namespace tideline::client {

class EndpointSet {
 public:
  class Listener : public Stream::Listener {
   public:
    // Ends the sends of the endpoint that are not long transfers.
    virtual void end_short_sends(int endpoint_index) = 0;
  };

  // Throws std::invalid_argument if `options` has no usable endpoints or TLS files.
  EndpointSet(const ClientOptions& options, grpc::CompletionQueue& queue, Listener& listener);

  // Connects, probes and chooses the current endpoint. It may end streams through the listener. Returns the
  // time by which it must be called again.
  Clock::time_point update_endpoints(Clock::time_point now);

  int get_current_index() const { return current_index_; }
  // Returns the endpoint of the home of a transaction with the encoded `operations` if it can take them now,
  // and otherwise the current one. Call it after update_endpoints.
  int choose_endpoint(std::string_view operations, Clock::time_point now);
  // Returns the index of a random other endpoint that is writable, if there is one, and probes them all.
  std::optional<int> find_alternative(Clock::time_point now);
  // It also starts a check of the endpoints, so that a later call names a working one first.
  FeedTargets list_feed_targets(Clock::time_point now);
  // Whether choose_endpoint has several nodes to choose from, and the current one works.
  bool is_routing(Clock::time_point now) const;
  // A node refuses sends beyond 64 MiB, so they wait here instead.
  bool has_window(int index) const;
  bool is_open(int index) const { return endpoints_[index].is_open(); }
  // Whether write_batch may be called.
  bool is_writable(int index) const;
  // See Stream::has_current_api.
  bool has_current_api(int index) const { return endpoints_[index].stream->has_current_api(); }
  // Sends the ExecuteBatch in `batch`, and leaves that empty.
  void write_batch(int index, rpc::MessageBuffer& batch, Clock::time_point now);

  // Returns whether the send counts as a long transfer, which record_send_end must be told.
  bool record_send_start(int index, size_t byte_count, bool may_take_long, Clock::time_point now);
  void record_send_end(int index, size_t byte_count, bool is_long_transfer);
  // These take a confirmation, and when its request or probe was sent.
  void record_request_latency(Clock::time_point send_time, Clock::time_point now) {
    if (now - send_time >= probe_interval_) probe_all_until_ = now + failover_timeout_;
  }
  void record_probe_latency(int index, Clock::time_point probe_time, Clock::time_point now) {
    endpoints_[index].probe_latency.record_confirmation(probe_time, now);
  }
  // Call it after the sends that the message ends have been recorded.
  void record_message(int index, bool has_confirmation, Clock::time_point now);
  void record_stream_end(int index, const grpc::Status& status, Clock::time_point now);
  // Appends the state of the current endpoint to an error message.
  void append_current_state(std::string& message) const;

  void cancel_streams();
  // Destroys the ended streams that gRPC is done with, and returns whether none is left.
  bool destroy_ended_streams();

 private:
  struct Endpoint {
    NodeAddress address;
    std::unique_ptr<StreamGroup> stream;
    // Requests that await their final answer.
    size_t send_count = 0;
    size_t send_bytes = 0;
    size_t long_transfer_count = 0;
    // Since when a confirmation is due, and since when any message is.
    std::optional<Clock::time_point> unconfirmed_since;
    std::optional<Clock::time_point> silent_since;
    // Only then is silence not due to the client's own backlog.
    bool awaits_second_connection = false;
    std::optional<Clock::time_point> confirmation_time;
    Clock::time_point connect_time;
    // For how long after connect_time update_endpoints has seen the stream not yet open.
    Clock::duration setup_duration{};
    Clock::time_point next_connect_time;
    Clock::time_point next_probe_time;
    ProbeLatency probe_latency;
    std::optional<Clock::time_point> slow_since;
    Clock::time_point avoided_until;
    // It stays connected until then, because choose_endpoint has preferred it.
    Clock::time_point routed_until;
    // Why a stream has ended since the last confirmation.
    std::string error;

    bool is_open() const { return stream && stream->is_open(); }
    void expect_answer(Clock::time_point now);
    void record_confirmation(Clock::time_point now);
  };

  bool is_stalled(const Endpoint& endpoint, Clock::time_point now) const;
  bool is_failed(const Endpoint& endpoint, Clock::time_point now) const;
  bool is_confirming(const Endpoint& endpoint, Clock::time_point now) const;
  bool needs_discovered_nodes(Clock::time_point now) const;
  bool is_unused_fallback(int index) const;
  bool is_transferring(int index, Clock::time_point now) const;
  void close_unused_stream(int index, Clock::time_point now);
  void assign_addresses(const std::vector<NodeAddress>& addresses);
  // Returns whether the probes on the current connection are slow.
  bool mark_slow_endpoints(Clock::time_point now);
  void update_routes(Clock::time_point now);
  void choose_current(Clock::time_point now);
  void end_stream_if_stalled(int index, Clock::time_point now);
  void update_second_connection(int index, bool is_overdue, bool is_required, Clock::time_point now);
  void connect_if_due(int index, Clock::time_point now);
  void probe_if_due(int index, Clock::time_point now);
  void retire_stream(Endpoint& endpoint);

  const Clock::duration failover_timeout_;
  const Clock::duration probe_interval_;
  ChannelSettings channel_settings_;
  const size_t connections_per_node_;
  NodeDirectory directory_;
  grpc::CompletionQueue& queue_;
  Listener& listener_;
  // Four for each address: its endpoint and its fallback, each followed by its second connection.
  std::vector<Endpoint> endpoints_;
  // The indexes of those that can get requests, in order of preference. The fallbacks are the second half.
  std::vector<int> candidates_;
  // The endpoint of each target of the RouteTable.
  std::vector<int> route_indexes_;
  std::vector<std::unique_ptr<StreamGroup>> ended_streams_;
  int current_index_ = 0;
  Clock::time_point probe_all_until_;
  Clock::time_point last_probe_all_time_;
  std::minstd_rand generator_{std::random_device{}()};
  // Different clients probe different partitions.
  const uint64_t first_round_id_ = generator_();
};

}  // namespace tideline::client
