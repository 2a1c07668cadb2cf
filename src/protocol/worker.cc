#include "protocol/worker.h"

#include "protocol/gateway.h"
#include "protocol/shard.h"
#include "protocol/submit_queue.h"

namespace tideline {

class Worker::State {
 public:
  State(const WorkerConfig& config, WorkerHost& host, Log& log, std::vector<ReplicaDisk> disks, Time now)
      : context(config, host, log, now),
        gateway(context),
        shards_by_id_(context.topology.shards.size()),
        submit_queue_(context, shards_by_id_),
        next_heartbeat_(now) {
    for (ReplicaDisk& disk : disks) {
      const ShardId id = disk.shard;
      shards_by_id_[id] = shards.emplace_back(std::make_unique<Shard>(context, std::move(disk))).get();
    }
  }

  void receive_packet(NodeId sender, std::string_view packet) {
    for (Decoder messages(packet); !messages.is_empty();) {
      std::string_view bytes;
      if (!messages.read(bytes) || !receive_message(sender, bytes)) ++context.counters.malformed_messages;
    }
  }

  void submit_transaction(ClientTag tag, ClientId client, ShardId origin, std::string_view transaction) {
    gateway.submit_transaction(tag, client, origin, transaction);
    if (context.outbox.get_loopback_bytes() > kMaxLoopbackBytes) receive_loopback_messages();
  }

  size_t get_queued_send_count() const { return submit_queue_.get_send_count(); }

  Time finish_iteration() {
    context.next_wakeup = Time::max();
    context.iteration_result_bytes = 0;
    context.iteration_read_bytes = 0;
    const bool is_heartbeat = context.now >= next_heartbeat_;
    poll_log();
    if (is_heartbeat) send_heartbeats();
    publish_positions(is_heartbeat);
    for (const auto& shard : shards) {
      if (Leader* leader = shard->get_leader()) leader->run_timers();
    }
    do {
      execute_transactions();
      for (const auto& shard : shards) shard->advance_replica();
    } while (has_work());
    submit_queue_.finish_iteration();
    if (context.outbox.has_loopback_messages()) context.request_wakeup(context.now);
    gateway.run_timers();
    submit_log_batch();
    context.outbox.send_packets(context.host);
    return std::min(context.next_wakeup, next_heartbeat_);
  }

  Context context;
  ClusterClock cluster_clock;
  Gateway gateway;
  std::vector<std::unique_ptr<Shard>> shards;
  DiskSpace disk_space = DiskSpace::kAmple;

 private:
  // Large reads can complete as fast as the worker takes them, which would postpone its heartbeats.
  static constexpr size_t kMaxIterationReadBytes = size_t{4} << 20;
  // A burst of sends is passed on in parts of this size, so that the loopback buffer is not copied to grow.
  static constexpr size_t kMaxLoopbackBytes = size_t{128} << 10;

  void receive_loopback_messages() {
    context.outbox.take_loopback_messages(loopback_packet_);
    receive_packet(context.node, loopback_packet_.get_view());
    loopback_packet_.clear();
  }

  bool receive_message(NodeId sender, std::string_view bytes) {
    Decoder decoder(bytes);
    Envelope envelope;
    if (!decoder.read(envelope)) return false;
    if (is_relayed_ && !is_relayable(envelope.type)) return false;
    if (!context.outbox.is_for_this_worker(envelope)) return true;
    const std::string_view fields = decoder.get_remainder();
    return dispatch_message(envelope.type, fields, [&]<typename Message>(Message& message) {
      if constexpr (is_broadcast(get_message_type<Message>()) ||
                    is_for_gateway(get_message_type<Message>())) {
        return handle_input(sender, message);
      } else if constexpr (std::is_same_v<Message, Submit>) {
        if (shards_by_id_[envelope.target] == nullptr) return false;
        submit_queue_.receive_submit(envelope.target, message, fields);
        return true;
      } else {
        Shard* shard = shards_by_id_[envelope.target];
        return shard != nullptr && names_valid_shards(message) &&
               shard->receive_message(sender, message, fields);
      }
    });
  }

  bool is_shard(ShardId shard) const { return shard < shards_by_id_.size(); }
  bool is_replica(ShardId shard, NodeId node) const {
    return is_shard(shard) && context.topology.find_replica_index(shard, node) >= 0;
  }
  bool names_valid_shards(const auto& message) const {
    bool is_valid = true;
    if constexpr (requires { message.attempt.decider; }) {
      is_valid = is_shard(message.attempt.decider) && is_shard(message.attempt.id.origin);
    }
    if constexpr (requires { message.ballot; }) is_valid &= is_shard(message.ballot.shard);
    if constexpr (requires { message.participant; }) is_valid &= is_shard(message.participant);
    if constexpr (requires { message.decider; }) is_valid &= is_shard(message.decider);
    return is_valid;
  }

  bool handle_input(NodeId sender, const Publications& publications) {
    for (const Position& position : publications.positions) {
      const int replica_index =
          is_shard(position.shard) ? context.topology.find_replica_index(position.shard, sender) : -1;
      if (replica_index < 0) return false;
      context.tracker.record_publication(replica_index, position);
    }
    return true;
  }

  bool handle_input(NodeId sender, const LeaderStatus& status) {
    if (!is_replica(status.shard, sender)) return false;
    if (status.durable_index > 0)
      context.tracker.record_watermark({status.shard, status.term, status.durable_index});
    Shard* own_replica = shards_by_id_[status.shard];
    if (own_replica != nullptr && sender != context.node && !is_relayed_)
      own_replica->receive_message(sender, status, {});
    const LeaderStatus& previous = context.directory.get_leader(status.shard).status;
    const bool follows_handover = previous.is_handing_over && previous.term + 1 == status.term;
    const bool is_new_term = context.directory.record_leader(sender, status, context.now);
    if (is_new_term) gateway.on_new_term(status.shard, follows_handover);
    if (!is_new_term && !status.is_handing_over) return true;
    for (const auto& shard : shards) {
      Leader* leader = shard->get_leader();
      if (leader != nullptr && is_new_term) leader->on_new_term(status.shard, status.term);
      if (leader != nullptr && status.is_handing_over) leader->on_handover_announced(status);
    }
    return true;
  }

  bool handle_input(NodeId sender, CutAnnouncement& announcement) {
    if (!is_replica(announcement.shard, sender)) return false;
    context.tracker.record_cut_table(announcement.shard, std::move(announcement.table),
                                     announcement.is_final);
    return true;
  }

  bool handle_input(NodeId sender, const HotPartitionList& list) {
    if (!is_replica(list.shard, sender)) return false;
    context.directory.record_hot_partitions(list);
    return true;
  }

  bool handle_input(NodeId sender, const DiskStatus& status) {
    context.disk_space.record_report(sender, status.space, context.now);
    return true;
  }

  bool handle_input(NodeId sender, const CancelledSends& cancelled) {
    submit_queue_.cancel_sends(sender, cancelled);
    return true;
  }

  bool handle_input(NodeId /*sender*/, const RelayedPacket& relayed) {
    if (std::max(relayed.source, relayed.destination) >= context.topology.nodes.size()) return false;
    if (relayed.destination == context.node) {
      is_relayed_ = true;
      receive_packet(relayed.source, relayed.packet);
      is_relayed_ = false;
    } else if (context.worker_index == 0) {
      context.outbox.send_message(relayed.destination, 0, relayed);
    }
    return true;
  }

  bool handle_input(NodeId /*sender*/, const Report& report) {
    gateway.handle_input(report);
    return true;
  }

  void poll_log() {
    const LogSequence sequence = context.log.get_synced_sequence();
    for (const auto& shard : shards) shard->on_log_synced(sequence);
    for (const LogRead& read : context.log.take_completed_reads()) {
      if (Leader* leader = shards_by_id_[read.shard]->get_leader()) leader->handle_input(read);
    }
  }

  void send_heartbeats() {
    // All workers of a node tick at the same times, so their packets share frames and wakeups.
    const Duration interval = context.options.heartbeat_interval;
    // The limit keeps one long pause from counting as a slow worker.
    context.heartbeat_delay.add_sample(std::min(context.now - next_heartbeat_, interval));
    next_heartbeat_ = context.now + interval - context.now.time_since_epoch() % interval;
    for (const auto& shard : shards) shard->on_heartbeat();
    if (context.worker_index == 0) context.outbox.broadcast_message(DiskStatus{disk_space});
    for (ShardId shard = 0; is_shard(shard); ++shard) {
      if (!context.tracker.is_missing_cut_table(shard)) continue;
      for (const NodeId node : context.topology.shards[shard].replicas)
        context.outbox.send_message(node, shard, CutRequest());
    }
  }

  void publish_positions(bool repeats) {
    publications_.positions.clear();
    for (const auto& shard : shards) {
      if (const std::optional<Position> position = shard->take_publication(repeats)) {
        publications_.positions.push_back(*position);
      }
    }
    if (!publications_.positions.empty()) context.outbox.broadcast_message(publications_);
  }

  bool has_work() const {
    return context.outbox.has_loopback_messages() || context.tracker.has_notifications() ||
           std::any_of(shards.begin(), shards.end(), [](const auto& shard) {
             return shard->get_leader() != nullptr && shard->get_leader()->has_work();
           });
  }

  // Runs transactions as far as they can go without waiting for a disk or another worker.
  void execute_transactions() {
    bool has_store_events = true;
    while (has_store_events || has_work()) {
      receive_loopback_messages();
      submit_queue_.start_sends();
      context.router.release_messages();
      context.tracker.notify_waiters(context.now);
      has_store_events = false;
      const bool may_poll_stores = context.iteration_read_bytes < kMaxIterationReadBytes;
      if (!may_poll_stores) context.request_wakeup(context.now);
      for (const auto& shard : shards) {
        if (Leader* leader = shard->get_leader()) leader->run_pieces();
        if (!may_poll_stores || !shard->poll_store()) continue;
        has_store_events = true;
        // This frees the rows that were read before the next shard takes its own.
        if (Leader* leader = shard->get_leader()) leader->run_pieces();
      }
    }
  }

  void submit_log_batch() {
    if (std::none_of(shards.begin(), shards.end(),
                     [](const auto& shard) { return shard->get_log().has_unsubmitted_writes(); })) {
      return;
    }
    const LogSequence sequence = context.log.submit_batch();
    for (const auto& shard : shards) shard->get_log().on_batch_submitted(sequence, context.now);
  }

  std::vector<Shard*> shards_by_id_;
  SubmitQueue submit_queue_;
  // The packet that is being received came through a relay.
  bool is_relayed_ = false;
  Time next_heartbeat_;
  Publications publications_;
  ByteBuffer loopback_packet_;
};

Worker::Worker(const WorkerConfig& config, WorkerHost& host, Log& log, std::vector<ReplicaDisk> disks,
               Time now)
    : state_(std::make_unique<State>(config, host, log, std::move(disks), now)) {}

Worker::~Worker() = default;

void Worker::set_time(Time now, uint64_t wall_clock) {
  state_->context.now = now;
  state_->context.wall_clock = state_->cluster_clock.correct_reading(now, wall_clock);
}

void Worker::submit_transaction(ClientTag tag, ClientId client, ShardId origin,
                                std::string_view transaction) {
  state_->submit_transaction(tag, client, origin, transaction);
}

void Worker::cancel_reads(std::span<const uint64_t> requests) { state_->gateway.cancel_reads(requests); }

void Worker::set_disk_space(DiskSpace space) { state_->disk_space = space; }

void Worker::receive_packet(NodeId sender, std::string_view packet) {
  state_->receive_packet(sender, packet);
}

void Worker::set_links(std::span<const LinkState> links, const ClusterClock& clock) {
  state_->context.directory.set_links(links);
  state_->cluster_clock = clock;
}

Time Worker::finish_iteration() { return state_->finish_iteration(); }

void Worker::request_leader_move(ShardId shard, NodeId node) {
  state_->context.router.send_to_leader(shard, MoveRequest{node});
}

void Worker::request_digest(ShardId shard) { state_->context.router.send_to_leader(shard, DigestRequest()); }

void Worker::begin_shutdown() { state_->context.is_stopping = true; }

bool Worker::is_drained() const {
  return state_->gateway.get_pending_count() == 0 && state_->get_queued_send_count() == 0 &&
         std::none_of(state_->shards.begin(), state_->shards.end(),
                      [&](const auto& shard) { return shard->is_needed(); });
}

WorkerStatus Worker::get_status() const {
  const Context& context = state_->context;
  WorkerStatus status{.counters = context.counters,
                      .pending_send_count = state_->gateway.get_pending_count()};
  for (const auto& shard : state_->shards) status.replicas.push_back(shard->get_status());
  for (ShardId shard = 0; shard < context.topology.shards.size(); ++shard) {
    const Directory::Leader& leader = context.directory.get_leader(shard);
    const bool is_available = context.directory.is_available(shard, context.now);
    ShardView& view =
        status.shards.emplace_back(ShardView{is_available ? leader.node : kNoNode, leader.status.term});
    context.tracker.describe_shard(shard, context.now, view);
  }
  return status;
}

}  // namespace tideline
