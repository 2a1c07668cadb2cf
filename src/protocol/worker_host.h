// The outputs of a Worker.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/cluster_version.h"
#include "base/shared_packet.h"
#include "model/answer.h"
#include "model/ids.h"
#include "model/wait.h"
#include "ports/network.h"

namespace tideline {

struct ClientTag {
  // Identifies one send to the host. It is opaque to the worker.
  uint64_t request = 0;
  // The send's provisional answer is not passed to the host.
  bool is_final_only = false;
  // The host does not pass it on to the client, so the final answer may have other results.
  bool is_provisional_declined = false;
  // The node itself has made the send, so the counters of clients' sends omit it.
  bool is_internal = false;
};

// These methods must not call back into the worker.
class WorkerHost {
 public:
  virtual ~WorkerHost() = default;

  // A packet for the worker's own node goes to the node's other workers, reliably and in order.
  virtual void send_packet(NodeId receiver, Lane lane, std::string packet) = 0;
  // Like send_packet, but spares a copy. `packet` counts against NodeMemory until the host releases it.
  virtual void send_large_packet(NodeId receiver, Lane lane,
                                 const std::shared_ptr<const SharedPacket>& packet) = 0;
  // Sends `packet` to other nodes in Lane::kControl, at most once per iteration. The host may drop it in
  // favor of this worker's next state packet, which it then sends to these `receivers` too.
  virtual void send_state_packet(std::span<const NodeId> receivers, std::string_view packet) {
    for (const NodeId receiver : receivers) send_packet(receiver, Lane::kControl, std::string(packet));
  }
  // The bytes of `answer` are valid only during the call.
  virtual void send_answer(ClientTag tag, const Answer& answer) = 0;
  // Without it, the worker's leaders send no WaitReport.
  virtual bool logs_waits() const { return false; }
  // Directly precedes the final answer of a send that may be slow.
  virtual void report_waits(ClientTag /*tag*/, const WaitList& /*waits*/) {}
  // Reports a rare event of one replica, such as "became leader", for the operator's log.
  virtual void report_event(ShardId shard, Term term, std::string_view event) = 0;
  // A peer has switched to `version`. Returns once the node's disk records it, since the worker may then
  // store data in its formats.
  virtual void save_cluster_version(ClusterVersion /*version*/) {}
  // The storage performs these two in the order of the calls, each after the submitted records of `shard` are
  // synced. The first creates an empty replica, unless the node has one, for Worker::add_replica.
  virtual void create_replica(ShardId /*shard*/) {}
  // The worker no longer uses the store. The log keeps only the vote state.
  virtual void delete_replica(ShardId /*shard*/) {}
  // Ends the process with the error `reason`. No later output of the worker may leave it.
  virtual void stop_node(std::string_view reason) = 0;
};

}  // namespace tideline
