#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace tideline {

void report_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace tideline
