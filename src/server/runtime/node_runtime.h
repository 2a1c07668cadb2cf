// Everything of a node below its gRPC API: the storage, the workers and the exchange with peers.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "config/cluster_config.h"
#include "protocol/session/node_record.h"
#include "server/runtime/answer_queue.h"
#include "server/runtime/peer_exchange.h"
#include "server/runtime/worker_driver.h"
#include "server/runtime/worker_pool.h"
#include "server/server.h"
#include "server/topology/outdated_reader.h"
#include "server/topology/topology_cache.h"

namespace tideline {

// A node passes through the states in this order, and may skip any but the first and the last.
enum class NodeState : uint8_t {
  kStarting,
  // The workers run, but clients are refused, because their tokens need the cluster's incarnation.
  kAwaitingIncarnation,
  kServing,
  // The workers hand over their shards and answer the sends in flight.
  kDraining,
  // The workers have stopped, and every answer that they gave is in an AnswerQueue.
  kStopped,
};

// A worker that takes longer to report its status is unresponsive.
constexpr Duration kStatusTimeout = std::chrono::seconds(5);

// All methods are thread-safe, except that only the owner calls `start_node` and `drain_and_stop_workers`.
class NodeRuntime final : private WorkerOutputSink, private PeerListener, private PooledWorkers {
 public:
  NodeRuntime(ClusterConfig config, ServerOptions options);
  ~NodeRuntime() override;

  // Recovers the data directory and connects to the peers.
  absl::Status start_node();
  void drain_and_stop_workers();

  const ClusterConfig& get_config() const { return config_; }
  const NodeConfig& get_node_config() const { return config_.nodes[options_.node]; }
  const ServerOptions& get_options() const { return options_; }
  // As of the start. Its shards and routes stay valid, but nodes may since have been added or removed.
  const Topology& get_topology() const { return topology_; }
  std::shared_ptr<const Topology> get_current_topology() const { return topology_cache_.get_topology(); }
  TopologyCache& get_topology_cache() { return topology_cache_; }
  OutdatedReader& get_outdated_reader() { return outdated_reader_; }
  NodeState get_state() const { return state_.load(); }
  // True in kAwaitingIncarnation and kServing.
  bool is_running() const;
  // It is kUnknownIncarnation only before kServing.
  ClusterIncarnation get_incarnation() const { return incarnation_.load(); }
  // Call it once the current topology is known to have the cluster's incarnation.
  void accept_incarnation();
  // 0 until the node has left kStarting.
  uint64_t get_start_count() const { return start_count_.load(); }
  Duration get_uptime() const { return read_monotonic_clock() - start_time_; }
  const NodeStorage& get_storage() const { return *storage_; }
  NodeStorage& get_storage() { return *storage_; }
  const PeerExchange& get_peer_exchange() const { return *exchange_; }
  PeerExchange& get_peer_exchange() { return *exchange_; }
  // The front-end threads share these pools, for ServerLimits::node_buffer_bytes and large_request_bytes.
  MemoryPool& get_buffer_pool() { return buffer_pool_; }
  MemoryPool& get_large_request_pool() { return large_request_pool_; }

  TickClock& get_tick_clock() { return tick_clock_; }
  size_t get_worker_count() const { return workers_.size(); }
  uint16_t get_worker_index(ShardId shard) const { return shard_workers_[shard]; }
  WorkerDriver& get_worker(size_t worker_index) { return *workers_[worker_index]; }
  AnswerQueue& get_answer_queue(size_t frontend_index) { return answer_queues_[frontend_index]; }
  // The node's own transactions use it as their front-end index.
  uint16_t get_system_queue_index() const { return answer_queues_.size() - 1; }
  QueuedResultLimit& get_queued_result_limit() { return queued_result_limit_; }
  // Returns the status of each worker, or none if the workers are not running. Fails if one is unresponsive.
  absl::StatusOr<std::vector<WorkerStatus>> collect_worker_statuses(Duration timeout = kStatusTimeout);
  // See Transport::reload_certificates.
  absl::Status reload_certificates(const TlsFiles& files) { return exchange_->reload_certificates(files); }
  // See Server::reload_addresses.
  absl::Status reload_addresses(const ClusterConfig& file);
  // Returns those of the last reloaded cluster file.
  AccessRules get_access_rules() const;
  // Returns the address of the last reloaded cluster file, or else the stored one.
  std::string get_client_address(const Topology::Node& node) const;
  // Returns the last reloaded cluster file.
  ClusterConfig get_address_config() const;

 private:
  // Returns false at the deadline.
  bool wait_until_drained(Time deadline);
  void wake_frontends();
  void serve_if_ready();
  // Posts `batch` to the workers that it has something for, except the one at `sender_index`.
  void route_packets(const std::shared_ptr<PacketBatch>& batch, std::optional<uint16_t> sender_index);

  void send_to_peers(std::vector<OutgoingFrame>& packets, StatePacket state) override {
    exchange_->send_packets(packets, std::move(state));
  }
  void send_to_other_workers(uint16_t sender_index, const std::shared_ptr<PacketBatch>& batch) override {
    route_packets(batch, sender_index);
  }
  void send_to_frontend(uint16_t frontend_index, AnswerBatch batch) override;
  absl::Status save_cluster_version(ClusterVersion version) override {
    return topology_cache_.save_cluster_version(version);
  }
  void receive_topology(std::string_view bytes) override { topology_cache_.offer_topology(bytes); }
  void rebuild_replica(ShardId shard, const StorageError& damage);
  void finish_fork(ShardId child);
  ProtocolOptions make_protocol_options(size_t replica_count) const;
  void update_replica_shares(size_t replica_count);
  void apply_topology(const std::shared_ptr<const Topology>& topology);
  // Passes the current topology and the addresses of its nodes to the exchange.
  void update_peers();
  void start_workers() override;
  // Counts this start in the node record.
  void save_start_count();
  void update_links(std::span<const LinkState> links, const ClusterClock& clock) override;
  void record_new_session(NodeId peer) override;
  void deliver_packets(const std::shared_ptr<PacketBatch>& batch) override {
    route_packets(batch, std::nullopt);
  }
  Time run_iteration(size_t worker_index) override { return workers_[worker_index]->run_iteration(); }
  void poll_socket(Time suspension_end) override { exchange_->poll_socket(suspension_end); }
  void resume_polling() override { exchange_->resume_polling(); }
  void flush_log(Time next_deadline) override { storage_->request_log_sync(next_deadline); }
  void flush_packets(bool may_send) override { exchange_->flush_packets(may_send); }

  const ClusterConfig config_;
  const ServerOptions options_;
  const Topology topology_;
  // Serializes update_peers, which may wait for the resolver, and accept_incarnation.
  std::mutex peers_mutex_;
  // Guards `address_config_`, the last reloaded cluster file, with the ids of the topology.
  mutable std::mutex address_mutex_;
  ClusterConfig address_config_ = config_;
  const Time start_time_ = read_monotonic_clock();
  // Indexed by ShardId.
  ShardWorkers shard_workers_;
  // The shards of the last applied topology.
  size_t applied_shard_count_ = topology_.shards.size();
  PacketRouter packet_router_;
  MemoryPool buffer_pool_;
  MemoryPool large_request_pool_;
  QueuedResultLimit queued_result_limit_;
  TickClock tick_clock_;
  std::atomic<NodeState> state_ = NodeState::kStarting;
  // A topology of version 0 is derived from the cluster file, so the peers may have another incarnation.
  std::atomic<ClusterIncarnation> incarnation_ =
      topology_.version == 0 ? kUnknownIncarnation : topology_.incarnation;
  NodeStart start_;
  NodeRecord record_;
  std::atomic<uint64_t> start_count_ = 0;
  std::vector<AnswerQueue> answer_queues_;
  std::vector<std::unique_ptr<WorkerDriver>> workers_;
  WorkerPool worker_pool_;
  TopologyCache topology_cache_;
  OutdatedReader outdated_reader_;
  std::unique_ptr<PeerExchange> exchange_;
  // Destroyed first, because its threads call the workers and the exchange.
  std::unique_ptr<NodeStorage> storage_;
};

StorageLocation make_storage_location(const ClusterConfig& config, const Topology& topology, NodeId node);
// Returns none if the cluster does not use TLS.
std::optional<TlsFiles> find_node_tls_files(const ClusterConfig& config, NodeId node);

}  // namespace tideline
