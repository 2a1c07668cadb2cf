#include "sim/cluster/simulated_worker.h"

namespace tideline::sim {

SimulatedWorker::SimulatedWorker(ClusterContext& cluster, const StorageContext& storage, NodeLog& node_log,
                                 const NodeClock& clock, const WorkerConfig& config, PacketSink packet_sink,
                                 ExitHandler exit_handler, SimulatedStore::ForkHandler fork_handler)
    : cluster_(cluster),
      storage_(storage),
      node_log_(node_log),
      clock_(clock),
      node_(config.node),
      packet_sink_(std::move(packet_sink)),
      exit_handler_(std::move(exit_handler)),
      fork_handler_(std::move(fork_handler)),
      alarm_(cluster.environment.scheduler, storage.read_tasks, [this] { run_iteration(); }),
      log_(storage, node_log, [this] { request_iteration(); }) {
  const std::vector<uint16_t> owners = config.topology->assign_workers(node_, config.worker_count);
  std::vector<ReplicaDisk> disks;
  for (ShardId shard = 0; shard < config.topology->shards.size(); ++shard) {
    if (owners[shard] == config.worker_index && storage.disk.has_replica(shard))
      disks.push_back(open_store(shard));
  }
  WorkerHost& host = *this;
  worker_ = std::make_unique<Worker>(config, host, log_, std::move(disks), clock.get_time());
  request_iteration();
}

ReplicaDisk SimulatedWorker::open_store(ShardId shard) {
  stores_[shard] = &all_stores_.emplace_back(
      storage_, node_log_, shard, [this] { request_iteration(); }, fork_handler_);
  return {shard, stores_[shard], storage_.disk.shards[shard].checkpoint, node_log_.recover_shard(shard)};
}

void SimulatedWorker::rebuild_replica(ShardId shard) {
  worker_->remove_replica(shard, [this, shard] {
    cluster_.environment.print_trace("node {} rebuilds shard {}", node_, shard);
    request_iteration();
    enqueue_change([this, shard] {
      if (!discard_replica(shard)) return false;
      post_input([this, shard](Worker& worker) { worker.add_replica(open_store(shard)); });
      return true;
    });
  });
}

void SimulatedWorker::create_replica(ShardId shard) {
  enqueue_creation(shard, std::make_shared<ShardDisk>());
}

void SimulatedWorker::finish_fork(ShardId child, std::shared_ptr<const ShardDisk> fork) {
  post_input([this, child, fork = std::move(fork)](Worker& worker) {
    is_replacing_by_fork_ = true;
    worker.delete_empty_replica(child);
    is_replacing_by_fork_ = false;
    enqueue_creation(child, fork);
  });
}

void SimulatedWorker::enqueue_creation(ShardId shard, std::shared_ptr<const ShardDisk> content) {
  enqueue_change([this, shard, content = std::move(content)] {
    if (storage_.disk.has_replica(shard)) return true;
    if (!node_log_.discard_shard(shard)) return false;
    storage_.disk.shards[shard].checkpoint = content->checkpoint;
    storage_.disk.shards[shard].rows = content->rows;
    node_log_.record_snapshot(shard, content->checkpoint.index);
    storage_.disk.set_has_replica(shard, true);
    post_input([disk = open_store(shard)](Worker& worker) { worker.add_replica(disk); });
    return true;
  });
}

void SimulatedWorker::delete_replica(ShardId shard) {
  // A crash between the two leaves an empty replica.
  enqueue_change([this, shard, is_replaced = is_replacing_by_fork_] {
    const ShardDisk& disk = storage_.disk.shards[shard];
    const LogEnd log_end = disk.log_end;
    if (!discard_replica(shard)) return false;
    const Topology& topology = cluster_.spec.topology;
    if (is_replaced) {
      require_condition(log_end.index == 0, "node {}: a fork replaces shard {} at term {} index {}", node_,
                        shard, log_end.term, log_end.index);
    } else if (topology.shards[shard].placement_version > 0 || shard >= topology.get_bucket_count()) {
      // A scenario may delete the replica of a bucket that has not moved.
      cluster_.monitor.check_release(node_, shard, log_end, disk.vote_state.promised_end);
    }
    return true;
  });
  enqueue_change([this, shard] {
    storage_.disk.set_has_replica(shard, false);
    return true;
  });
}

bool SimulatedWorker::discard_replica(ShardId shard) {
  return !get_store(shard).is_writing() && node_log_.discard_shard(shard);
}

void SimulatedWorker::enqueue_change(std::function<bool()> change) {
  changes_.push_back(std::move(change));
  if (changes_.size() == 1) schedule_change();
}

void SimulatedWorker::schedule_change() {
  storage_.schedule_write(storage_.profile.max_checkpoint_time, [this] {
    if (changes_.front()()) changes_.pop_front();
    if (!changes_.empty()) schedule_change();
  });
}

void SimulatedWorker::post_input(Input input) {
  inputs_.push_back(std::move(input));
  if (inputs_.size() == 1) request_iteration();
}

void SimulatedWorker::send_packet(NodeId receiver, Lane lane, std::string packet) {
  outgoing_packets_.push_back({receiver, lane, std::move(packet)});
}

void SimulatedWorker::send_large_packet(NodeId receiver, Lane lane,
                                        const std::shared_ptr<const SharedPacket>& packet) {
  send_packet(receiver, lane, packet->join_parts());
  // Like the transport, which releases a packet when it is acknowledged.
  cluster_.environment.scheduler.schedule_task(cluster_.spec.round_trips[node_][receiver], [packet] {});
}

void SimulatedWorker::send_answer(ClientTag tag, const Answer& answer) {
  if (has_exited_ || (tag.is_provisional_declined && !answer.is_final)) return;
  cluster_.sends.record_answer(node_, tag, answer);
  cluster_.stamps.check_stamp(answer.verdict.stamp);
}

void SimulatedWorker::report_event(ShardId shard, Term term, std::string_view event) {
  cluster_.environment.print_trace("node {} shard {} term {}: {}", node_, shard, term, event);
  if (cluster_.observers.on_replica_event) cluster_.observers.on_replica_event(node_, shard, event);
}

void SimulatedWorker::stop_node(std::string_view reason) {
  if (!std::exchange(has_exited_, true)) exit_handler_(reason);
}

void SimulatedWorker::request_iteration() {
  alarm_.request_after(cluster_.environment.random.draw_duration(Duration(1), cluster_.spec.max_wake_delay));
}

void SimulatedWorker::run_iteration() {
  worker_->set_time(clock_.get_time(), clock_.get_wall_clock(), clock_.get_elapsed_time());
  for (const Input& input : std::exchange(inputs_, {})) input(*worker_);
  alarm_.request_after(
      std::max(cluster_.spec.iteration_time, clock_.get_delay_until(worker_->finish_iteration())));
  for (Packet& packet : outgoing_packets_)
    packet_sink_(packet.receiver, packet.lane, std::move(packet.bytes));
  outgoing_packets_.clear();
}

}  // namespace tideline::sim
