#include "server/stop_signals.h"

#include <absl/time/time.h>

#include <cstring>

#include "server/logging.h"

namespace tideline {

sigset_t configure_signals() {
  // The write that raises one of these then fails with an error, which names the cause.
  for (const int signal_number : {SIGPIPE, SIGXFSZ}) std::signal(signal_number, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2, SIGALRM})
    sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

// Log rotation and certificate tools send the other signals, whose default action would kill the node.
int poll_stop_signal(const sigset_t& signals, Duration timeout, const std::function<void()>& on_reload) {
  const timespec time = absl::ToTimespec(absl::FromChrono(timeout));
  const int signal_number = sigtimedwait(&signals, nullptr, &time);
  if (signal_number == SIGTERM || signal_number == SIGINT) return signal_number;
  if (signal_number == SIGHUP && on_reload) {
    on_reload();
  } else if (signal_number > 0) {
    log_event("signal ignored", {{"signal", sigabbrev_np(signal_number)}});
  }
  return 0;
}

int wait_for_stop_signal(const sigset_t& signals, const std::function<void()>& on_reload) {
  while (true) {
    if (const int signal_number = poll_stop_signal(signals, std::chrono::hours(1), on_reload);
        signal_number != 0)
      return signal_number;
  }
}

}  // namespace tideline
