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
    fetches_.clear();
  } else if (context_.clock.now >= next_request_time_) {
    for (const NodeId peer : replica_.list_peers()) send_request(peer);
  }
}

void TailTransfer::send_request(NodeId peer) {
  next_request_time_ = context_.clock.now + kRequestInterval;
  const EpochLog& log = replica_.log;
  const Fetch& fetch = fetches_.try_emplace(peer, Fetch{log.get_last_index() + 1}).first->second;
  context_.outbox.send_message(peer, replica_.shard, TailRequest{fetch.get_next_index(), log.get_end()});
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
  context_.log.start_tail_read(replica_.shard, request.first_index, kMaxReplyBytes);
}

void TailTransfer::on_log_read(const LogRead& read) {
  if (requester_ == kNoNode) return;
  TailReply reply{.first_index = read.first_index};
  for (const Epoch& epoch : read.epochs) reply.epochs.push_back({epoch.term, *epoch.payload});
  context_.outbox.send_message(std::exchange(requester_, kNoNode), replica_.shard, reply, Lane::kBulk);
}

void TailTransfer::handle_reply(NodeId sender, const TailReply& reply) {
  const auto entry = fetches_.find(sender);
  if (!is_candidate() || entry == fetches_.end() || reply.first_index != entry->second.get_next_index())
    return;
  Fetch& fetch = entry->second;
  TailReply tail{.first_index = fetch.first_index};
  for (const auto& [term, payload] : fetch.divergent_epochs) tail.epochs.push_back({term, payload});
  tail.epochs.insert(tail.epochs.end(), reply.epochs.begin(), reply.epochs.end());
  if (append_epochs(tail)) {
    fetches_.clear();
    return send_request(sender);
  }
  const EpochIndex durable_index = replica_.applier.get_durable_index();
  const auto [common_index, end] = compare_epochs(tail);
  if (end.index < reply.first_index || common_index < durable_index) {
    // This log may end in epochs that the peer's has replaced, and the peer's may not reach back to the
    // durable ones. So the next periodic request tries the other start.
    const EpochIndex last_index = replica_.log.get_last_index();
    fetch = {(fetch.first_index > last_index ? durable_index : last_index) + 1};
    return;
  }
  Fetch next_fetch{common_index + 1};
  for (EpochIndex index = common_index + 1; index <= end.index; ++index) {
    const TailEpoch& epoch = tail.epochs[index - tail.first_index];
    next_fetch.divergent_epochs.emplace_back(epoch.term, epoch.payload);
  }
  fetch = std::move(next_fetch);
  send_request(sender);
}

TailTransfer::Comparison TailTransfer::compare_epochs(const TailReply& reply) const {
  const EpochLog& log = replica_.log;
  if (reply.first_index == 0 || reply.first_index - 1 > log.get_last_index()) return {};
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
  return {common_index, end};
}

// Each epoch names the term of its predecessor, so the result is a prefix of some leader's log. With its
// greater end, it has every durable epoch of the log that it replaces.
bool TailTransfer::append_epochs(const TailReply& reply) {
  EpochLog& log = replica_.log;
  const auto [common_index, end] = compare_epochs(reply);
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
