#pragma once

#include <span>

#include "archive/format/archive.h"
#include "archive/log/log_cursor.h"

namespace tideline::archive {

// Reads one shard's epochs from the log objects of an archive, which may overlap.
class ArchiveSource final : public EpochSource {
 public:
  using LogReader = std::function<LogObject(const LogName&)>;

  // `logs` is from Archive::list_logs, and must outlive the source.
  ArchiveSource(LogReader read_log, std::span<const LogName> logs)
      : read_log_(std::move(read_log)), logs_(logs) {}
  ArchiveSource(const Archive& archive, std::span<const LogName> logs)
      : ArchiveSource([&archive](const LogName& name) { return archive.read_log(name); }, logs) {}

  std::vector<Epoch> read_epochs(const EpochIdentity& after) override;

 private:
  const LogReader read_log_;
  const std::span<const LogName> logs_;
};

}  // namespace tideline::archive
