#pragma once

#include <array>

namespace tideline::client {

using Uuid = std::array<char, 16>;

// Like generate_request_id, without an allocation.
Uuid generate_uuid();

}  // namespace tideline::client
