#include "archive/log/log_cursor.h"

#include "archive/archive_error.h"
#include "protocol/replication/applier.h"
#include "protocol/snapshot/resolved_clock.h"
#include "protocol/split/child_checkpoint.h"

namespace tideline::archive {

EpochIdentity identify_epoch(const EpochIdentity& previous, const Epoch& epoch) {
  EpochHeader header;
  if (!has_readable_header(*epoch.payload) || !Decoder(*epoch.payload).read(header))
    throw_error("epoch {} has a format that this program cannot read", epoch.index);
  if (epoch.index != previous.index + 1 || header.previous_term != previous.term)
    throw_error("epoch {} does not continue epoch {} of term {}", epoch.index, previous.index, previous.term);
  return {epoch.term, epoch.term == previous.term ? previous.term_id : header.term_id, epoch.index};
}

LogCursor::LogCursor(EpochIndex index, const std::string& metadata) {
  const std::optional<TermHistory> terms = decode_checkpoint({index, metadata}, state_);
  if (!terms || index == 0) throw_error("the checkpoint metadata of epoch {} is malformed", index);
  last_epoch_ = {terms->cuts.back().term, terms->term_ids.back(), index};
}

LogCursor LogCursor::start_new_log(TermId term_id, uint64_t clock, const Horizons& horizons) {
  std::string payload = encode(EpochHeader());
  if (horizons != Horizons())
    append_delimited(payload, RetentionRecord::kKind, RetentionRecord{.horizons = horizons});
  append_delimited(payload, ClockRecord::kKind, ClockRecord{clock});
  LogCursor cursor;
  cursor.apply_epoch({.index = 1, .term = 1, .payload = std::make_shared<const std::string>(payload)});
  cursor.last_epoch_.term_id = term_id;
  return cursor;
}

std::optional<LogCursor> LogCursor::start_child_log(ShardId child, bool inherits_horizons) const {
  const auto split = std::ranges::find(get_ownership().splits, child, &SplitRecord::child);
  if (split == get_ownership().splits.end()) return std::nullopt;
  // Only a log whose split is still pending gives the child's checkpoint.
  std::string payload = encode(EpochHeader());
  if (inherits_horizons) append_delimited(payload, RetentionRecord::kKind, state_.get_retention());
  append_delimited(payload, SplitRecord::kKind, *split);
  LogCursor parent;
  parent.apply_epoch({.index = 1, .term = 1, .payload = std::make_shared<const std::string>(payload)});
  const Checkpoint checkpoint = make_child_checkpoint(parent.state_);
  return LogCursor(checkpoint.index, checkpoint.metadata);
}

void LogCursor::apply_epoch(const Epoch& epoch, LogState::RowWriter write_row,
                            TransactionObserver* observer) {
  const EpochIdentity identity = identify_epoch(last_epoch_, epoch);
  if (!state_.apply_epoch(
          epoch, write_row, [] {}, observer))
    throw_error("epoch {} is malformed", epoch.index);
  last_epoch_ = identity;
}

void LogCursor::apply_epoch(const Epoch& epoch) {
  apply_epoch(epoch, [](const RowKey&, const Value&, const RowVersion&) {});
}

uint64_t LogCursor::compute_resolved_clock() const { return ResolvedClock(state_).compute_shard_clock(); }

std::string LogCursor::encode_metadata() const {
  const std::string log_state(state_.encode_state());
  const TermHistory terms{.cuts = {{last_epoch_.term, last_epoch_.index}}, .term_ids = {last_epoch_.term_id}};
  return encode(CheckpointMetadata{.terms = terms, .log_state = log_state});
}

}  // namespace tideline::archive
