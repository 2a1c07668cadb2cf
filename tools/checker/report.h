// Collects the violations that the stages of the check find, with a limit on the count for each anomaly.
#pragma once

#include <span>
#include <string_view>

#include "checker/check.h"
#include "checker/history.h"

namespace tideline::checker {

class Report {
 public:
  explicit Report(const History& history) : history_(history) {}

  // The explanation is `summary`, followed by all sends of `requests`.
  void add_violation(Anomaly anomaly, std::string_view summary, std::span<const RequestIndex> requests);
  // Reports that `reader` saw `tag` in a key, and lists the request that wrote it.
  void add_uncommitted_read(RequestIndex reader, std::string_view partition, std::string_view item, int tag);

  CheckResult result;

 private:
  bool is_at_limit(Anomaly anomaly) const;

  const History& history_;
};

}  // namespace tideline::checker
