#include "archive/log/archive_source.h"

#include <algorithm>

#include "archive/archive_error.h"

namespace tideline::archive {

std::vector<Epoch> ArchiveSource::read_epochs(const EpochIdentity& after) {
  const auto later_logs = std::ranges::upper_bound(logs_, after.index, {}, &LogName::last_index);
  if (later_logs == logs_.end()) return {};
  const auto has_next_epoch = [&](const LogName& log) { return log.first_index <= after.index + 1; };
  auto name = std::find_if(later_logs, logs_.end(), has_next_epoch);
  if (name == logs_.end())
    throw_error<LogGapError>("the archive lacks epoch {} of shard {}", after.index + 1, later_logs->shard);

  LogObject log;
  for (bool is_read = false; !is_read;) {
    try {
      log = read_log_(*name);
      is_read = true;
    } catch (const DamagedObjectError&) {
      // Another archiver may have written the same epochs.
      name = std::find_if(name + 1, logs_.end(), has_next_epoch);
      if (name == logs_.end()) throw;
    }
  }
  EpochIdentity identity = LogCursor(name->first_index - 1, log.metadata).get_last_epoch();
  auto epoch = log.epochs.begin();
  while (identity.index < after.index) identity = identify_epoch(identity, *epoch++);
  if (identity.term != after.term || identity.term_id != after.term_id)
    throw_error<DamagedObjectError>(
        "the archive's object {:?} is from another history of its shard than epoch {}", name->format_name(),
        after.index);
  log.epochs.erase(log.epochs.begin(), epoch);
  return std::move(log.epochs);
}

}  // namespace tideline::archive
