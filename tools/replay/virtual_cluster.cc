#include "replay/virtual_cluster.h"

#include <valgrind/callgrind.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "base/object_memory.h"
#include "base/throw_on_error.h"
#include "protocol/messaging/packet_router.h"
#include "protocol/worker.h"
#include "replay/traffic.h"
#include "server/provisioning.h"
#include "server/runtime/memory_plan.h"
#include "server/runtime/node_runtime.h"

namespace tideline::replay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLocalRoundTrip = 200us;

struct Packet {
  // The receiver while the packet is an output, and afterwards the sender.
  NodeId peer = 0;
  std::string bytes;
  Time arrival_time;
};

std::chrono::nanoseconds read_precise_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Hides the real duration of a sync from the worker.
class LockstepLog final : public Log {
 public:
  explicit LockstepLog(Log& log) : log_(log), synced_sequence_(log.get_synced_sequence()) {}

  void wait_for_sync() {
    while (log_.get_synced_sequence() < submitted_sequence_) std::this_thread::sleep_for(20us);
    synced_sequence_ = std::max(synced_sequence_, submitted_sequence_);
  }

  void append_epoch(ShardId shard, const Epoch& epoch) override { log_.append_epoch(shard, epoch); }
  void append_vote_state(ShardId shard, const VoteState& state) override {
    log_.append_vote_state(shard, state);
  }
  VoteState get_recovered_vote_state(ShardId shard) const override {
    return log_.get_recovered_vote_state(shard);
  }
  LogSequence submit_batch() override { return submitted_sequence_ = log_.submit_batch(); }
  LogSequence get_synced_sequence() const override { return synced_sequence_; }
  Duration get_sync_latency() const override { return 500us; }
  void start_read(ShardId shard, EpochIndex first_index, size_t max_bytes) override {
    log_.start_read(shard, first_index, max_bytes);
  }
  std::vector<LogRead> take_completed_reads() override { return log_.take_completed_reads(); }

 private:
  Log& log_;
  LogSequence submitted_sequence_ = 0;
  LogSequence synced_sequence_;
};

// Adds the thread's CPU time during its lifetime to `total`, and has Callgrind count the instructions.
class MeasuredScope {
 public:
  explicit MeasuredScope(std::chrono::nanoseconds& total) : total_(total) { CALLGRIND_TOGGLE_COLLECT; }
  MeasuredScope(const MeasuredScope&) = delete;
  MeasuredScope& operator=(const MeasuredScope&) = delete;
  ~MeasuredScope() {
    CALLGRIND_TOGGLE_COLLECT;
    total_ += read_precise_cpu_time() - start_;
  }

 private:
  std::chrono::nanoseconds& total_;
  const std::chrono::nanoseconds start_ = read_precise_cpu_time();
};

}  // namespace

class VirtualCluster::HostedWorker final : public WorkerHost {
 public:
  HostedWorker(const WorkerConfig& config, NodeStorage& storage, std::span<const LinkState> links, Time now,
               std::vector<FinalAnswer>& answers)
      : log(storage.get_log(config.worker_index)), answers_(answers) {
    const ArenaScope arena_scope(arenas_);
    std::vector<ReplicaDisk> disks;
    for (StoredReplica& replica : storage.take_replicas(config.worker_index))
      disks.push_back({replica.shard, replica.store, std::move(replica.checkpoint), std::move(replica.log)});
    worker.emplace(config, *this, log, std::move(disks), now);
    worker->set_links(links, {.offset = {kInitialWallClock, kInitialWallClock}});
  }
  ~HostedWorker() override {
    const ArenaScope arena_scope(arenas_);
    worker.reset();
  }

  // Only this function and the next are measured. A profile can be restricted to their names.
  [[gnu::noinline]] RoutedPackets route_packets(PacketRouter& router, std::span<const Packet> packets) {
    std::vector<ReceivedPacket> received_packets;
    received_packets.reserve(packets.size());
    for (const Packet& packet : packets) received_packets.push_back({packet.peer, packet.bytes});
    const MeasuredScope measured_scope(cpu_time);
    return router.route_packets(received_packets);
  }

  [[gnu::noinline]] void run_measured_iteration(Time now, const WorkerInput& input) {
    const ArenaScope arena_scope(arenas_);
    const MeasuredScope measured_scope(cpu_time);
    worker->set_time(now, (kInitialWallClock + now.time_since_epoch()).count(), now.time_since_epoch());
    worker->receive_input(input);
    for (Decoder decoder(sends); !decoder.is_empty();) {
      uint64_t request = 0;
      ShardId start_shard = 0;
      std::string_view transaction;
      TIDELINE_CHECK(decoder.read(request, start_shard, transaction));
      worker->submit_transaction({request}, 1, start_shard, transaction);
    }
    worker->finish_iteration();
    sends.clear();
  }

  void send_packet(NodeId receiver, Lane /*lane*/, std::string packet) override {
    outputs.push_back({.peer = receiver, .bytes = std::move(packet)});
  }
  void send_large_packet(NodeId receiver, Lane lane,
                         const std::shared_ptr<const SharedPacket>& packet) override {
    send_packet(receiver, lane, packet->join_parts());
  }
  void send_answer(ClientTag tag, const Answer& answer) override {
    if (answer.is_final) answers_.push_back({tag.request, answer.verdict.outcome, answer.verdict.cause});
  }
  void report_event(ShardId /*shard*/, Term /*term*/, std::string_view /*event*/) override {}
  void stop_node(std::string_view reason) override { throw std::runtime_error(std::string(reason)); }

  LockstepLog log;
  std::optional<Worker> worker;
  // The request, the start shard and the transaction of each send for the next iteration.
  std::string sends;
  std::vector<Packet> outputs;
  std::chrono::nanoseconds cpu_time{0};

 private:
  ArenaSet arenas_;
  std::vector<FinalAnswer>& answers_;
};

struct VirtualCluster::Node {
  std::unique_ptr<NodeStorage> storage;
  std::vector<uint16_t> shard_workers;
  std::optional<PacketRouter> packet_router;
  // `links` and `incoming_packets` are indexed by the peer.
  std::vector<LinkState> links;
  std::vector<std::deque<Packet>> incoming_packets;
  std::deque<HostedWorker> workers;
};

VirtualCluster::VirtualCluster(const ClusterConfig& config)
    : config_(config), topology_(config.make_topology()), now_(1s) {
  for (size_t index = 0; index < config.nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    const NodeResources& resources = config.nodes[id].resources;
    const auto worker_count = static_cast<uint16_t>(resources.worker_threads);
    const MemoryPlan plan(resources.memory_budget_bytes);
    throw_on_error(initialize_data_directory(config, id));
    auto storage = NodeStorage::open_storage({.location = make_storage_location(config, topology_, id),
                                              .options = {.memory_budget_bytes = plan.get_storage_bytes()},
                                              .worker_count = worker_count,
                                              .wake_worker = [](uint16_t) {}});
    throw_on_error(storage.status());
    Node& node = *nodes_.emplace_back(std::make_unique<Node>());
    node.storage = *std::move(storage);
    node.shard_workers = topology_.assign_workers(id, worker_count);
    node.packet_router.emplace(node.shard_workers, worker_count);
    node.incoming_packets.resize(config.nodes.size());
    for (const NodeConfig& peer : config.nodes) {
      const SiteId site = config.nodes[id].site;
      node.links.push_back(
          {true, peer.site == site ? kLocalRoundTrip : config.get_round_trip(site, peer.site)});
    }
    node.links[id].round_trip = {};
    WorkerConfig worker_config{
        .topology = &topology_,
        .options = plan.limit_options(config.protocol, topology_.count_replicas(id), worker_count),
        .node = id,
        .worker_count = worker_count,
        .start = {index + 1, node.storage->get_incarnations(), node.storage->get_waiver()},
        .versions = {.active = kNewestClusterVersion}};
    worker_config.memory = std::make_shared<NodeMemory>(worker_config.options.memory_limits);
    for (; worker_config.worker_index < worker_count; ++worker_config.worker_index) {
      worker_config.random_seed = index * worker_count + worker_config.worker_index + 1;
      node.workers.emplace_back(worker_config, *node.storage, node.links, now_, answers_);
    }
  }
}

VirtualCluster::~VirtualCluster() = default;

bool VirtualCluster::has_all_leaders() const {
  return std::ranges::all_of(nodes_, [&](const auto& node) {
    const std::vector<ShardView> shards = node->workers.front().worker->get_status().shards;
    return std::ranges::equal(shards, topology_.shards, [](const ShardView& view, const auto& placement) {
      return view.leader == placement.replicas[0];
    });
  });
}

void VirtualCluster::submit_send(uint64_t request, ShardId start_shard, std::string_view transaction) {
  Node& node = *nodes_[topology_.shards[start_shard].replicas[0]];
  append_encoded(node.workers[node.shard_workers[start_shard]].sends, request, start_shard, transaction);
}

std::vector<FinalAnswer> VirtualCluster::run_tick(Duration period) {
  now_ += period;
  for (size_t id = 0; id < nodes_.size(); ++id) run_node(static_cast<NodeId>(id));
  return std::exchange(answers_, {});
}

void VirtualCluster::run_node(NodeId id) {
  Node& node = *nodes_[id];
  // The copies are in the cache, like packets that a node has just read from its socket.
  std::vector<Packet> packets;
  for (std::deque<Packet>& queue : node.incoming_packets) {
    for (; !queue.empty() && queue.front().arrival_time <= now_; queue.pop_front())
      packets.push_back(queue.front());
  }
  for (HostedWorker& worker : node.workers) worker.log.wait_for_sync();
  const RoutedPackets routed = node.workers.front().route_packets(*node.packet_router, packets);
  for (size_t index = 0; index < node.workers.size(); ++index)
    node.workers[index].run_measured_iteration(now_, routed.get_input(index));
  for (HostedWorker& worker : node.workers) send_packets(id, worker);
  node.storage->request_log_sync(read_monotonic_clock() + 10s);
}

void VirtualCluster::send_packets(NodeId sender, HostedWorker& worker) {
  for (const Packet& packet : worker.outputs) {
    if (config_.nodes[packet.peer].site != config_.nodes[sender].site) wan_bytes_ += packet.bytes.size();
    const Time arrival_time = now_ + nodes_[sender]->links[packet.peer].round_trip / 2;
    nodes_[packet.peer]->incoming_packets[sender].push_back({sender, packet.bytes, arrival_time});
  }
  worker.outputs.clear();
}

void VirtualCluster::flush_stores() {
  for (const auto& node : nodes_) node->storage->request_checkpoints();
  // The number of ticks does not depend on the speed of the disk.
  for (int round = 0; round < 10; ++round) {
    run_tick(20ms);
    while (std::ranges::any_of(nodes_, [](const auto& node) { return node->storage->is_writing_tables(); }))
      std::this_thread::sleep_for(1ms);
  }
}

Usage VirtualCluster::get_usage() const {
  Usage usage{.wan_bytes = wan_bytes_};
  for (const auto& node : nodes_) {
    for (const HostedWorker& worker : node->workers) {
      usage.worker_times.push_back(worker.cpu_time);
      usage.epoch_count += worker.worker->get_status().counters.epochs_sealed;
    }
  }
  return usage;
}

}  // namespace tideline::replay
