#include "protocol/snapshot/clock_poller.h"

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

constexpr Duration kMinRoundInterval = std::chrono::milliseconds(50);
// Longer than a failover.
constexpr Duration kRoundTimeout = std::chrono::seconds(5);
// After a slow round, the stores may no longer retain the clocks that the leaders answered.
constexpr uint64_t kMaxClockAgeUs = 500'000;

}  // namespace

bool ClockPoller::handle_reply(const ClockReply& reply) {
  const auto entry = rounds_.find(reply.round);
  if (entry == rounds_.end()) return true;
  Round& round = entry->second;
  for (const LeaderClock& answer : reply.leaders) {
    const ShardId shard = answer.position.shard;
    const size_t shard_count = std::max(shard, answer.last_child) + size_t{1};
    if (shard_count > kMaxShardCount) return false;
    if (shard_count > round.answers.size() && !is_planted(PlantedBug::fresh_without_children))
      round.answers.resize(shard_count);
    if (shard >= round.durable_count && shard < round.answers.size() &&
        answer.position.term > round.answers[shard].position.term)
      round.answers[shard] = answer;
  }
  return true;
}

uint64_t ClockPoller::try_finish_round(Round& round) const {
  const size_t required_count = is_planted(PlantedBug::fresh_from_one_shard) ? 1 : round.answers.size();
  for (; round.durable_count < required_count; ++round.durable_count) {
    const Position& position = round.answers[round.durable_count].position;
    const bool is_durable = context_.tracker.classify_position(position) == Durability::kDurable;
    if (position.term == 0 || !(is_durable || is_planted(PlantedBug::fresh_without_epoch))) return 0;
  }
  uint64_t clock = std::max(context_.cluster_view.get_highest_clock(), kMaxClockAgeUs + 1) - kMaxClockAgeUs;
  for (size_t shard = 0; shard < required_count; ++shard) clock = std::max(clock, round.answers[shard].clock);
  return clock;
}

Time ClockPoller::advance_rounds(Callback finish_request) {
  const Time now = context_.clock.now;
  if (!new_requests_.empty() && next_start_ <= now) {
    next_start_ = now + kMinRoundInterval;
    rounds_[next_round_++] = {.requests = std::exchange(new_requests_, {}),
                              .answers = std::vector<LeaderClock>(context_.topology.shards.size()),
                              .next_broadcast = now,
                              .deadline = now + kRoundTimeout};
  }
  for (auto entry = rounds_.begin(); entry != rounds_.end();) {
    Round& round = entry->second;
    const uint64_t clock = try_finish_round(round);
    if (clock != 0 || round.deadline <= now) {
      for (const uint64_t request : round.requests) finish_request(request, clock);
      entry = rounds_.erase(entry);
      continue;
    }
    if (round.next_broadcast <= now) {
      context_.outbox.broadcast_message(ClockRequest{worker_index_, entry->first});
      round.next_broadcast =
          now + 2 * context_.options.heartbeat_interval + context_.cluster_view.get_max_normal_round_trip();
    }
    ++entry;
  }
  // Heartbeats wake the worker often enough for the other timers.
  return new_requests_.empty() ? Time::max() : next_start_;
}

}  // namespace tideline
