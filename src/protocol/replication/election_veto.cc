#include "protocol/replication/election_veto.h"

namespace tideline {

bool ElectionVeto::check_log_end(const LogEnd& log_end) {
  if (is_planted(PlantedBug::ignore_veto)) return true;
  const Time now = context_.clock.now;
  if (!start_time_) {
    start_time_ = now;
    send_queries();
  }
  const bool is_overdue = now >= start_time_.value_or(now) + get_timeout();
  bool has_all_answers = true;
  const bool was_vetoed = std::exchange(vetoing_node_, kNoNode) != kNoNode;
  for (NodeId node = 0; node < context_.topology.nodes.size(); ++node) {
    const auto answer = answers_.find(node);
    if (answer == answers_.end()) {
      has_all_answers &= !context_.cluster_view.is_reachable(node);
    } else if (answer->second.watermark > log_end && now < answer->second.time + get_timeout()) {
      vetoing_node_ = node;
    }
  }
  if (vetoing_node_ != kNoNode && !was_vetoed) {
    context_.host.report_event(shard_, log_end.term,
                               "cannot lead, because " + context_.topology.nodes[vetoing_node_].name +
                                   " has seen confirmed epochs that this copy lacks");
  }
  return vetoing_node_ == kNoNode && (has_all_answers || is_overdue);
}

void ElectionVeto::stop_poll() {
  start_time_.reset();
  answers_.clear();
  vetoing_node_ = kNoNode;
}

void ElectionVeto::handle_reply(NodeId sender, const WatermarkReply& reply) {
  if (start_time_) answers_[sender] = {reply.watermark, context_.clock.now};
}

void ElectionVeto::send_queries() {
  for (NodeId node = 0; start_time_ && node < context_.topology.nodes.size(); ++node)
    context_.outbox.send_message(node, shard_, WatermarkQuery());
}

Duration ElectionVeto::get_timeout() const {
  return 4 * context_.options.election_timeout + 2 * context_.cluster_view.get_max_normal_round_trip();
}

}  // namespace tideline
