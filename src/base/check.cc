#include "base/check.h"

#include <fmt/core.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <thread>
#include <tuple>

namespace tideline {

void report_failed_check(const char* condition, const char* file, int line) {
  // The process must end even if stderr is blocked.
  std::thread([] {
    std::this_thread::sleep_for(std::chrono::seconds(2));
    std::abort();
  }).detach();
  // Unlike stdio, this holds no lock that the other thread may need in order to end the process.
  const std::string message = fmt::format("{}:{}: invariant violated: {}\n", file, line, condition);
  std::ignore = write(STDERR_FILENO, message.data(), message.size());
  std::abort();
}

}  // namespace tideline
