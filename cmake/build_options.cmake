set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)

# With paths relative to the build directory, all checkouts share their cached objects.
find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE_PROGRAM})
endif()
find_program(MOLD_PROGRAM mold)
if(MOLD_PROGRAM)
  add_link_options(-fuse-ld=mold)
endif()

# Link-time optimization takes minutes of CPU time, so only the programs in profile_guidance.cmake use it.
add_link_options(-fno-lto)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # It needs no newer processor. With the default tuning, GCC clears each message and operation with `rep stos`.
  add_compile_options(-mtune=skylake)
endif()

set(TIDELINE_SANITIZER "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")
if(TIDELINE_SANITIZER)
  add_compile_options(-fsanitize=${TIDELINE_SANITIZER} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TIDELINE_SANITIZER})
endif()
