#pragma once

namespace tideline {

[[noreturn]] void report_failed_check(const char* condition, const char* file, int line);

}  // namespace tideline

// Aborts the process if an invariant does not hold, in every build type. Bad input gets an error instead.
#define TIDELINE_CHECK(condition)                       \
  (__builtin_expect(static_cast<bool>(condition), true) \
       ? void()                                         \
       : ::tideline::report_failed_check(#condition, __FILE__, __LINE__))
