#include "protocol/commit/acknowledgement_queue.h"

#include <absl/container/btree_map.h>

namespace tideline {
namespace {

// Bounds the size of a message, and the time for which a batch occupies the workers.
constexpr size_t kMaxBatchSize = 2048;

}  // namespace

void AcknowledgementQueue::add_decision(const Decision& decision, const Position& position) {
  open_batch_.position = position;
  open_batch_.entries.push_back({decision.decider, decision.attempt});
  // The decider counts large results against a limit until it has the acknowledgement.
  if (decision.verdict.results.size() > kSmallOutputBytes) return flush_queue();
  if (open_batch_.entries.size() == kMaxBatchSize) advance_batches();
}

void AcknowledgementQueue::run_timers() {
  if (next_advance_ <= context_.clock.now) advance_batches();
}

void AcknowledgementQueue::flush_queue() {
  advance_batches();
  advance_batches();
}

void AcknowledgementQueue::advance_batches() {
  // A worker iterates at the multiples of the interval in any case.
  const Duration interval = context_.options.heartbeat_interval;
  next_advance_ = context_.clock.now + interval - context_.clock.now.time_since_epoch() % interval;
  std::swap(open_batch_, closed_batch_);
  std::vector<Entry>& entries = open_batch_.entries;
  if (entries.empty()) return;
  absl::btree_map<ShardId, Acknowledgement> messages;
  for (const auto& [decider, attempt] : entries) messages[decider].attempts.push_back(attempt);
  for (auto& [decider, message] : messages) {
    message.position = open_batch_.position;
    context_.router.send_to_leader(decider, message);
  }
  entries.clear();
}

}  // namespace tideline
