#pragma once

namespace tideline {

#ifdef __x86_64__
inline const bool kHasWideInstructions = [] {
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
}();

template <typename Function>
[[gnu::target("avx2,bmi2"), gnu::flatten]] auto run_compiled_for_avx2(const Function& function) {
  return function();
}
#endif

// Returns `function()`. On a processor with AVX2 and BMI2, it runs a copy that was compiled for those, with
// all its calls inlined.
template <typename Function>
auto run_with_wide_instructions(const Function& function) {
#ifdef __x86_64__
  if (kHasWideInstructions) return run_compiled_for_avx2(function);
#endif
  return function();
}

}  // namespace tideline
