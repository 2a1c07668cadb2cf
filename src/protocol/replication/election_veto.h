// A last check of an election that relies on unanimity or on a waiver. If two sites have lost an epoch
// without evidence, only the trackers of the nodes that have kept running show that it was durable. So the
// candidate asks all nodes for their watermarks, and does not proceed while one is after the end of its log.
#pragma once

#include <map>
#include <optional>

#include "protocol/messages/durability.h"
#include "protocol/replication/context.h"

namespace tideline {

class ElectionVeto {
 public:
  ElectionVeto(const ReplicationContext& context, ShardId shard) : context_(context), shard_(shard) {}

  // Returns true once all reachable nodes have answered, and none has a watermark after `log_end`. The first
  // call starts the poll.
  bool check_log_end(const LogEnd& log_end);
  void stop_poll();
  void handle_reply(NodeId sender, const WatermarkReply& reply);
  // Repeats the queries of a poll.
  void send_queries();
  // Returns a node whose watermark has failed the last check, or kNoNode.
  NodeId get_vetoing_node() const { return vetoing_node_; }

 private:
  struct Answer {
    LogEnd watermark;
    Time time;
  };

  // Bounds both the wait for a node whose worker hangs, and the veto of a node that has stopped.
  Duration get_timeout() const;

  const ReplicationContext& context_;
  const ShardId shard_;
  std::optional<Time> start_time_;
  std::map<NodeId, Answer> answers_;
  NodeId vetoing_node_ = kNoNode;
};

}  // namespace tideline
