#include "protocol/replication/follower_link.h"

#include "model/limits.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

constexpr size_t kLogReadBytes = size_t{1} << 20;
// The window of a catch-up grows while its epochs wait less than kTargetQueueDelay for the link.
constexpr size_t kInitialCatchUpWindowBytes = size_t{1} << 20;
constexpr size_t kMinCatchUpWindowBytes = size_t{128} << 10;
constexpr Duration kTargetQueueDelay = milliseconds(150);
// With a higher target, the follower's own shards finish first. Their return home also unloads the link.
constexpr Duration kHomeTargetQueueDelay = milliseconds(400);
// The epochs of a flush leave in one burst, so it waits for a short queue, but tolerates more at each status.
constexpr Duration kToleratedQueueDelayStep = milliseconds(25);
constexpr Duration kMaxToleratedQueueDelay = milliseconds(1000);
constexpr Duration kFlushSlack = milliseconds(15);
// The entries of a whole window of small epochs would take megabytes for each shard of a hung follower.
constexpr size_t kMaxSilentEpochCount = 4096;
constexpr Duration kCapacityPollInterval = milliseconds(2);

}  // namespace

FollowerLink::FollowerLink(ReplicaState& replica, NodeId node)
    : replica_(replica),
      context_(replica.context),
      node_(node),
      term_(replica.election.get_term()),
      next_index_(replica.log.get_last_index() + 1),
      last_contact_(context_.clock.now),
      last_progress_(context_.clock.now),
      last_unhealthy_(context_.clock.now) {
  status_.accepts_leadership = true;
}

void FollowerLink::start_after(const LogEnd& log_end) {
  if (log_end.index > 0 && replica_.log.get_term(log_end.index) == log_end.term)
    next_index_ = log_end.index + 1;
}

void FollowerLink::handle_follower_status(const FollowerStatus& status) {
  const bool is_request_changed = status.requests_snapshot != status_.requests_snapshot;
  status_ = status;
  // A follower that does not hear its leader still sends statuses.
  if (context_.cluster_view.is_connected(node_)) last_contact_ = context_.clock.now;
  match_index_ = std::min(status.match_index, replica_.log.get_last_index());
  if (status.snapshot.min_index > 0) snapshot_index_ = status.snapshot.min_index;
  if (snapshot_index_ <= match_index_) snapshot_index_ = 0;
  const size_t previous_in_flight_bytes = in_flight_bytes_;
  for (; !in_flight_.empty() && in_flight_.front().index <= match_index_; in_flight_.pop_front()) {
    in_flight_bytes_ -= in_flight_.front().byte_count;
    last_progress_ = context_.clock.now;
  }
  if (status.rejected_stream == stream_) {
    const EpochIndex common_index =
        std::min(status.conflict_index, replica_.log.find_last_index(status.conflict_term));
    restart_stream(std::max(common_index, match_index_) + 1);
  } else if (match_index_ >= next_index_ || is_request_changed) {
    restart_stream(match_index_ + 1);
  } else if (mode_ == Mode::kCatchingUp) {
    advance_catch_up(previous_in_flight_bytes - in_flight_bytes_);
  }
  needs_snapshot_ |= status.requests_snapshot;
}

void FollowerLink::restart_stream(EpochIndex next_index) {
  ++stream_;
  next_index_ = next_index;
  in_flight_.clear();
  in_flight_bytes_ = 0;
  is_reading_log_ = false;
  needs_snapshot_ = false;
  mode_ = Mode::kLive;
}

void FollowerLink::start_catch_up() {
  mode_ = Mode::kCatchingUp;
  catch_up_window_bytes_ = kInitialCatchUpWindowBytes;
  tolerated_queue_delay_ = Duration(0);
  has_queue_delay_ = false;
}

void FollowerLink::advance_catch_up(size_t acknowledged_bytes) {
  const Time latest_acknowledged_time = context_.clock.now - context_.cluster_view.get_round_trip(node_);
  const Duration queue_delay =
      in_flight_.empty() ? Duration(0)
                         : std::max(latest_acknowledged_time - in_flight_.front().send_time, Duration(0));
  const bool is_home = context_.topology.shards[replica_.shard].replicas[0] == node_;
  const size_t window_bytes = get_window_bytes();
  catch_up_window_bytes_ =
      queue_delay < (is_home ? kHomeTargetQueueDelay : kTargetQueueDelay)
          ? window_bytes + acknowledged_bytes
          : std::max(window_bytes - std::min(window_bytes, acknowledged_bytes) / 2, kMinCatchUpWindowBytes);
  has_queue_delay_ |= acknowledged_bytes > 0 || in_flight_.empty();
  if (next_index_ <= replica_.log.get_last_index() || !has_queue_delay_) return;
  tolerated_queue_delay_ =
      std::min(tolerated_queue_delay_ + kToleratedQueueDelayStep, kMaxToleratedQueueDelay);
  if (queue_delay > tolerated_queue_delay_) return;
  mode_ = in_flight_.empty() ? Mode::kLive : Mode::kFlushing;
  flush_end_time_ = context_.clock.now + queue_delay + kFlushSlack;
}

size_t FollowerLink::get_window_bytes() const {
  const size_t max_bytes = context_.options.max_in_flight_bytes;
  return mode_ == Mode::kCatchingUp ? std::min(catch_up_window_bytes_, max_bytes) : max_bytes;
}

bool FollowerLink::is_window_open() const {
  if (in_flight_.size() >= kMaxSilentEpochCount && !has_recent_contact()) return false;
  return in_flight_bytes_ < get_window_bytes() && !status_.is_congested && !needs_snapshot_;
}

bool FollowerLink::check_queue_capacity(size_t byte_count) {
  if (in_flight_bytes_ + byte_count <= context_.options.memory_limits.guaranteed_replica_bytes ||
      context_.outbox.has_capacity(node_, get_lane())) {
    return true;
  }
  context_.clock.request_wakeup(context_.clock.now + kCapacityPollInterval);
  return false;
}

void FollowerLink::send_append(const Epoch* epoch) {
  Append append{term_, stream_, next_index_ - 1, replica_.log.get_term(next_index_ - 1)};
  if (epoch != nullptr) {
    append.epoch_term = epoch->term;
    append.payload = *epoch->payload;
    append.is_missed = epoch->index <= replica_.applier.get_applied_index();
    in_flight_.push_back({next_index_++, append.payload.size(), context_.clock.now});
    in_flight_bytes_ += append.payload.size();
    return context_.outbox.send_epoch(node_, replica_.shard, append, epoch->payload, get_lane());
  }
  context_.outbox.send_message(node_, replica_.shard, append, get_lane());
}

void FollowerLink::send_epochs() {
  if (mode_ == Mode::kFlushing) {
    if (!context_.clock.is_due(flush_end_time_)) return;
    mode_ = Mode::kLive;
  } else if (mode_ == Mode::kLive &&
             next_index_ <= std::max(context_.tracker.get_watermark(replica_.shard, term_),
                                     replica_.applier.get_applied_index())) {
    // A new term has no watermark yet, but the epochs that this replica has applied are durable.
    start_catch_up();
  }
  while (next_index_ <= replica_.log.get_last_index() && is_window_open() && !is_reading_log_) {
    const Epoch* epoch = replica_.log.find_epoch(next_index_);
    // A small budget does not hold the log's copy of such an epoch and those for both followers at once.
    // If the disk is stalled, the handover needs the epoch on a follower.
    if (epoch != nullptr && epoch->payload->size() > context_.options.memory_limits.unsynced_epoch_bytes &&
        next_index_ > replica_.log.get_synced_index() && !replica_.is_log_stalled())
      return;
    // The size of an epoch on disk is not known, and may be that of the largest transaction.
    if (!check_queue_capacity(epoch != nullptr ? epoch->payload->size() : kMaxTransactionBytes)) return;
    if (epoch != nullptr) {
      send_append(epoch);
    } else {
      is_reading_log_ = true;
      ++context_.counters.log_reads;
      context_.log.start_read(replica_.shard, next_index_, std::min(kLogReadBytes, get_window_bytes()));
    }
  }
}

void FollowerLink::on_log_read(const LogRead& read) {
  if (!is_reading_log_ || read.first_index != next_index_) return;
  is_reading_log_ = false;
  // The reads of several shards may have started while there was capacity for one.
  if (!read.epochs.empty() && !check_queue_capacity(read.epochs.back().payload->size())) return;
  for (const Epoch& epoch : read.epochs) {
    // The disk may hold epochs that a snapshot has since replaced.
    if (epoch.term != replica_.log.get_term(epoch.index)) break;
    send_append(&epoch);
  }
  needs_snapshot_ = next_index_ == read.first_index;
}

void FollowerLink::on_heartbeat(const std::vector<NodeId>& snapshot_sources) {
  if (!can_lead()) last_unhealthy_ = context_.clock.now;
  if (needs_snapshot_) {
    const EpochIndex applied_index = replica_.applier.get_applied_index();
    const EpochIdentity min_epoch = replica_.log.get_epoch_identity(
        snapshot_index_ > 0 ? std::min(snapshot_index_, applied_index) : applied_index);
    context_.outbox.send_message(node_, replica_.shard,
                                 SnapshotOffer{term_, next_index_, min_epoch, snapshot_sources});
  } else if (match_index_ + 1 < next_index_) {
    // If the last epochs were lost, no later one reveals the gap.
    send_append(nullptr);
  }
}

bool FollowerLink::has_caught_up() const {
  return mode_ == Mode::kLive && is_window_open() && next_index_ > replica_.log.get_last_index() &&
         replica_.log.get_term(match_index_) == term_ && has_recent_contact();
}

}  // namespace tideline
