#include "protocol/worker.h"

#include <absl/container/flat_hash_set.h>

#include <set>

#include "protocol/commit/piece_throttle.h"
#include "protocol/durability/publisher.h"
#include "protocol/gateway.h"
#include "protocol/messages/registry.h"
#include "protocol/messaging/packet_router.h"
#include "protocol/messaging/route_monitor.h"
#include "protocol/replica.h"
#include "protocol/replica_schedule.h"
#include "protocol/replication/arbiters.h"
#include "protocol/replication/copies.h"
#include "protocol/restart/restart_readiness.h"
#include "protocol/snapshot/read_server.h"
#include "protocol/snapshot/snapshot_gateway.h"
#include "protocol/split/child_checkpoint.h"
#include "protocol/submit_queue.h"

namespace tideline {

class Worker::State {
 public:
  State(const WorkerConfig& config, WorkerHost& host, Log& log, std::vector<ReplicaDisk> disks, Time now)
      : services(config, host, log, now),
        gateway(services.commit, host, services.memory->retained_results, config.worker_index,
                services.random()),
        read_server(services.commit, *services.memory),
        snapshot_gateway(services.commit, host, services.memory->snapshot_reads, read_server.get_pins(),
                         config.worker_index, services.random()),
        restart_readiness(services.topology, services.node, Timeouts(services.options), services.cluster_view,
                          services.clock.now),
        piece_throttle(now),
        schedule(services.topology.shards.size(), services.clock),
        host_(host),
        log_(log),
        worker_index_(config.worker_index),
        replicas_by_shard_(services.topology.shards.size()),
        submit_queue_(services.commit, replicas_by_shard_),
        next_heartbeat_(now) {
    services.reporter.set_local_gateway(gateway);
    for (ReplicaDisk& disk : disks) {
      const ShardId shard = disk.shard;
      // A node that has lost its saved topology learns of a split's child from its peers.
      is_shard(shard) ? add_replica(std::move(disk), config.start) : void(new_disks[shard] = std::move(disk));
    }
  }

  void set_topology(const Topology& topology) {
    services.set_topology(topology);
    replicas_by_shard_.resize(topology.shards.size());
    read_server.set_shard_count(topology.shards.size());
    schedule.set_shard_count(topology.shards.size());
    schedule.activate_all_replicas();
  }

  void add_replica(ReplicaDisk disk, const NodeStart& start) {
    const ShardId shard = disk.shard;
    VersionedReader& reader = disk.store->get_versioned_reader();
    Replica& replica = *replicas.emplace_back(std::make_unique<Replica>(services, start, std::move(disk)));
    replicas_by_shard_[shard] = &replica;
    read_server.add_replica(shard, replica.get_applied_state(), replica.get_age_tracker(), reader,
                            replica.is_history_known());
    removed_shards.erase(shard);
    schedule.set_replicas(replicas);
  }

  void remove_replica(ShardId shard) {
    Replica* replica = find_replica(shard);
    replica->stop_leading();
    submit_log_batch();
    read_server.remove_replica(shard);
    restart_readiness.update_replica({.shard = shard, .is_recovering = true});
    replicas_by_shard_[shard] = nullptr;
    std::erase_if(replicas, [&](const auto& entry) { return entry.get() == replica; });
    removed_shards.insert(shard);
    former_shards_.insert(shard);
    schedule.set_replicas(replicas);
  }

  void create_replica(ShardId shard, LogEnd bound) {
    if (replicas_by_shard_[shard] != nullptr || removed_shards.contains(shard) ||
        !new_disks.try_emplace(shard).second)
      return;
    arbiters_.raise_bound(shard, bound);
    submit_log_batch();
    host_.create_replica(shard);
  }

  void delete_replica(ShardId shard, LogEnd release) {
    // The leader repeats a release that meets a rebuild or a creation.
    if (removed_shards.contains(shard) || new_disks.contains(shard)) return;
    Replica* replica = replicas_by_shard_[shard];
    if (replica == nullptr) return arbiters_.raise_bound(shard, release);
    replica->stop_leading();
    VoteState vote_state = replica->get_log().get_vote_state();
    vote_state.admitted_incarnation = kInitialIncarnation;
    arbiters_.adopt_vote_state(shard, vote_state);
    arbiters_.raise_bound(shard, std::max(release, replica->get_log().get_end()));
    remove_replica(shard);
    removed_shards.erase(shard);
    restart_readiness.remove_replica(shard);
    released_shards_.insert(shard);
    host_.report_event(shard, vote_state.term, "deleted its replica");
    host_.delete_replica(shard);
  }

  // A reply to a previous replica must not count for this one, so it gets a new process id. A fork without a
  // predecessor keeps the id under which the node may have granted a pre-vote, or its vote would be ignored.
  // The node's waiver applies only if the shard has already used it, or to a fork, which inherits its
  // parent's voters. Elsewhere it would only depose a leader.
  void add_later_replica(ReplicaDisk disk) {
    const ShardId shard = disk.shard;
    ShardWaiver waiver = arbiters_.take_waiver(shard);
    NodeStart start = services.replication.start;
    const bool is_fork = disk.checkpoint.index > 0;
    if (!is_fork || former_shards_.contains(shard)) start.process = services.random() | 1;
    if (!waiver.has_started() && !is_fork) start.waiver = {};
    add_replica(std::move(disk), start);
    replicas_by_shard_[shard]->get_state().incarnation.adopt_waiver(std::move(waiver));
  }

  void receive_packet(NodeId sender, std::string_view packet) {
    // The host may learn of a new node before this worker does.
    if (!services.topology.has_node(sender)) return;
    for (Decoder messages(packet); !messages.is_empty();) {
      std::string_view bytes;
      if (!messages.read(bytes) || !receive_message(sender, bytes)) ++services.counters.malformed_messages;
      if (arrived_piece_count_ >= kPieceBatchSize) run_arrived_pieces();
      if (const std::optional<ShardId> shard = services.tracker.get_contradicted_shard()) {
        return host_.stop_node(fmt::format(
            "shard {} has continued without epochs that this process has seen confirmed, so other nodes were "
            "restored while it was running. It exits, and its data directory is unchanged",
            *shard));
      }
    }
  }

  void receive_input(const WorkerInput& input) {
    services.commit.record_stamp(input.stamp_clock);
    for (const auto& [sender, packet] : input.packets) receive_packet(sender, packet);
    record_publications(input.publications);
    services.tracker.record_watermarks(input.watermarks, replicas_by_shard_.size());
  }

  void submit_transaction(ClientTag tag, ClientId client, ShardId start_shard, std::string_view transaction) {
    publisher_.demand_publications();
    if (ReadMode mode{}; Decoder(transaction).read(mode) && mode != ReadMode::kStrict) {
      snapshot_gateway.submit_read(tag, client, transaction);
    } else {
      gateway.submit_transaction(tag, client, start_shard, transaction);
    }
    if (services.outbox.get_loopback_bytes() > kMaxLoopbackBytes) receive_loopback_messages();
  }

  size_t get_pending_send_count() const {
    return gateway.get_pending_count() + snapshot_gateway.get_pending_count();
  }
  Replica* find_replica(ShardId shard) {
    schedule.activate_replica(shard);
    return replicas_by_shard_[shard];
  }
  void count_pending_shards(WorkerStatus& status) const {
    for (ShardId shard = 0; is_shard(shard); ++shard) {
      if (!is_own_shard(shard)) continue;
      status.lagging_replica_count += restart_readiness.is_lagging(shard) ? 1 : 0;
      if (replicas_by_shard_[shard] != nullptr) {
        status.needed_replica_count += restart_readiness.is_needed(shard) ? 1 : 0;
      } else if (!removed_shards.contains(shard) && !released_shards_.contains(shard)) {
        ++status.unreleased_shard_count;
      }
    }
  }
  size_t get_queued_send_count() const { return submit_queue_.get_send_count(); }

  Time finish_iteration() {
    services.heartbeat_delay.record_iteration(services.clock.now);
    services.clock.next_wakeup = Time::max();
    const uint64_t sealed_epoch_count = services.counters.epochs_sealed;
    iteration_read_bytes_ = 0;
    read_server.begin_iteration();
    const bool is_heartbeat = services.clock.now >= next_heartbeat_;
    const size_t epoch_packet_bytes = count_epoch_packet_bytes();
    // Waiting sends and snapshot reads depend on stores, whose progress is no input of a replica.
    if (is_heartbeat || get_queued_send_count() > 0 || read_server.get_read_count() > 0)
      schedule.activate_all_replicas();
    schedule.poll_inactive_replicas([&](Replica& replica) {
      return iteration_read_bytes_ < kMaxIterationReadBytes && poll_store(replica);
    });
    schedule.begin_iteration();
    poll_log();
    if (is_heartbeat) send_heartbeats();
    publish_positions(is_heartbeat);
    schedule.visit_leaders([](Leader& leader) { leader.run_timers(); });
    do {
      execute_transactions();
      announce_stamps();
      schedule.visit_replicas([](Replica& replica) { replica.advance_replica(); });
      read_server.wake_reads();
    } while (has_work());
    services.clock.request_wakeup(submit_queue_.finish_iteration());
    services.clock.request_wakeup(snapshot_gateway.run_timers());
    if (services.outbox.has_loopback_messages() || read_server.has_ready_reads())
      services.clock.request_wakeup(services.clock.now);
    services.clock.request_wakeup(gateway.run_timers());
    services.admission.iteration_result_bytes = 0;
    arrived_piece_count_ = 0;
    submit_log_batch();
    services.outbox.send_packets(host_);
    publisher_.send_state(host_);
    // The leaders share the memory for packets, and the first takes all that is freed. So each is first in
    // turn, for one iteration that uses some of it.
    if (count_epoch_packet_bytes() != epoch_packet_bytes) schedule.rotate_leaders();
    schedule.finish_iteration();
    // A worker that leads a busy shard keeps a timer running, whose delay shows whether it lacks CPU time.
    if (!is_heartbeat && services.counters.epochs_sealed != sealed_epoch_count)
      delay_probe_time_ = services.clock.now + services.options.heartbeat_interval / 4;
    services.clock.is_due(delay_probe_time_);
    const Time next_wakeup = std::min(services.clock.next_wakeup, next_heartbeat_);
    services.heartbeat_delay.set_deadline(std::max(next_wakeup, services.clock.now));
    return next_wakeup;
  }

  WorkerServices services;
  ClusterClock cluster_clock;
  Gateway gateway;
  std::vector<std::unique_ptr<Replica>> replicas;
  // Between remove_replica and add_replica.
  std::set<ShardId> removed_shards;
  // The replicas that are being created. Each waits for the storage, and then for the sync of its vote state.
  std::map<ShardId, std::optional<ReplicaDisk>> new_disks;
  // The calls of Worker::remove_replica that wait for the next new replica of their shard.
  std::map<ShardId, std::function<void()>> deferred_removals;
  ReadServer read_server;
  SnapshotGateway snapshot_gateway;
  RestartReadiness restart_readiness;
  PieceThrottle piece_throttle;
  ReplicaSchedule schedule;
  RouteMonitor route_monitor{2 * services.options.heartbeat_interval};
  DiskSpace disk_space = DiskSpace::kSufficient;

 private:
  // Large reads can complete as fast as the worker takes them, which would postpone its heartbeats.
  static constexpr size_t kMaxIterationReadBytes = size_t{4} << 20;
  // A burst of sends is passed on in parts of this size, which stay in the first-level cache.
  static constexpr size_t kMaxLoopbackBytes = size_t{4} << 10;
  // A piece takes about 2 KiB. This many reuse cached memory, and still overlap the misses of their rows.
  static constexpr size_t kPieceBatchSize = 16;
  // A larger epoch is charged to the follower's memory, and applied, without ReplicaSchedule's delay.
  static constexpr size_t kMaxDeferredEpochBytes = size_t{16} << 10;

  size_t count_epoch_packet_bytes() const {
    const NodeMemory& memory = *services.memory;
    return memory.epoch_packets.get_total_bytes() + memory.separate_bulk_packets.get_total_bytes();
  }

  void run_arrived_pieces() {
    arrived_piece_count_ = 0;
    schedule.visit_leaders([](Leader& leader) {
      if (leader.has_work()) leader.run_pieces();
    });
  }

  void receive_loopback_messages() {
    services.outbox.take_loopback_messages(loopback_packet_);
    receive_packet(services.node, loopback_packet_.get_view());
    loopback_packet_.clear();
  }

  bool receive_message(NodeId sender, std::string_view bytes) {
    Decoder decoder(bytes);
    Envelope envelope;
    const ClusterVersions& versions = services.outbox.get_versions();
    if (!decoder.read(envelope) || !versions.is_supported(envelope.version)) return false;
    if (envelope.version > versions.active) [[unlikely]] {
      host_.save_cluster_version(envelope.version);
      services.outbox.adopt_version(envelope.version);
    }
    if (is_relayed_ && envelope.get_schema().relay == Relay::kNever) return false;
    if (!services.outbox.is_for_this_worker(envelope)) return true;
    if (envelope.type == get_message_type<Append>() && bytes.size() <= kMaxDeferredEpochBytes) {
      schedule.record_stream_input(envelope.target);
    } else if (const Route route = envelope.get_schema().route;
               route != Route::kAllWorkers && route != Route::kGateway) {
      schedule.activate_replica(envelope.target);
    }
    std::string_view fields = decoder.get_remainder();
    std::string converted_fields;
    return dispatch_message(envelope, fields, [&]<typename Message>(Message& message) {
      // Only messages for a leader are kept or forwarded in their encoding, into which their views must
      // point.
      if constexpr (Message::kSchema.route == Route::kLeader) {
        if (envelope.version < versions.newest) {
          converted_fields = encode(message);
          fields = converted_fields;
          if (!decode(fields, message)) return false;
        }
      }
      if constexpr (Message::kSchema.route == Route::kLeader || Message::kSchema.route == Route::kReplica) {
        if (replicas_by_shard_[envelope.target] == nullptr) [[unlikely]]
          return receive_without_replica(sender, envelope, message, fields);
      }
      if constexpr (
          requires { message.transaction; } || requires { message.piece; }) {
        ++arrived_piece_count_;
        publisher_.demand_publications();
      }
      if constexpr (Message::kSchema.route == Route::kAllWorkers ||
                    Message::kSchema.route == Route::kGateway) {
        return route_message(sender, message);
      } else if constexpr (std::is_same_v<Message, ReplicaRead>) {
        return read_server.handle_request(envelope.target, message);
      } else if constexpr (std::is_same_v<Message, WatermarkQuery>) {
        send_watermark(sender, envelope.target);
        return true;
      } else if constexpr (std::is_same_v<Message, Submit>) {
        submit_queue_.receive_submit(envelope.target, message, fields);
        return true;
      } else {
        if constexpr (requires { message.piece; })
          piece_throttle.record_piece(envelope.target, message.piece.refused_share);
        Replica* replica = replicas_by_shard_[envelope.target];
        return names_valid_shards(message) && replica->receive_message(sender, message, fields);
      }
    });
  }

  // The sender may not know yet that this node has deleted its replica, or has yet to create it.
  template <typename Message>
  bool receive_without_replica(NodeId sender, const Envelope& envelope, const Message& message,
                               std::string_view fields) {
    const ShardId shard = envelope.target;
    if constexpr (Message::kSchema.route == Route::kLeader) {
      services.router.forward_message({envelope.type, shard}, fields);
    } else if constexpr (std::is_same_v<Message, WatermarkQuery>) {
      send_watermark(sender, shard);
    } else if constexpr (std::is_same_v<Message, ReplicaRead>) {
      return read_server.handle_request(shard, message);
    } else if constexpr (std::is_same_v<Message, VoteRequest> || std::is_same_v<Message, BoundRequest> ||
                         std::is_same_v<Message, HistoryQuery>) {
      // During a rebuild, the storage has the vote state.
      if (!removed_shards.contains(shard)) arbiters_.handle_request(shard, sender, message);
    } else if constexpr (std::is_same_v<Message, HistoryReply>) {
      arbiters_.handle_reply(shard, sender, message);
    }
    return true;
  }

  void send_watermark(NodeId receiver, ShardId shard) {
    services.outbox.send_message(receiver, shard, WatermarkReply{services.tracker.get_durable_end(shard)});
  }

  void add_new_replicas() {
    std::erase_if(new_disks, [&](auto& entry) {
      auto& [shard, disk] = entry;
      if (!disk || !is_shard(shard)) return false;
      const std::optional<VoteState> vote_state = arbiters_.take_vote_state(shard);
      if (!vote_state) return false;
      host_.report_event(shard, vote_state->term, "created a replica");
      add_later_replica({shard, disk->store, disk->checkpoint, {*vote_state, disk->log.epochs}});
      if (const auto removal = deferred_removals.extract(shard)) {
        remove_replica(shard);
        removal.mapped()();
      }
      return true;
    });
  }

  bool is_shard(ShardId shard) const { return shard < replicas_by_shard_.size(); }
  bool is_own_shard(ShardId shard) const {
    return services.outbox.is_for_this_worker({get_message_type<VoteRequest>(), shard});
  }
  // The sender's topology may have children that this worker has yet to learn of.
  static bool is_possible_shard(ShardId shard) { return shard < kMaxShardCount; }
  static bool names_valid_shards(const auto& message) {
    bool is_valid = true;
    if constexpr (requires { message.attempt.decider; }) {
      is_valid = is_possible_shard(message.attempt.decider) && is_possible_shard(message.attempt.id.origin);
    }
    if constexpr (requires { message.vote; }) is_valid &= is_possible_shard(message.vote.shard);
    if constexpr (requires { message.participant; }) is_valid &= is_possible_shard(message.participant);
    if constexpr (requires { message.decider; }) is_valid &= is_possible_shard(message.decider);
    return is_valid;
  }

  void record_publications(std::span<const Publication> publications) {
    for (const auto& [position, slot] : publications) {
      if (!is_shard(position.shard)) continue;
      services.tracker.record_publication(slot, position);
      schedule.record_stream_input(position.shard);
    }
  }

  bool route_message(NodeId /*sender*/, const Publications& publications) {
    if (!publications.is_valid()) return false;
    record_publications(publications.entries);
    return true;
  }

  // Creates the replica that the leader's membership lists, or applies the release of this node.
  void follow_placement(NodeId leader, const LeaderStatus& status) {
    const ShardId shard = status.shard;
    if (std::ranges::count(status.copies, services.node) > 0)
      return create_replica(shard,
                            status.durable_index > 0 ? LogEnd{status.term, status.durable_index} : LogEnd());
    if (status.release_index == 0) return;
    const LogEnd release{status.term, status.release_index};
    if (Replica* replica = replicas_by_shard_[shard]) {
      // The watermark has the same membership. A snapshot that was under way may end after `release`.
      const LogEnd latest_release = std::max(release, LogEnd{status.term, status.durable_index});
      if (replica->accepts_release(leader, latest_release)) delete_replica(shard, latest_release);
    } else if (!removed_shards.contains(shard)) {
      if (!is_planted(PlantedBug::release_only_copies)) {
        std::ranges::count(status.voters, services.node) > 0 ? arbiters_.raise_bound(shard, release)
                                                             : arbiters_.record_release(shard, release);
      }
      if (arbiters_.is_synced(shard)) released_shards_.insert(shard);
    }
  }

  bool route_message(NodeId sender, const PublicationDemand& /*demand*/) {
    publisher_.record_demand(sender);
    return true;
  }

  bool route_message(NodeId sender, const LeaderStatus& status) {
    if (!is_shard(status.shard)) return is_possible_shard(status.shard);
    schedule.activate_replica(status.shard);
    services.tracker.compare_watermark(status.shard, {status.term, status.term_id, status.durable_index});
    if (services.tracker.get_contradicted_shard()) return true;
    if (status.durable_index > 0)
      services.tracker.record_watermark({status.shard, status.term, status.durable_index});
    Replica* own_replica = replicas_by_shard_[status.shard];
    if (own_replica != nullptr && sender != services.node && !is_relayed_)
      own_replica->receive_message(sender, status, {});
    const bool is_new_term = services.cluster_view.record_leader(sender, status, services.clock.now);
    if (is_own_shard(status.shard) &&
        status.term == services.cluster_view.get_leader(status.shard).status.term)
      follow_placement(sender, status);
    if (is_new_term) {
      const Term failed_term = services.cluster_view.get_leader(status.shard).last_failed_term;
      // No earlier leader can have lost a send.
      const bool is_first_leader =
          status.term == kChildStart.term + 1 && services.topology.splits.find_split(status.shard) != nullptr;
      if (!is_first_leader)
        gateway.on_new_term(status.shard, /*follows_handover=*/failed_term + 1 < status.term);
      submit_queue_.expect_backlog();
    }
    if (!is_new_term && !status.is_handing_over) return true;
    schedule.activate_all_replicas();
    HandoverAcknowledgement acknowledgement{status.term};
    for (const auto& replica : replicas) {
      Leader* leader = replica->get_leader();
      if (leader == nullptr) continue;
      if (is_new_term) leader->on_new_term(status.shard, status.term);
      if (status.is_handing_over && leader->has_sent_attempts(status.shard))
        acknowledgement.origins.push_back(replica->get_shard());
    }
    if (!acknowledgement.origins.empty()) services.router.send_to_leader(status.shard, acknowledgement);
    return true;
  }

  bool route_message(NodeId /*sender*/, const SuccessorNotice& notice) {
    if (!is_shard(notice.shard)) return is_possible_shard(notice.shard);
    if (!services.topology.has_node(notice.node)) return true;
    services.cluster_view.record_successor(notice, services.clock.now);
    gateway.on_successor(notice.shard);
    schedule.activate_all_replicas();
    return true;
  }

  bool route_message(NodeId /*sender*/, CutAnnouncement& announcement) {
    if (!is_shard(announcement.shard)) return is_possible_shard(announcement.shard);
    schedule.activate_all_replicas();
    services.tracker.record_cut_table(announcement.shard, std::move(announcement.table),
                                      announcement.is_final);
    return true;
  }

  bool route_message(NodeId /*sender*/, const HotPartitionList& list) {
    if (!is_shard(list.shard)) return is_possible_shard(list.shard);
    services.cluster_view.record_hot_partitions(list);
    return true;
  }

  bool route_message(NodeId /*sender*/, const PieceLimit& limit) {
    if (!std::ranges::all_of(limit.shards, is_possible_shard)) return false;
    services.piece_limits.record_limit(limit, services.clock.now + 2 * services.options.heartbeat_interval);
    return true;
  }

  bool route_message(NodeId sender, const DiskStatus& status) {
    services.disk_space.record_report(sender, status.space, services.clock.now);
    return true;
  }

  bool route_message(NodeId sender, const ReadinessReport& report) {
    restart_readiness.record_report(sender, report);
    services.peer_health.record_report(sender, report);
    return true;
  }

  bool route_message(NodeId sender, const CancelledSends& cancelled) {
    schedule.activate_all_replicas();
    submit_queue_.cancel_sends(sender, cancelled);
    read_server.cancel_reads(sender, cancelled);
    return true;
  }

  bool route_message(NodeId sender, const ClockRequest& request) {
    ClockReply reply{request.round};
    for (const auto& replica : replicas) {
      if (Leader* leader = replica->get_leader()) reply.leaders.push_back(leader->take_clock());
    }
    if (!reply.leaders.empty()) services.outbox.send_message(sender, request.worker, reply);
    return true;
  }

  bool route_message(NodeId /*sender*/, const StampAnnouncement& announcement) {
    services.commit.record_stamp(announcement.clock);
    return true;
  }

  bool route_message(NodeId sender, const PinLease& lease) {
    read_server.handle_lease(sender, lease);
    return true;
  }

  bool route_message(NodeId sender, const ReplicaReadReply& reply) {
    return snapshot_gateway.handle_reply(sender, reply);
  }
  bool route_message(NodeId /*sender*/, const ClockReply& reply) {
    return snapshot_gateway.handle_clock_reply(reply);
  }

  bool route_message(NodeId /*sender*/, const RelayedPacket& relayed) {
    if (std::max(relayed.source, relayed.destination) >= kMaxNodeCount) return false;
    if (!services.topology.has_node(relayed.destination)) return true;
    if (relayed.destination == services.node) {
      is_relayed_ = true;
      receive_packet(relayed.source, relayed.packet);
      is_relayed_ = false;
    } else if (worker_index_ == 0) {
      services.outbox.forward_packet(relayed);
    }
    return true;
  }

  bool route_message(NodeId /*sender*/, const Report& report) {
    gateway.handle_report(report);
    return true;
  }

  bool route_message(NodeId /*sender*/, const WaitReport& report) {
    gateway.handle_wait_report(report);
    return true;
  }

  bool route_message(NodeId /*sender*/, const LockProof& proof) {
    gateway.handle_lock_proof(proof);
    return true;
  }

  bool route_message(NodeId /*sender*/, const ReturnedSubmit& returned) {
    gateway.keep_submit(returned.submit);
    return true;
  }

  void poll_log() {
    const LogSequence sequence = log_.get_synced_sequence();
    schedule.visit_logs([&](Replica& replica) { replica.on_log_synced(sequence); });
    arbiters_.on_log_synced(sequence);
    add_new_replicas();
    for (const LogRead& read : log_.take_completed_reads()) {
      if (Replica* replica = find_replica(read.shard)) replica->on_log_read(read);
    }
  }

  void send_heartbeats() {
    // All workers of a node tick at the same times, so their packets share frames and wakeups.
    const Duration interval = services.options.heartbeat_interval;
    services.heartbeat_delay.finish_interval(interval);
    next_heartbeat_ = services.clock.now + interval - services.clock.now.time_since_epoch() % interval;
    services.cluster_view.recompute_highest_clock();
    services.peer_health.update_nodes();
    for (const auto& replica : replicas) replica->on_heartbeat();
    if (const PieceLimit limit = piece_throttle.finish_interval(services.clock.now); !limit.shards.empty())
      services.outbox.broadcast_message(limit);
    read_server.on_heartbeat();
    if (get_pending_send_count() > 0) publisher_.demand_publications();
    publisher_.on_heartbeat();
    for (const auto& replica : replicas) restart_readiness.update_replica(replica->get_status());
    restart_readiness.send_reports(services.is_stopping, services.outbox);
    if (worker_index_ == 0) services.outbox.broadcast_message(DiskStatus{disk_space});
    for (ShardId shard = 0; is_shard(shard); ++shard) {
      if (!services.tracker.is_missing_cut_table(shard)) continue;
      for (const NodeId node : list_copies(services.topology, services.cluster_view, shard))
        services.outbox.send_message(node, shard, CutRequest());
    }
  }

  void publish_positions(bool repeats) {
    publications_.entries.clear();
    schedule.visit_logs([&](Replica& replica) {
      if (const std::optional<Publication> publication = replica.take_publication(repeats))
        publications_.entries.push_back(*publication);
    });
    publisher_.publish_positions(publications_);
  }

  // A stamp of another worker is passed on with this one's next messages. So it reaches a leader over any
  // path, such as that of the publication that confirms it, or of a later transaction.
  void announce_stamps() {
    WorkerClock& clock = services.clock;
    if (std::exchange(clock.has_unannounced_stamp, false) ||
        (clock.highest_stamp_clock > announced_stamp_clock_ && services.outbox.has_packets())) {
      announced_stamp_clock_ = clock.highest_stamp_clock;
      publisher_.announce_stamp(announced_stamp_clock_);
    }
  }

  bool has_work() const {
    return services.outbox.has_loopback_messages() || services.tracker.has_notifications() ||
           read_server.has_work() || schedule.has_replica([](const Replica& replica) {
             return replica.get_leader() != nullptr && replica.get_leader()->has_work();
           });
  }

  // Returns true if the store had events.
  bool poll_store(Replica& replica) {
    if (!replica.poll_store(iteration_read_bytes_)) return false;
    // This frees the rows that were read before the next shard takes its own.
    if (Leader* leader = replica.get_leader()) leader->run_pieces();
    return true;
  }

  // Runs transactions as far as they can go without waiting for a disk or another worker.
  void execute_transactions() {
    bool has_store_events = true;
    while (has_store_events || has_work()) {
      receive_loopback_messages();
      submit_queue_.start_sends();
      services.router.release_messages();
      services.tracker.notify_waiters(services.clock.now);
      has_store_events = false;
      schedule.activate_leaders_with_work();
      const bool may_poll_stores = iteration_read_bytes_ < kMaxIterationReadBytes;
      if (!may_poll_stores) services.clock.request_wakeup(services.clock.now);
      schedule.visit_replicas([&](Replica& replica) {
        if (Leader* leader = replica.get_leader()) leader->run_pieces();
        has_store_events |= may_poll_stores && poll_store(replica);
      });
      read_server.run_reads();
    }
  }

  void submit_log_batch() {
    bool has_writes = arbiters_.has_unsubmitted_writes();
    schedule.visit_logs([&](Replica& replica) { has_writes |= replica.get_log().has_unsubmitted_writes(); });
    if (!has_writes) return;
    const LogSequence sequence = log_.submit_batch();
    arbiters_.on_batch_submitted(sequence);
    schedule.visit_logs(
        [&](Replica& replica) { replica.get_log().on_batch_submitted(sequence, services.clock.now); });
  }

  WorkerHost& host_;
  Log& log_;
  const uint16_t worker_index_;
  // Null for the shards of other workers.
  std::vector<Replica*> replicas_by_shard_;
  SubmitQueue submit_queue_;
  Arbiters arbiters_{services.replication};
  // Those without a replica whose vote state has reached a release since the start.
  absl::flat_hash_set<ShardId> released_shards_;
  // Those of which this process has removed a replica.
  absl::flat_hash_set<ShardId> former_shards_;
  Publisher publisher_{services.topology,     services.node,   services.options,
                       services.cluster_view, services.outbox, services.clock.now};
  // The packet that is being received came through a relay.
  bool is_relayed_ = false;
  Time next_heartbeat_;
  Time delay_probe_time_;
  size_t arrived_piece_count_ = 0;
  uint64_t announced_stamp_clock_ = 0;
  // The results of background reads that this iteration has taken from the stores.
  size_t iteration_read_bytes_ = 0;
  Publications publications_;
  ByteBuffer loopback_packet_;
};

Worker::Worker(const WorkerConfig& config, WorkerHost& host, Log& log, std::vector<ReplicaDisk> disks,
               Time now)
    : state_(std::make_unique<State>(config, host, log, std::move(disks), now)) {}

Worker::~Worker() = default;

void Worker::set_time(Time now, uint64_t wall_clock, Duration elapsed_time) {
  state_->schedule.prefetch_replicas();
  WorkerClock& clock = state_->services.clock;
  clock.now = now;
  clock.elapsed_time = elapsed_time;
  clock.wall_clock = state_->cluster_clock.correct_reading(now, wall_clock);
  clock.is_wall_clock_bounded = state_->cluster_clock.is_reading_bounded(now, clock.wall_clock);
  clock.attested_clock = state_->cluster_clock.get_attested_clock(now);
}

void Worker::submit_transaction(ClientTag tag, ClientId client, ShardId start_shard,
                                std::string_view transaction) {
  state_->submit_transaction(tag, client, start_shard, transaction);
}

void Worker::cancel_reads(std::span<const uint64_t> requests) {
  state_->gateway.cancel_reads(requests);
  state_->snapshot_gateway.cancel_reads(requests);
}

void Worker::set_input_delay(Duration delay) { state_->piece_throttle.record_input_delay(delay); }

void Worker::set_disk_space(DiskSpace space) { state_->disk_space = space; }

void Worker::record_disk_usage(UsableDiskBytes usable_bytes, uint64_t largest_store_bytes) {
  NodeMemory& memory = *state_->services.memory;
  // An open record is written twice too: to the next manifest, and to a table.
  memory.catch_up_space.record_usage(
      usable_bytes, memory.followers.get_total_bytes() + memory.open_records.get_total_bytes(),
      largest_store_bytes);
}

void Worker::receive_packet(NodeId sender, std::string_view packet) {
  state_->receive_packet(sender, packet);
}

void Worker::receive_input(const WorkerInput& input) { state_->receive_input(input); }

void Worker::set_topology(const Topology& topology) { state_->set_topology(topology); }

void Worker::set_replica_shares(const ProtocolOptions& options) {
  ProtocolOptions& current = state_->services.options;
  current.max_unconfirmed_bytes = options.max_unconfirmed_bytes;
  current.max_in_flight_bytes = options.max_in_flight_bytes;
  current.max_cached_epoch_bytes = options.max_cached_epoch_bytes;
  current.memory_limits.guaranteed_replica_bytes = options.memory_limits.guaranteed_replica_bytes;
}

void Worker::set_append_limit(size_t byte_count) {
  state_->services.options.memory_limits.stored_appended_bytes = byte_count;
}

void Worker::set_links(std::span<const LinkState> links, const ClusterClock& clock) {
  state_->services.cluster_view.set_links(links);
  state_->cluster_clock = clock;
  state_->schedule.activate_all_replicas();
  for (const NodeId node : state_->route_monitor.update_routes(links, state_->services.clock.now)) {
    state_->gateway.on_route_change(node);
    for (const auto& replica : state_->replicas) {
      if (Leader* leader = replica->get_leader()) leader->on_route_change(node);
    }
  }
}

void Worker::record_new_session(NodeId peer) {
  state_->route_monitor.record_new_session(peer, state_->services.clock.now);
}

Time Worker::finish_iteration() { return state_->finish_iteration(); }

void Worker::request_leader_move(ShardId shard, NodeId node) {
  state_->services.router.send_to_leader(shard, MoveRequest{node});
}

void Worker::request_digest(ShardId shard) { state_->services.router.send_to_leader(shard, DigestRequest()); }

void Worker::request_retention(const RetentionSettings& settings) {
  for (ShardId shard = 0; shard < state_->services.topology.shards.size(); ++shard)
    state_->services.router.send_to_leader(shard, RetentionUpdate{settings});
}

Replica* Worker::find_replica(ShardId shard) {
  // The storage may have a split's child before this worker has the topology with it.
  return shard < state_->services.topology.shards.size() ? state_->find_replica(shard) : nullptr;
}

void Worker::create_replica(ShardId shard, LogEnd bound) { state_->create_replica(shard, bound); }

void Worker::delete_replica(ShardId shard, LogEnd release) { state_->delete_replica(shard, release); }

void Worker::delete_empty_replica(ShardId shard) {
  Replica* replica = find_replica(shard);
  if (replica != nullptr && replica->get_log().get_last_index() == 0) state_->delete_replica(shard, {});
}

void Worker::remove_replica(ShardId shard, std::function<void()> on_removed) {
  if (find_replica(shard) != nullptr) {
    state_->remove_replica(shard);
    on_removed();
  } else if (!state_->removed_shards.contains(shard)) {
    state_->deferred_removals[shard] = std::move(on_removed);
  }
}

void Worker::add_replica(ReplicaDisk disk) {
  const ShardId shard = disk.shard;
  if (state_->removed_shards.contains(shard)) return state_->add_later_replica(std::move(disk));
  state_->new_disks[shard] = std::move(disk);
}

void Worker::request_stop() { state_->restart_readiness.request_stop(); }

void Worker::begin_shutdown() {
  state_->services.is_stopping = true;
  state_->schedule.activate_all_replicas();
}

bool Worker::is_drained() const {
  return state_->get_pending_send_count() == 0 && state_->get_queued_send_count() == 0 &&
         std::none_of(state_->replicas.begin(), state_->replicas.end(),
                      [&](const auto& replica) { return replica->is_needed(); });
}

WorkerStatus Worker::get_status() const {
  const WorkerServices& services = state_->services;
  WorkerStatus status{
      .counters = services.counters,
      .pending_send_count = state_->get_pending_send_count() - state_->gateway.get_internal_count(),
      .snapshot_read_count = state_->read_server.get_read_count(),
      .pin_count = state_->read_server.get_pins().get_count()};
  for (const auto& replica : state_->replicas) status.replicas.push_back(replica->get_status());
  for (const ShardId shard : state_->removed_shards)
    status.replicas.push_back({.shard = shard, .is_recovering = true});
  state_->count_pending_shards(status);
  for (ShardId shard = 0; shard < services.topology.shards.size(); ++shard) {
    const ClusterView::Leader& leader = services.cluster_view.get_leader(shard);
    const bool has_leader = services.cluster_view.has_leader(shard, services.clock.now);
    ShardView& view =
        status.shards.emplace_back(ShardView{has_leader ? leader.node : kNoNode, leader.status.term});
    services.tracker.describe_shard(shard, services.clock.now, view);
  }
  return status;
}

}  // namespace tideline
