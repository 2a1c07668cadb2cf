#include "server/runtime/node_runtime.h"

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <random>

#include "base/affinity.h"
#include "config/stored_config.h"
#include "net/certificates.h"
#include "protocol/messaging/outbox.h"
#include "server/logging.h"
#include "server/runtime/memory_plan.h"
#include "storage/migration/migration.h"

namespace tideline {
namespace {

constexpr Duration kStopPollInterval = std::chrono::milliseconds(50);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(10);

uint64_t generate_random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

std::vector<TransportNode> list_transport_nodes(const ClusterConfig& config, const Topology& topology,
                                                NodeId node) {
  std::vector<TransportNode> nodes;
  nodes.reserve(topology.nodes.size());
  for (const Topology::Node& peer : topology.nodes)
    nodes.push_back({peer.name, find_peer_address(config, node, peer), peer.is_removed()});
  return nodes;
}

TransportOptions make_transport_options(const ClusterConfig& config, const Topology& topology,
                                        const ServerOptions& options) {
  TransportOptions transport{.node = options.node,
                             .listen_address = config.nodes[options.node].peer.listen.to_string(),
                             .cluster_id = config.cluster_id,
                             .topology_fingerprint = topology.compute_fingerprint(),
                             .tls = find_node_tls_files(config, options.node),
                             .insecure = options.is_insecure,
                             .versions = options.versions};
  if (config.max_datagram_bytes) transport.max_datagram_bytes = *config.max_datagram_bytes;
  transport.nodes = list_transport_nodes(config, topology, options.node);
  return transport;
}

ServerOptions limit_server_options(const ClusterConfig& config, ServerOptions options) {
  options.limits =
      MemoryPlan(config.nodes[options.node].resources.memory_budget_bytes).limit_frontend(options.limits);
  return options;
}

// The other threads of a busy node use a fifth of its cores.
size_t count_worker_cores(const NodeResources& resources) {
  return std::clamp<size_t>(get_allowed_cores().size() * 4 / 5, 1, resources.worker_threads);
}

// Runs `query` in an iteration of each worker, and returns the results that are ready by `deadline`, or when
// `state` becomes kStopped.
template <typename Result>
std::vector<Result> query_workers(std::span<const std::unique_ptr<WorkerDriver>> workers, Time deadline,
                                  const std::atomic<NodeState>& state,
                                  const std::function<Result(const Worker&)>& query) {
  // A later query may destroy the task of a stalled worker, which must not break the promise.
  std::vector<std::shared_ptr<std::promise<Result>>> promises;
  std::vector<std::future<Result>> futures;
  for (const auto& driver : workers) {
    const auto promise = promises.emplace_back(std::make_shared<std::promise<Result>>());
    futures.push_back(promise->get_future());
    driver->post_task([promise, query](Worker& worker) { promise->set_value(query(worker)); },
                      TaskKind::kQuery);
  }
  std::vector<Result> results;
  for (std::future<Result>& future : futures) {
    const auto wait_for_result = [&] {
      return future.wait_until(std::min(deadline, read_monotonic_clock() + kStopPollInterval)) ==
             std::future_status::ready;
    };
    bool is_ready = wait_for_result();
    while (!is_ready && read_monotonic_clock() < deadline && state != NodeState::kStopped)
      is_ready = wait_for_result();
    if (is_ready) results.push_back(future.get());
  }
  return results;
}

size_t count_present_nodes(const Topology& topology) {
  return topology.nodes.size() - std::ranges::count_if(topology.nodes, &Topology::Node::is_removed);
}

}  // namespace

StorageLocation make_storage_location(const ClusterConfig& config, const Topology& topology, NodeId node) {
  const auto has_started = [](std::string_view record) {
    return decode_node_record(record).value_or(NodeRecord()).start_count > 0;
  };
  return {config.nodes[node].data_directory, config.cluster_id, &topology, node, has_started};
}

std::optional<TlsFiles> find_node_tls_files(const ClusterConfig& config, NodeId node) {
  if (config.tls_directory.empty()) return std::nullopt;
  TlsFiles files = get_tls_files(config.tls_directory, {CertificateRole::kNode, config.nodes[node].name});
  files.revoked_serials = config.access.revoked_serials;
  return files;
}

NodeRuntime::NodeRuntime(ClusterConfig config, ServerOptions options)
    : config_(std::move(config)),
      options_(limit_server_options(config_, std::move(options))),
      topology_(config_.make_topology()),
      shard_workers_(topology_.assign_workers(options_.node, get_node_config().resources.worker_threads)),
      packet_router_(shard_workers_, get_node_config().resources.worker_threads, options_.versions),
      buffer_pool_(options_.limits.node_buffer_bytes),
      large_request_pool_(options_.limits.large_request_bytes, kMaxShardCount),
      queued_result_limit_(options_.limits.node_buffer_bytes),
      tick_clock_(options_.limits.min_tick_period, count_worker_cores(get_node_config().resources)),
      answer_queues_(get_node_config().resources.frontend_threads + 1),
      worker_pool_(get_node_config().resources.worker_threads, tick_clock_, *this),
      topology_cache_(get_node_config().data_directory, config_.cluster_id, topology_, options_.versions,
                      [this](const std::shared_ptr<const Topology>& topology) { apply_topology(topology); }) {
  tick_clock_.set_node_count(count_present_nodes(topology_));
  WorkerOutputSink& sink = *this;
  for (int index = 0; index < get_node_config().resources.worker_threads; ++index) {
    PacketBacklog backlog(options_.limits.packet_backlog_bytes, Timeouts(config_.protocol),
                          [this, index](const Envelope& envelope) {
                            return is_for_worker(envelope, static_cast<uint16_t>(index), shard_workers_);
                          });
    workers_.push_back(std::make_unique<WorkerDriver>(answer_queues_.size(), sink, queued_result_limit_,
                                                      std::move(backlog),
                                                      [this, index] { worker_pool_.wake_worker(index); }));
  }
}

NodeRuntime::~NodeRuntime() {
  if (exchange_ == nullptr) return;
  drain_and_stop_workers();
  topology_cache_.stop_cache();
  exchange_->stop_exchange();
}

absl::Status NodeRuntime::start_node() {
  const NodeResources& resources = get_node_config().resources;
  const MemoryPlan plan(resources.memory_budget_bytes);
  const StorageConfig storage_config{
      .location = make_storage_location(config_, topology_, options_.node),
      .options = {.memory_budget_bytes = plan.get_storage_bytes(),
                  .max_buffered_replica_count = plan.get_max_replica_count(),
                  .log_retention_bytes = resources.log_retention_bytes},
      .worker_count = static_cast<uint16_t>(workers_.size()),
      .wake_worker = [this](uint16_t worker_index) { worker_pool_.wake_worker(worker_index); },
      .local_witness_name = config_.get_local_witness_name(options_.node),
      .on_damaged_store = [this](ShardId shard,
                                 const StorageError& damage) { rebuild_replica(shard, damage); },
      .on_replica_count = [this](size_t replica_count) { update_replica_shares(replica_count); },
      .on_fork = [this](ShardId child) { finish_fork(child); },
      .get_cluster_version = [this] { return topology_cache_.get_versions().active; },
      .shard_workers = shard_workers_,
  };
  if (absl::Status status = migrate_data_directory(storage_config); !status.ok()) return status;
  auto storage = NodeStorage::open_storage(storage_config);
  if (!storage.ok()) return storage.status();
  storage_ = *std::move(storage);
  if (absl::Status status = topology_cache_.start_cache(); !status.ok()) return status;
  save_start_count();
  start_ = {generate_random_seed() | 1, storage_->get_incarnations(), storage_->get_waiver()};

  PeerListener& listener = *this;
  exchange_ = std::make_unique<PeerExchange>(listener, options_.limits,
                                             config_.get_local_witness_name(options_.node));
  const SessionConfig session_config{&topology_,
                                     options_.node,
                                     start_.process,
                                     options_.limits.max_start_delay,
                                     Timeouts(config_.protocol).node_failure,
                                     exchange_->read_saved_clock_offset()};
  TransportOptions transport_options = make_transport_options(config_, topology_, options_);
  transport_options.get_next_poll_time = [this](Time now) { return tick_clock_.get_next_input_time(now); };
  return exchange_->start_exchange(session_config, std::move(transport_options));
}

void NodeRuntime::drain_and_stop_workers() {
  if (exchange_ == nullptr || state_ == NodeState::kStopped) return;
  const bool was_running = state_.exchange(NodeState::kDraining) != NodeState::kStarting;
  wake_frontends();
  if (was_running) {
    for (const auto& driver : workers_) driver->post_task([](Worker& worker) { worker.begin_shutdown(); });
    const bool is_drained = wait_until_drained(read_monotonic_clock() + options_.limits.drain_timeout);
    log_event(is_drained ? "drained" : "drain timed out");
  }
  exchange_->stop_receiving();
  worker_pool_.stop_threads();
  for (const auto& driver : workers_) driver->destroy_worker();
  state_ = NodeState::kStopped;
  wake_frontends();
}

bool NodeRuntime::wait_until_drained(Time deadline) {
  while (read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(kDrainPollInterval);
    const std::vector<bool> results = query_workers<bool>(
        workers_, deadline, state_, [](const Worker& worker) { return worker.is_drained(); });
    if (std::ranges::count(results, true) == std::ssize(workers_)) return true;
  }
  return false;
}

absl::StatusOr<std::vector<WorkerStatus>> NodeRuntime::collect_worker_statuses(Duration timeout) {
  if (start_count_ == 0 || state_ == NodeState::kStopped) return std::vector<WorkerStatus>();
  std::vector<WorkerStatus> statuses =
      query_workers<WorkerStatus>(workers_, read_monotonic_clock() + timeout, state_,
                                  [](const Worker& worker) { return worker.get_status(); });
  if (statuses.size() == workers_.size()) {
    // The workers learn of a split one after the other.
    size_t shard_count = kMaxShardCount;
    for (const WorkerStatus& status : statuses) shard_count = std::min(shard_count, status.shards.size());
    for (WorkerStatus& status : statuses) status.shards.resize(shard_count);
    return statuses;
  }
  if (state_ == NodeState::kStopped) return std::vector<WorkerStatus>();
  return absl::UnavailableError(
      fmt::format("only {} of {} workers reported their status", statuses.size(), workers_.size()));
}

bool NodeRuntime::is_running() const {
  const NodeState state = state_;
  return state == NodeState::kAwaitingIncarnation || state == NodeState::kServing;
}

void NodeRuntime::accept_incarnation() {
  // The lock keeps a concurrent call with an earlier topology from storing last.
  std::unique_lock lock(peers_mutex_);
  incarnation_ = get_current_topology()->incarnation;
  lock.unlock();
  serve_if_ready();
}

void NodeRuntime::serve_if_ready() {
  NodeState expected = NodeState::kAwaitingIncarnation;
  if (incarnation_ == kUnknownIncarnation || !state_.compare_exchange_strong(expected, NodeState::kServing))
    return;
  log_event("serving", {{"start_count", start_count_.load()}, {"incarnation", start_.get_incarnation()}});
  wake_frontends();
}

void NodeRuntime::wake_frontends() {
  for (AnswerQueue& queue : answer_queues_) queue.push_batch({});
}

void NodeRuntime::rebuild_replica(ShardId shard, const StorageError& damage) {
  WorkerDriver& driver = *workers_[shard_workers_[shard]];
  driver.post_task([this, shard, damage, &driver](Worker& worker) {
    worker.remove_replica(shard, [this, shard, damage, &driver] {
      storage_->rebuild_store(shard, damage,
                              [&driver](StoredReplica replica) { driver.post_replica(std::move(replica)); });
    });
  });
}

void NodeRuntime::finish_fork(ShardId child) {
  WorkerDriver& driver = *workers_[shard_workers_[child]];
  driver.post_task([this, child, &driver](Worker& worker) {
    worker.delete_empty_replica(child);
    storage_->finish_fork(child,
                          [&driver](StoredReplica replica) { driver.post_replica(std::move(replica)); });
  });
}

ProtocolOptions NodeRuntime::make_protocol_options(size_t replica_count) const {
  return MemoryPlan(get_node_config().resources.memory_budget_bytes)
      .limit_options(config_.protocol, replica_count, workers_.size());
}

void NodeRuntime::update_replica_shares(size_t replica_count) {
  for (const auto& driver : workers_) {
    driver->post_task([options = make_protocol_options(replica_count)](Worker& worker) {
      worker.set_replica_shares(options);
    });
  }
}

absl::Status NodeRuntime::reload_addresses(const ClusterConfig& file) {
  const std::shared_ptr<const Topology> topology = get_current_topology();
  const std::string conflict = file.cluster_id == config_.cluster_id ? find_topology_conflict(file, *topology)
                                                                     : "cluster_id is " + config_.cluster_id;
  if (!conflict.empty())
    return absl::FailedPreconditionError("the cluster file contradicts the cluster: " + conflict);
  std::unique_lock lock(address_mutex_);
  address_config_ = tideline::apply_topology(file, *topology);
  lock.unlock();
  update_peers();
  return absl::OkStatus();
}

AccessRules NodeRuntime::get_access_rules() const {
  const std::lock_guard lock(address_mutex_);
  return address_config_.access;
}

std::string NodeRuntime::get_client_address(const Topology::Node& node) const {
  const std::lock_guard lock(address_mutex_);
  return find_client_address(address_config_, node);
}

ClusterConfig NodeRuntime::get_address_config() const {
  const std::lock_guard lock(address_mutex_);
  return address_config_;
}

void NodeRuntime::update_peers() {
  const std::lock_guard peers_lock(peers_mutex_);
  const std::shared_ptr<const Topology> topology = get_current_topology();
  std::unique_lock lock(address_mutex_);
  std::vector<TransportNode> nodes = list_transport_nodes(address_config_, *topology, options_.node);
  lock.unlock();
  exchange_->set_topology(topology, std::move(nodes), topology_cache_.get_versions().active);
}

// The exchange must know a new node before a worker sends to it.
void NodeRuntime::apply_topology(const std::shared_ptr<const Topology>& topology) {
  const size_t first_child = std::exchange(applied_shard_count_, topology->shards.size());
  shard_workers_.assign_children(*topology, options_.node, workers_.size(), first_child,
                                 storage_->list_shards());
  for (auto child = static_cast<ShardId>(first_child); child < applied_shard_count_; ++child)
    storage_->prepare_fork(topology->splits.find_split(child)->parent, child);
  update_peers();
  tick_clock_.set_node_count(count_present_nodes(*topology));
  const uint64_t append_limit = compute_append_limit(config_, *topology, options_.node);
  for (const auto& driver : workers_) {
    driver->post_task([topology, append_limit](Worker& worker) {
      worker.set_topology(*topology);
      worker.set_append_limit(append_limit);
    });
  }
  accept_incarnation();
  if (topology->nodes[options_.node].membership > NodeMembership::kActive) options_.on_removal();
}

void NodeRuntime::route_packets(const std::shared_ptr<PacketBatch>& batch,
                                std::optional<uint16_t> sender_index) {
  if (workers_.size() > 1) batch->routed_packets = packet_router_.route_packets(batch->packets);
  for (size_t index = 0; index < workers_.size(); ++index) {
    if (index != sender_index && !batch->get_input(index).is_empty()) workers_[index]->post_packets(batch);
  }
}

void NodeRuntime::send_to_frontend(uint16_t frontend_index, AnswerBatch batch) {
  answer_queues_[frontend_index].push_batch(std::move(batch));
}

void NodeRuntime::save_start_count() {
  record_ = decode_node_record(storage_->get_recovered_record().value_or("")).value_or(NodeRecord());
  ++record_.start_count;
  // A failed save ends the process.
  const auto is_saved = std::make_shared<std::promise<void>>();
  const std::future<void> completion = is_saved->get_future();
  storage_->save_record(encode(record_), [is_saved] { is_saved->set_value(); });
  completion.wait();
}

void NodeRuntime::start_workers() {
  ProtocolOptions protocol_options = make_protocol_options(storage_->list_shards().size());
  protocol_options.memory_limits.stored_appended_bytes =
      compute_append_limit(config_, *get_current_topology(), options_.node);
  const auto memory = std::make_shared<NodeMemory>(protocol_options.memory_limits);
  for (size_t index = 0; index < workers_.size(); ++index) {
    const WorkerConfig worker_config{.topology = &topology_,
                                     .options = protocol_options,
                                     .node = options_.node,
                                     .worker_index = static_cast<uint16_t>(index),
                                     .worker_count = static_cast<uint16_t>(workers_.size()),
                                     .start = start_,
                                     .random_seed = generate_random_seed(),
                                     .memory = memory,
                                     .versions = options_.versions,
                                     .shard_workers = shard_workers_};
    workers_[index]->configure_worker(worker_config, *storage_);
  }
  worker_pool_.start_threads();
  start_count_ = record_.start_count;
  NodeState expected = NodeState::kStarting;
  if (!state_.compare_exchange_strong(expected, NodeState::kAwaitingIncarnation)) return;
  if (incarnation_ == kUnknownIncarnation) log_event("waiting for the cluster's incarnation");
  serve_if_ready();
}

void NodeRuntime::record_new_session(NodeId peer) {
  for (const auto& driver : workers_)
    driver->post_task([peer](Worker& worker) { worker.record_new_session(peer); });
}

void NodeRuntime::update_links(std::span<const LinkState> links, const ClusterClock& clock) {
  for (const auto& driver : workers_) {
    driver->post_task([links = std::vector(links.begin(), links.end()),
                       clock](Worker& worker) { worker.set_links(links, clock); },
                      TaskKind::kLinks);
  }
}

}  // namespace tideline
