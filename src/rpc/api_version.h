#pragma once

#include <cstdint>

namespace tideline {

// v1::ClusterDescription::api_version of this release. A node refuses the fields of a later version.
constexpr uint32_t kApiVersion = 1;

}  // namespace tideline
