// Serves metrics over HTTP, at /metrics.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>

#include "config/address.h"

namespace tideline {

// Destruction closes the endpoint and its connections.
class MetricsEndpoint {
 public:
  virtual ~MetricsEndpoint() = default;
};

// Calls `format_metrics` for each request, on the endpoint's thread. An idle or slow connection delays no
// other.
absl::StatusOr<std::unique_ptr<MetricsEndpoint>> start_metrics_endpoint(
    const Address& address, std::function<std::string()> format_metrics);

}  // namespace tideline
