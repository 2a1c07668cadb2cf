#pragma once

#include <string>

namespace tideline::client {

// Replaces `request_id` with a new UUIDv7 (RFC 9562), reusing its capacity.
void assign_new_request_id(std::string& request_id);

}  // namespace tideline::client
