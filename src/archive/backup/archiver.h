// Continuous backup.
#pragma once

#include <functional>

#include "archive/backup/archiver_options.h"
#include "archive/format/archive.h"
#include "archive/log/replica_client.h"

namespace tideline::archive {

// Archives and prunes until `wait_for_stop` returns, and then archives what is confirmed by then. In between,
// it logs failures and retries. Returns false if one of its shards has no base, so that nothing is
// restorable.
bool run_archiver(ReplicaClient& client, Archive& archive, const ArchiverOptions& options,
                  const std::function<void()>& wait_for_stop);

}  // namespace tideline::archive
