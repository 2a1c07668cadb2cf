#include "protocol/replication/applier.h"
#include "protocol/session/node_record.h"
#include "storage/migration/conversions.h"

namespace tideline {

RetentionRecord make_initial_retention() { return {.horizons = {.history_scope = {.plain_prefixes = {""}}}}; }

EpochHeader convert_epoch_header(const legacy::EpochHeader& header, const Topology& /*topology*/,
                                 ShardId /*shard*/) {
  return {.previous_term = header.previous_term,
          .durable_index = header.durable_index,
          .term_id = header.term_id};
}

std::optional<std::string> convert_checkpoint(const legacy::CheckpointMetadata& metadata,
                                              const Topology& /*topology*/, ShardId /*shard*/) {
  // The fields of LogState::encode_state.
  std::string log_state = encode(metadata.next_record_id, metadata.clock, EpochDecoder().encode_state(),
                                 LogState::kSectionMarker, make_initial_retention());
  for (const legacy::OpenRecord& entry : metadata.open_records) {
    const std::optional<std::string> record = convert_record(entry.record);
    const std::optional<std::string> prepare =
        entry.prepare.empty() ? std::string() : convert_record(entry.prepare);
    if (!record || !prepare) return std::nullopt;
    append_encoded(log_state, entry.id, *record, *prepare, entry.preceding_clock);
  }
  CheckpointMetadata converted{.terms = {.term_ids = metadata.term_ids}, .log_state = log_state};
  for (const auto& [term, index] : metadata.term_ends) converted.terms.cuts.push_back({term, index});
  return encode(converted);
}

VoteState convert_vote_state(const legacy::VoteState& vote_state,
                             const std::optional<legacy::NodeRecordHeader>& node_record) {
  DataLoss data_loss = DataLoss::kNone;
  if (vote_state.verified_continuity_id == legacy::VoteState::kRolledBack) data_loss = DataLoss::kRolledBack;
  if (!node_record || vote_state.recovered_start == legacy::VoteState::kDamaged ||
      vote_state.recovered_start < node_record->recovery_start)
    data_loss = DataLoss::kLogLost;
  // The vote names kInitialIncarnation, so it matches no candidate.
  return {.term = vote_state.term,
          .voted_for = vote_state.voted_for,
          .min_log_end = {vote_state.min_log_end.term, vote_state.min_log_end.index},
          .data_loss = data_loss};
}

std::optional<std::string> convert_node_record(std::string_view record, const Topology& /*topology*/) {
  const legacy::NodeRecordHeader header = legacy::decode_node_record_header(record);
  if (header.format_version == 0) return std::nullopt;
  return encode(NodeRecord{.start_count = header.start_count});
}

}  // namespace tideline
