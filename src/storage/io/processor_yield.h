#pragma once

namespace tideline {

// Lets a runnable thread on the same core go first, about every 150 us of the caller's work. Long background
// tasks call it frequently, and never with a lock that a worker takes, so unlike a low scheduling priority it
// causes no priority inversion. The time given away is limited to three times the caller's own, so a busy
// machine cannot starve the caller.
void yield_processor_periodically();

}  // namespace tideline
