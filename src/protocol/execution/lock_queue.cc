#include "protocol/execution/lock_queue.h"

#include "protocol/execution/key_observer.h"

namespace tideline {
namespace {

// Keeps the search linear for a batch of followers that are all in one queue.
constexpr size_t kMaxSkippedRequestCount = 32;

// The items and the prefixes of stamped puts that a piece writes in one partition.
class WrittenKeys {
 public:
  explicit WrittenKeys(std::span<const Key*> keys) {
    std::ranges::sort(
        keys, {}, [](const Key* key) { return std::pair(key->get_item(), key->space != KeySpace::kPrefix); });
    for (const Key* key : keys) {
      const bool is_covered = !keys_.empty() && keys_.back()->space == KeySpace::kPrefix &&
                              key->get_item().starts_with(keys_.back()->get_item());
      if (!is_covered) keys_.push_back(key);
    }
  }

  // No key starts with an earlier prefix, so only the neighbors of the range's begin can decide this.
  bool can_affect(const ItemRange& range) const {
    const auto next = std::ranges::lower_bound(keys_, range.begin, {}, &Key::get_item);
    return (next != keys_.end() && can_affect_range(**next, range)) ||
           (next != keys_.begin() && can_affect_range(**std::prev(next), range));
  }

 private:
  std::vector<const Key*> keys_;
};

}  // namespace

void QueueEntry::add_request(Key& key, LockMode mode, const ItemRange& range) {
  Request& added = requests_.emplace_front(Request{KeyRef(key), mode});
  // A read that has no locks and takes none delays nobody once it runs. It precedes even the older pieces
  // that are still on their way, each of which would prolong its wait.
  const LockPlan& plan = piece_.lock_plan;
  const bool is_lock_free_read =
      !plan.takes_locks && !plan.holds_locks_elsewhere && !piece_.content.has_writes();
  added.request.start_timestamp = is_lock_free_read ? 0 : plan.priority.start_timestamp;
  added.request.entry = this;
  added.request.range = range;
  key.find_or_create_locks().add_request(added.request, mode);
}

void QueueEntry::join_queues() {
  if (std::exchange(is_queued_, true)) return;
  for (const PieceOperation& operation : piece_.content.operations) {
    add_request(*operation.key, operation.mode, operation.is_range() ? operation.get_range() : ItemRange());
    if (operation.prefix_key.get() != nullptr) add_request(*operation.prefix_key, LockMode::kRead, {});
  }
}

void QueueEntry::request_exclusion(Key& key) {
  const bool is_requested = std::ranges::any_of(requests_, [&](const Request& request) {
    return request.key.get() == &key && request.mode == LockMode::kWrite;
  });
  // On a range key, the empty range keeps other writers from waiting behind this request. Scans do wait.
  if (!is_requested) add_request(key, LockMode::kWrite, {});
}

void QueueEntry::leave_queues(WaiterList& ready) {
  requests_.clear();
  is_queued_ = false;
  ready.splice(ready.end(), followers_);
}

void QueueEntry::estimate_start(Time time) {
  expected_start_ = time;
  for (const Request& request : requests_)
    expected_start_ = std::max(expected_start_, request.key->locks->get_last_expected_release(request.mode));
}

QueueEntry* find_older_request(const Piece& piece, Time now, std::optional<Time> follow_start) {
  const Time release_time = now + piece.lock_plan.lock_duration;
  uint64_t oldest_timestamp = piece.lock_plan.priority.start_timestamp;
  QueueEntry* oldest_entry = nullptr;
  const auto search_queue = [&](const Key* key, LockMode mode, const auto& overlaps) {
    if (key == nullptr || key->locks == nullptr) return;
    for (const LockMode requested_mode : kLockModes) {
      if (!are_conflicting(mode, requested_mode)) continue;
      const KeyLocks::RequestQueue& requests = key->locks->get_requests(requested_mode);
      size_t skipped_count = 0;
      // The requests with the timestamp 0 hold no locks.
      for (auto next = follow_start.has_value() ? requests.upper_bound(LockRequest()) : requests.begin();
           next != requests.end() && next->start_timestamp < oldest_timestamp; ++next) {
        const LockRequest& request = *next;
        if (follow_start.has_value() && (!request.entry->get_lock_plan().holds_locks_elsewhere ||
                                         request.entry->get_holder_wait_start() > *follow_start)) {
          if (++skipped_count == kMaxSkippedRequestCount) break;
          continue;
        }
        if (!overlaps(request)) continue;
        // Later requests wait for the same holders, so the oldest one stands for all.
        if (release_time <= request.entry->get_expected_start()) break;
        oldest_timestamp = request.start_timestamp;
        oldest_entry = request.entry;
      }
    }
  };
  const auto always = [](const LockRequest&) { return true; };
  for (const RequestRow& row : piece.content.request_rows) {
    if (!find_stored_kind(row.role, piece.content.request_id).has_value())
      search_queue(row.key.get(), LockMode::kRead, always);
  }
  // The writes of each partition that has scans, in order of first use.
  std::vector<std::vector<const Key*>> writes;
  absl::flat_hash_map<const Partition*, size_t> write_indexes;
  for (const PieceOperation& operation : piece.content.operations) {
    const Key& key = *operation.key;
    search_queue(&key, operation.mode, always);
    search_queue(operation.prefix_key.get(), LockMode::kRead, always);
    if (operation.mode == LockMode::kRead || key.partition->range_key == nullptr) continue;
    const auto [entry, is_new] = write_indexes.try_emplace(key.partition, writes.size());
    (is_new ? writes.emplace_back() : writes[entry->second]).push_back(&key);
  }
  for (std::vector<const Key*>& keys : writes) {
    const WrittenKeys written_keys(keys);
    search_queue(keys.front()->partition->range_key, LockMode::kWrite,
                 [&](const LockRequest& request) { return written_keys.can_affect(request.range); });
  }
  return oldest_entry;
}

}  // namespace tideline
