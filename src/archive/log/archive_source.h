#pragma once

#include <span>

#include "archive/format/archive.h"
#include "archive/log/log_cursor.h"

namespace tideline::archive {

// Reads one shard's epochs from the log objects of an archive, which may overlap.
class ArchiveSource final : public EpochSource {
 public:
  // `logs` is from Archive::list_logs, and must outlive the source.
  ArchiveSource(const Archive& archive, std::span<const LogName> logs) : archive_(archive), logs_(logs) {}

  std::vector<Epoch> read_epochs(const EpochIdentity& after) override;

 private:
  const Archive& archive_;
  const std::span<const LogName> logs_;
};

}  // namespace tideline::archive
