// The signals of a process that runs until it is told to stop.
#pragma once

#include <csignal>

namespace tideline {

// Blocks the signals that wait_for_stop_signal takes, and returns them. Call it before starting any thread.
sigset_t configure_signals();
// Returns SIGTERM or SIGINT.
int wait_for_stop_signal(const sigset_t& signals);

}  // namespace tideline
