#include "protocol/execution/write_intents.h"

namespace tideline {

const WriteIntents::Intent* WriteIntents::find_older_intent(const Piece& piece, Time writer_deadline,
                                                            Time now) const {
  for (const PieceOperation& operation : piece.content.operations) {
    if (!operation.is_write()) continue;
    for (const Key* key : {operation.key.get(), operation.key->partition->range_key}) {
      const auto entry = intents_.find(key);
      if (entry != intents_.end() &&
          entry->second.start_timestamp < piece.lock_plan.priority.start_timestamp &&
          now < entry->second.get_wait_end(writer_deadline))
        return &entry->second;
    }
  }
  return nullptr;
}

void WriteIntents::update_intents(const Piece& piece, Time expiry) {
  const uint64_t start_timestamp = piece.lock_plan.priority.start_timestamp;
  for (const PieceOperation& operation : piece.content.operations) {
    Key& key = *operation.key;
    const auto entry = intents_.find(&key);
    const bool has_older_intent = entry != intents_.end() && entry->second.start_timestamp < start_timestamp;
    if (has_older_intent) continue;
    if (piece.lock_plan.intends_to_write) {
      const bool is_renewal = entry != intents_.end() && entry->second.start_timestamp == start_timestamp;
      const Time first_expiry = is_renewal ? entry->second.first_expiry : expiry;
      intents_[&key] = {KeyRef(key), start_timestamp, first_expiry, expiry};
      expiries_.emplace_back(expiry, &key);
    } else if (operation.is_write() ||
               (entry != intents_.end() && entry->second.start_timestamp == start_timestamp)) {
      // A younger reader's value is now stale. A check with the intent's own timestamp is that reader's
      // commit.
      remove_intent(&key);
    }
  }
}

void WriteIntents::remove_intent(const Key* key) {
  const auto entry = intents_.extract(key);
  if (!entry.empty()) overlay_.notify_waiters(*entry.mapped().key);
}

void WriteIntents::remove_expired_intents(Time now) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    const auto entry = intents_.find(expiries_.front().second);
    if (entry != intents_.end() && entry->second.expiry <= now) remove_intent(entry->first);
  }
}

}  // namespace tideline
