// The gRPC services that the front-end threads serve. "Raw" methods exchange serialized messages.
#pragma once

#include "grpc/health/v1/health.grpc.pb.h"
#include "server/frontend/authorization.h"
#include "server/monitoring/node_monitor.h"
#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline {

struct FrontendServices {
  using Api = v1::Tideline;
  using Health = grpc::health::v1::Health;

  Api::WithRawMethod_Execute<
      Api::WithRawMethod_ExecuteStream<Api::WithRawMethod_LookUp<Api::WithRawMethod_Describe<Api::Service>>>>
      api;
  Health::WithRawMethod_Check<Health::WithRawMethod_Watch<Health::Service>> health;
  NodeMonitor* monitor = nullptr;
  Authorizer authorizer;
};

}  // namespace tideline
