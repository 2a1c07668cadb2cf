// How the library reports that a node has denied a call with the caller's request id.
#pragma once

#include <string_view>

namespace tideline::client {

// Starts Result::message. The outcome is kUnknown, although the call itself had no effect.
constexpr std::string_view kDenialMessagePrefix = "not authorized: ";

}  // namespace tideline::client
