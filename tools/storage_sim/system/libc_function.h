// This program defines functions of the C library, which replaces them for the shared libraries too.
#pragma once

#include <dlfcn.h>

// Calls the definition of `name` that this program has replaced.
#define TIDELINE_CALL_LIBC(name, ...)                                           \
  [&] {                                                                         \
    static void* const original_function = dlsym(RTLD_NEXT, #name);             \
    return reinterpret_cast<decltype(&::name)>(original_function)(__VA_ARGS__); \
  }()
