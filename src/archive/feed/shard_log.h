// Reads one shard's log from any instant to its live end: from the archive as far as that goes, and then from
// the replicas.
#pragma once

#include "archive/feed/archive_reader.h"
#include "archive/log/replica_source.h"

namespace tideline::archive {

// Where an archiver finds epochs.
struct LogSources {
  ReplicaClient& client;
  SharedArchive& archive;
  // Its replicas are preferred.
  SiteId site = 0;
};

// Methods throw LogGapError if the epochs that they need are gone for good.
class ShardLog final : public EpochSource {
 public:
  // `archive` reads sources.archive.
  ShardLog(const LogSources& sources, ArchiveReader& archive, ShardId shard);

  LogCursor read_current_state() { return replicas_.read_current_state(); }
  // Returns a state that all rows above `clock` follow: its logged clock is at most that, or it is the first.
  LogCursor find_state(uint64_t clock);
  // Returns the lowest clock for which find_state succeeds.
  uint64_t find_oldest_clock();
  std::vector<Epoch> read_epochs(const EpochIdentity& after) override;
  // True if the replicas had no epoch after `index` at the last read.
  bool is_at_end(EpochIndex index) const { return !reads_archive_ && index >= replicas_.get_applied_index(); }

 private:
  // Returns none if the archive ends at `after`.
  std::vector<Epoch> read_archived_epochs(const EpochIdentity& after);
  LogCursor find_archived_state(uint64_t clock, const LogCursor& current_state);
  LogCursor read_oldest_state() const;
  LogCursor read_start(const LogName& name) const;

  ArchiveReader& archive_;
  const ShardId shard_;
  ReplicaSource replicas_;
  // A page of the archive's list of this shard's logs, as of some time.
  std::vector<LogName> logs_;
  bool reads_archive_ = false;
};

}  // namespace tideline::archive
