// Tells the audit which data a cluster's retention allows it to have dropped. Clocks are in microseconds
// since the Unix epoch, and a horizon of 0 means that nothing may be missing.
#pragma once

#include "config/cluster_config.h"
#include "model/retention_settings.h"

namespace tideline::bench {

class ExpiryBounds {
 public:
  // A cluster that does not report its policy, as without an admin certificate, must keep everything.
  static ExpiryBounds fetch_bounds(const ClusterConfig& config);

  // For the stamped items with `prefix`, in a read at `clock`. The default covers all reads until now.
  uint64_t get_history_horizon(std::string_view prefix, uint64_t clock = get_max_clock()) const;
  uint64_t get_request_id_horizon() const;

 private:
  static uint64_t get_max_clock();

  RetentionPolicy policy_;
};

}  // namespace tideline::bench
