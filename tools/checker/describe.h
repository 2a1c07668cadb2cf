// Text for the explanation of a violation. A tagged integer appears as its units and tags, such as 2u{ac}.
#pragma once

#include <span>
#include <string>

#include "checker/history.h"

namespace tideline::checker {

// Returns a line with the times and answers of each of `sends`, below a line with its request.
std::string describe_sends(const History& history, std::span<const SendIndex> sends);
// Describes all sends of `requests`. It traverses the history once for each.
std::string describe_requests(const History& history, std::span<const RequestIndex> requests);

}  // namespace tideline::checker
