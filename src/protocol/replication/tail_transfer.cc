#include "protocol/replication/tail_transfer.h"

namespace tideline {
namespace {

constexpr size_t kMaxReplyBytes = size_t{1} << 20;
// An ordinary election ends before its first request.
constexpr Duration kRequestInterval = std::chrono::seconds(2);

}  // namespace

void TailTransfer::on_heartbeat() {
  if (!is_candidate() || next_request_time_ == Time::min()) {
    next_request_time_ = context_.clock.now + kRequestInterval;
  } else if (context_.clock.now >= next_request_time_) {
    for (const NodeId peer : replica_.list_peers()) send_request(peer);
  }
}

void TailTransfer::send_request(NodeId peer) {
  next_request_time_ = context_.clock.now + kRequestInterval;
  const EpochLog& log = replica_.log;
  const EpochIndex common_index = has_mismatch_ ? replica_.applier.get_durable_index() : log.get_last_index();
  context_.outbox.send_message(peer, replica_.shard, TailRequest{common_index + 1, log.get_end()});
}

void TailTransfer::handle_request(NodeId sender, const TailRequest& request) {
  // The log of a new incarnation may be of another history, unless the faulty disk is known to be the third.
  const bool is_log_trusted =
      replica_.incarnation.is_admitted() || replica_.history.is_faulty_disk_elsewhere(sender);
  if (requester_ != kNoNode || !replica_.incarnation.has_lost_epochs() || !is_log_trusted ||
      request.log_end >= replica_.log.get_vote_state().min_log_end ||
      !context_.outbox.has_capacity(sender, Lane::kBulk)) {
    return;
  }
  requester_ = sender;
  context_.log.start_read(replica_.shard, request.first_index, kMaxReplyBytes);
}

void TailTransfer::on_log_read(const LogRead& read) {
  if (requester_ == kNoNode) return;
  TailReply reply{.first_index = read.first_index};
  for (const Epoch& epoch : read.epochs) reply.epochs.push_back({epoch.term, *epoch.payload});
  context_.outbox.send_message(std::exchange(requester_, kNoNode), replica_.shard, reply, Lane::kBulk);
}

void TailTransfer::handle_reply(NodeId sender, const TailReply& reply) {
  if (!is_candidate()) return;
  const bool has_progress = append_epochs(reply);
  has_mismatch_ = !has_progress && !has_mismatch_;
  if (has_progress) send_request(sender);
}

// Each epoch names the term of its predecessor, so the result is a prefix of some leader's log. With its
// greater end, it has every durable epoch of the log that it replaces.
bool TailTransfer::append_epochs(const TailReply& reply) {
  EpochLog& log = replica_.log;
  if (reply.first_index == 0 || reply.first_index - 1 > log.get_last_index()) return false;
  LogEnd end{log.get_term(reply.first_index - 1), reply.first_index - 1};
  EpochIndex common_index = end.index;
  for (const TailEpoch& epoch : reply.epochs) {
    EpochHeader header;
    if (!has_readable_header(epoch.payload) || !Decoder(epoch.payload).read(header) ||
        header.previous_term != end.term || epoch.term < std::max<Term>(end.term, 1)) {
      break;
    }
    end = {epoch.term, end.index + 1};
    if (common_index + 1 == end.index && log.get_term(end.index) == epoch.term) ++common_index;
  }
  if (end <= log.get_end() || common_index < replica_.applier.get_durable_index()) return false;
  replica_.election.observe_term(end.term);
  follower_.limit_match_index(common_index);
  for (EpochIndex index = common_index + 1; index <= end.index; ++index) {
    const TailEpoch& epoch = reply.epochs[index - reply.first_index];
    log.append_epoch({index, epoch.term, std::make_shared<const std::string>(epoch.payload)});
  }
  replica_.applier.read_durable_index();
  return true;
}

}  // namespace tideline
