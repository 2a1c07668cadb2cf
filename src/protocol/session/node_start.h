#pragma once

#include <cstdint>

#include "ports/incarnation.h"

namespace tideline {

// Random for each start of a node, and never 0.
using ProcessId = uint64_t;

// What a process knows about itself.
struct NodeStart {
  Incarnation get_incarnation() const { return incarnations.get_current(); }

  ProcessId process = 0;
  IncarnationList incarnations = IncarnationList::make_initial_list();
  SiteWaiver waiver;
};

}  // namespace tideline
