// How the library reports that a node has denied a call.
#pragma once

#include <string_view>

#include "tideline/result.h"

namespace tideline::client {

// Starts Result::message. The outcome is kInvalid, or kUnknown if another send may have committed.
constexpr std::string_view kDenialMessagePrefix = "not authorized: ";

inline bool is_denial(const Result& result) { return result.message.starts_with(kDenialMessagePrefix); }

}  // namespace tideline::client
