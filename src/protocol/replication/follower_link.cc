#include "protocol/replication/follower_link.h"

namespace tideline {
namespace {

constexpr size_t kLogReadBytes = size_t{1} << 20;

}  // namespace

FollowerLink::FollowerLink(Replica& replica, NodeId node)
    : replica_(replica),
      context_(replica.context),
      node_(node),
      term_(replica.election.get_term()),
      next_index_(replica.log.get_last_index() + 1),
      last_contact_(context_.now),
      last_unhealthy_(context_.now) {
  status_.accepts_leadership = true;
}

void FollowerLink::handle_input(const FollowerStatus& status, EpochBuilder& builder) {
  status_ = status;
  last_contact_ = context_.now;
  match_index_ = std::min(status.match_index, replica_.log.get_last_index());
  for (; !in_flight_.empty() && in_flight_.front().index <= match_index_; in_flight_.pop_front()) {
    in_flight_bytes_ -= in_flight_.front().byte_count;
  }
  if (status.rejected_stream == stream_) {
    const EpochIndex common_index =
        std::min(status.conflict_index, replica_.log.find_last_index(status.conflict_term));
    restart_stream(std::max(common_index, match_index_) + 1);
  } else if (match_index_ >= next_index_) {
    restart_stream(match_index_ + 1);
  }
  if (status.recovery_nonce == 0) return;
  if (status.recovery_nonce != recovery_point_.recovery_nonce) {
    recovery_point_ = {term_, status.recovery_nonce, builder.take_position().index};
  }
  context_.outbox.send_message(node_, replica_.shard, recovery_point_);
}

void FollowerLink::restart_stream(EpochIndex next_index) {
  ++stream_;
  next_index_ = next_index;
  in_flight_.clear();
  in_flight_bytes_ = 0;
  is_reading_log_ = false;
  needs_snapshot_ = false;
}

bool FollowerLink::is_window_open() const {
  return in_flight_bytes_ < context_.options.max_in_flight_bytes && !status_.is_congested && !needs_snapshot_;
}

void FollowerLink::send_append(const Epoch* epoch) {
  Append append{term_, stream_, next_index_ - 1, replica_.log.get_term(next_index_ - 1)};
  if (epoch != nullptr) {
    append.epoch_term = epoch->term;
    append.payload = *epoch->payload;
    in_flight_.push_back({next_index_++, append.payload.size()});
    in_flight_bytes_ += append.payload.size();
  }
  context_.outbox.send_message(node_, replica_.shard, append, Lane::kReplication);
}

void FollowerLink::send_epochs() {
  while (next_index_ <= replica_.log.get_last_index() && is_window_open() && !is_reading_log_) {
    if (const Epoch* epoch = replica_.log.find_epoch(next_index_)) {
      send_append(epoch);
    } else {
      is_reading_log_ = true;
      ++context_.counters.log_reads;
      context_.log.start_read(replica_.shard, next_index_,
                              std::min(kLogReadBytes, context_.options.max_in_flight_bytes));
    }
  }
}

void FollowerLink::handle_input(const LogRead& read) {
  if (!is_reading_log_ || read.first_index != next_index_) return;
  is_reading_log_ = false;
  for (const Epoch& epoch : read.epochs) {
    // The disk may hold epochs that a snapshot has since replaced.
    if (epoch.term != replica_.log.get_term(epoch.index)) break;
    send_append(&epoch);
  }
  needs_snapshot_ = next_index_ == read.first_index;
}

void FollowerLink::on_heartbeat() {
  if (!can_lead()) last_unhealthy_ = context_.now;
  if (needs_snapshot_) {
    context_.outbox.send_message(node_, replica_.shard, SnapshotOffer{term_, next_index_});
  } else if (match_index_ + 1 < next_index_) {
    // If the last epochs were lost, no later one reveals the gap.
    send_append(nullptr);
  }
}

void FollowerLink::handle_input(const SnapshotRequest& request) {
  if (!needs_snapshot_) return;
  chunk_sequence_ = request.sequence;
  replica_.store.serve_snapshot_request(node_, next_index_, request.request);
}

void FollowerLink::handle_input(const SnapshotChunkRead& event) {
  context_.outbox.send_message(node_, replica_.shard, SnapshotChunk{chunk_sequence_, event.chunk},
                               Lane::kBulk);
}

bool FollowerLink::can_lead() const {
  return status_.accepts_leadership && is_window_open() && next_index_ > replica_.log.get_last_index() &&
         replica_.log.get_term(match_index_) == term_ &&
         context_.now - last_contact_ < context_.options.election_timeout;
}

}  // namespace tideline
