// Serves a node's Prometheus metrics over HTTP, at /metrics.
#pragma once

#include <absl/status/statusor.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>

#include <memory>
#include <span>

#include "server/monitoring/frontend_statistics.h"
#include "server/runtime/node_runtime.h"

namespace tideline {

// Each request reads the node's current state, so the metrics cost nothing between requests.
class MetricsEndpoint {
 public:
  // `runtime` and `frontends` must outlive the endpoint.
  MetricsEndpoint(NodeRuntime& runtime, std::span<const FrontendStatistics> frontends);
  ~MetricsEndpoint();

  absl::Status start_serving(const Address& address);

 private:
  Address address_;
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace tideline
