// The protocol state of one server thread: a gateway and the replicas of some of the node's shards.
//
// A worker does no I/O and reads no clock. Its host repeats one iteration: set_time, any number of inputs
// (submit_transaction, receive_packet, ...), then finish_iteration. It starts an iteration when it has an
// input, when the log or a store wakes it, or at the time that finish_iteration returned. Larger iterations
// cost less per transaction.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "admission/catch_up_space.h"
#include "admission/disk_space.h"
#include "base/time.h"
#include "model/answer.h"
#include "ports/log.h"
#include "ports/network.h"
#include "protocol/session/clock_guard.h"
#include "protocol/status.h"
#include "protocol/worker_config.h"
#include "protocol/worker_host.h"

namespace tideline {

class Replica;
struct RetentionSettings;
struct WorkerInput;

class Worker {
 public:
  // `host`, `log` and the stores must outlive the worker.
  Worker(const WorkerConfig& config, WorkerHost& host, Log& log, std::vector<ReplicaDisk> disks, Time now);
  ~Worker();

  // `wall_clock` is in microseconds since the Unix epoch. It may jump; only stamps and ages use it, after
  // the ClusterClock of set_links has corrected it. `elapsed_time` is as in WorkerClock, and was read after
  // the inputs of this iteration had arrived.
  void set_time(Time now, uint64_t wall_clock, Duration elapsed_time);
  // Reports how long the oldest packet of Lane::kTransaction in this iteration has waited for the worker, or
  // 0. A host that never calls it has no PieceThrottle.
  void set_input_delay(Duration delay);
  // Starts one send. `transaction` is an encoded Transaction that passed validate_transaction, and
  // `start_shard` is the shard of find_start_partition. Any worker accepts it; the one assigned to that shard
  // is fastest. Under overload, each `client` gets an equal share.
  void submit_transaction(ClientTag tag, ClientId client, ShardId start_shard, std::string_view transaction);
  // Asks the shards to abort the read-only sends with these values of ClientTag::request, unless they have
  // run. Each still gets its final answer.
  void cancel_reads(std::span<const uint64_t> requests);
  // Sets what worker 0 tells all nodes about this node's disk.
  void set_disk_space(DiskSpace space);
  // See CatchUpSpace::record_usage. It applies to all workers of the node.
  void record_disk_usage(UsableDiskBytes usable_bytes, uint64_t largest_store_bytes);
  // Ignores the messages of `packet` that are for the node's other workers.
  void receive_packet(NodeId sender, std::string_view packet);
  // Receives this worker's part of the packets that a PacketRouter has divided.
  void receive_input(const WorkerInput& input);
  // `topology` is a successor of the present one, and the node has saved it.
  void set_topology(const Topology& topology);
  // Adopts the limits of `options` that depend on the node's replica count. A leader keeps its own.
  void set_replica_shares(const ProtocolOptions& options);
  // Replaces NodeMemoryLimits::stored_appended_bytes, which depends on the topology.
  void set_append_limit(size_t byte_count);
  // `links` is indexed by NodeId.
  void set_links(std::span<const LinkState> links, const ClusterClock& clock);
  // The transport has replaced its session with `peer`, and has dropped the frames of the previous one.
  void record_new_session(NodeId peer);
  // Polls the log and the stores, runs timers, seals epochs and sends packets. Returns the next deadline.
  Time finish_iteration();

  // Asks the leader of `shard` to hand over to its replica on `node`, which then keeps the leadership until
  // it fails or is asked again. The request may be lost, so the caller polls get_status and repeats it.
  void request_leader_move(ShardId shard, NodeId node);
  // Asks every replica of `shard` to compute a digest at one epoch index. The request may be lost.
  void request_digest(ShardId shard);
  // Asks the leaders of all shards to merge `settings` into their own. The request may be lost.
  void request_retention(const RetentionSettings& settings);
  // See RestartReadiness::request_stop.
  void request_stop();
  // Starts a planned stop: the worker hands over its shards and accepts no leadership.
  void begin_shutdown();
  // True when the worker has handed over every shard that it can, and has answered every send.
  bool is_drained() const;
  WorkerStatus get_status() const;
  // For export_epochs. Returns null unless the worker has a replica of `shard`.
  Replica* find_replica(ShardId shard);

  // Raises the vote state of `shard` to the durable position `bound`, and starts to create an empty replica.
  // Does nothing if the node has a replica, or is creating one.
  void create_replica(ShardId shard, LogEnd bound);
  // Raises the vote state of `shard` to the durable position `release`, and deletes its replica, if any.
  void delete_replica(ShardId shard, LogEnd release);
  // Makes way for the child of a split, if the replica of `shard` has no checkpoint and no epoch.
  void delete_empty_replica(ShardId shard);
  // Destroys the replica of `shard` as a crash would, but submits its log records first. The worker no longer
  // uses its store, and reports the replica as recovering. Then it calls `on_removed`. A store can fail
  // before its replica has reached the worker, so without a replica this applies to the next one that is
  // created.
  void remove_replica(ShardId shard, std::function<void()> on_removed);
  // Adds a replica that the storage has created, or has emptied after remove_replica. Only in the latter case
  // does the vote state of `disk` count. Peers take the replica for a new process.
  void add_replica(ReplicaDisk disk);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace tideline
