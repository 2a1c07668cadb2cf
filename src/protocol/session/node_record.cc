#include "protocol/session/node_record.h"

#include <algorithm>

namespace tideline {
namespace {

// Every Hello carries them.
constexpr size_t kMaxPastStartCount = 16;

struct VersionOneWitnessRecord {
  StartIdentity identity;
  DiskProgress progress;
  bool is_complete = false;

  TIDELINE_FIELDS(identity, progress, is_complete)
};

}  // namespace

void StartHistory::add_start(const StartIdentity& identity, LogSequence sequence) {
  if (!starts.empty()) starts.back().end_sequence = sequence;
  if (starts.size() == kMaxPastStartCount) starts.erase(starts.begin());
  starts.push_back({identity});
}

bool StartHistory::lacks_progress(const WitnessRecord& record) const {
  if (starts.empty() || record.progress.start_count < starts.front().identity.start_count) return false;
  return std::ranges::none_of(starts, [&](const PastStart& start) {
    const bool is_same_start = start.identity.nonce == 0 || record.progress_nonce == 0
                                   ? start.identity.start_count == record.progress.start_count
                                   : start.identity.nonce == record.progress_nonce;
    return is_same_start && record.progress.synced_sequence <= start.end_sequence;
  });
}

std::optional<NodeRecord> decode_node_record(std::string_view bytes) {
  if (NodeRecord record; decode(bytes, record) && record.format_version == kNodeRecordVersion) return record;
  NodeRecord record;
  uint32_t version = 0;
  std::vector<VersionOneWitnessRecord> witnessed;
  if (!decode(bytes, version, record.start_count, record.recovery_start, witnessed) || version != 1)
    return std::nullopt;
  for (const VersionOneWitnessRecord& entry : witnessed)
    record.witnessed.push_back({entry.identity, entry.progress});
  record.history.starts = {{{record.start_count}}};
  return record;
}

}  // namespace tideline
