// The archive's record of the cluster's grants and revocations. A restore must not lose them, because its new
// cluster file would then admit every certificate of the authority.
#pragma once

#include "archive/format/archive.h"
#include "archive/tasks.h"
#include "config/access_rules.h"

namespace tideline::archive {

// Keeps the recorded revocations, and the recorded grants if `rules` have none, because a cluster file may be
// partial or outdated.
void write_access_record(Archive& archive, const AccessRules& rules);

// Throws if `rules` lack a recorded revocation, or have lost all grants without allowing every certificate.
void check_restored_access(const Archive& archive, const AccessRules& rules);

// Calls write_access_record on its own thread, and repeats it after a failure.
class AccessRecorder {
 public:
  AccessRecorder(Archive& archive, const AccessRules& rules);

  void set_rules(const AccessRules& rules);

 private:
  Duration write_pending_rules();

  Archive& archive_;
  std::mutex mutex_;
  std::optional<AccessRules> pending_rules_;
  TaskLoop loop_;
};

}  // namespace tideline::archive
