#include "storage/io/processor_yield.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace tideline {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Clock::duration kYieldInterval = std::chrono::microseconds(150);
constexpr Clock::duration kCreditPerInterval = 3 * kYieldInterval;
constexpr Clock::duration kMaxCredit = std::chrono::milliseconds(50);

}  // namespace

void yield_processor_periodically() {
  thread_local Clock::time_point resume_time;
  // The time that this thread may still give away.
  thread_local Clock::duration credit = kMaxCredit;
  const Clock::time_point now = Clock::now();
  if (now - resume_time < kYieldInterval) return;
  credit = std::min(credit + kCreditPerInterval, kMaxCredit);
  if (credit > Clock::duration::zero()) std::this_thread::yield();
  resume_time = Clock::now();
  credit = std::max(credit - (resume_time - now), -kMaxCredit);
}

}  // namespace tideline
