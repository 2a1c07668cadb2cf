// How the library reports that a node has denied a call.
#pragma once

#include <string_view>

namespace tideline::client {

// Starts Result::message. The outcome is kInvalid, or kUnknown if another send may have committed.
constexpr std::string_view kDenialMessagePrefix = "not authorized: ";

}  // namespace tideline::client
