#pragma once

#include <string>
#include <string_view>

namespace tideline {

// Returns ASCII text that a POSIX shell reads as the one argument `bytes`. No argument can contain a NUL, so
// such bytes are returned with C escapes in parentheses, which a shell refuses as a syntax error.
std::string quote_argument(std::string_view bytes);

}  // namespace tideline
