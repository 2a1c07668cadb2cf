// Continuous backup.
#pragma once

#include <functional>

#include "archive/backup/archiver_options.h"
#include "archive/backup/spool.h"
#include "archive/format/archive.h"
#include "archive/log/replica_client.h"

namespace tideline::archive {

enum class StopReason : uint8_t { kExit, kNewTopology };

// Archives and prunes until `wait_for_stop` returns. In between, it logs failures and retries. At kExit it
// archives what is confirmed by then, and returns false if one of its shards has no base, so that nothing is
// restorable. At kNewTopology it leaves the log in `spool` for the next call, and does not need the archive.
bool run_archiver(ReplicaClient& client, Archive& archive, Spool& spool, const ArchiverOptions& options,
                  const std::function<StopReason()>& wait_for_stop);

}  // namespace tideline::archive
