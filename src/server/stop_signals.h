// The signals of a process that runs until it is told to stop.
#pragma once

#include <csignal>
#include <functional>

#include "base/time.h"

namespace tideline {

// Blocks the signals that wait_for_stop_signal takes, and returns them. Call it before starting any thread.
sigset_t configure_signals();
// Returns SIGTERM or SIGINT. Until then it calls `on_reload`, if that is set, for each SIGHUP.
int wait_for_stop_signal(const sigset_t& signals, const std::function<void()>& on_reload = {});
// Like wait_for_stop_signal, but returns 0 after `timeout`, or after another signal.
int poll_stop_signal(const sigset_t& signals, Duration timeout, const std::function<void()>& on_reload = {});

}  // namespace tideline
