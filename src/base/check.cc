#include "base/check.h"

#include <fmt/core.h>

#include <chrono>
#include <cstdlib>
#include <thread>

namespace tideline {

void report_failed_check(const char* condition, const char* file, int line) {
  // The process must end even if stderr is blocked.
  std::thread([] {
    std::this_thread::sleep_for(std::chrono::seconds(2));
    std::abort();
  }).detach();
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace tideline
