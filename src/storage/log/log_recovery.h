#pragma once

#include <map>
#include <set>

#include "storage/log/local_witness.h"
#include "storage/log/log_index.h"
#include "storage/log/segment_writer.h"

namespace tideline {

// Damage that was found before the log's recovery.
struct KnownDamage {
  // The shards whose stores will be discarded, so that their epochs continue nothing.
  std::set<ShardId> shards;
  // A segment in which a read found corruption. In the last frame, it would look like a torn write.
  std::optional<uint64_t> segment_number;
  // Both copies of the node record are lost, so the directory may have lost more.
  bool is_record_lost = false;
};

// Creates `directory` with the first segment of an empty log, in which `damaged_shards` have to recover.
void create_log(FileSystem& file_system, const Path& directory, const FileOwner& owner,
                const std::vector<ShardId>& damaged_shards);

// Returns the start id of the last segment of `directory`, which is then durable. Returns 0 if that segment
// is damaged or of another directory. Refuses a segment of another node.
uint64_t read_last_start_id(FileSystem& file_system, const Path& directory, const FileOwner& owner);

// Replays the segments of `directory` into `index`, whose shards have their checkpoint indexes set, and
// starts a new segment in `writer`. Drops a torn last frame. After any other damage it keeps what is still
// consistent. A replica that loses epochs keeps their end as VoteState::min_log_end, and one that may have
// lost unknown epochs or votes gets DataLoss::kLogLost. The last incarnation continues only if `witness`
// matches the log. Everything that it returns is synced. Refuses a segment of another node, and throws
// corruption if a frame has a valid checksum but invalid content.
std::map<ShardId, RecoveredLog> recover_log(FileSystem& file_system, const Path& directory, LogIndex& index,
                                            SegmentWriter& writer, LocalWitness& witness,
                                            const KnownDamage& known_damage = {});

}  // namespace tideline
