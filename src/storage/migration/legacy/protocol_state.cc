#include "storage/migration/legacy/protocol_state.h"

namespace tideline::legacy {

std::optional<CheckpointMetadata> decode_checkpoint_metadata(std::string_view bytes) {
  CheckpointMetadata metadata;
  uint32_t version = 0;
  std::string_view log_state;
  Decoder decoder(bytes);
  if (!decoder.read(version, metadata.term_ends, log_state) || !is_released_record_format(version))
    return std::nullopt;
  metadata.term_ids.resize(metadata.term_ends.size());
  if ((version >= 4 && !decoder.read(metadata.term_ids)) || !decoder.is_empty() ||
      metadata.term_ends.empty() || metadata.term_ids.size() != metadata.term_ends.size())
    return std::nullopt;

  decoder = Decoder(log_state);
  if (!decoder.read(metadata.next_record_id, metadata.clock) ||
      (version >= 3 && !decoder.read(metadata.unpacking_state)))
    return std::nullopt;
  while (!decoder.is_empty()) {
    OpenRecord& entry = metadata.open_records.emplace_back();
    if (!decoder.read(entry.id, entry.record, entry.prepare) ||
        (version >= 3 && !decoder.read(entry.preceding_clock)))
      return std::nullopt;
  }
  return metadata;
}

NodeRecordHeader decode_node_record_header(std::string_view record) {
  NodeRecordHeader header;
  return Decoder(record).read(header) ? header : NodeRecordHeader();
}

}  // namespace tideline::legacy
