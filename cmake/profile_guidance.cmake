# Profile-guided and link-time optimization of the libraries that the workers and the stores run. The Makefile builds
# once with TIDELINE_PROFILE_STEP=generate, records a profile, and builds again with TIDELINE_PROFILE_STEP=use.
# journal/decisions/profile-guided-build.md has the gains.
set(TIDELINE_PROFILE_STEP "" CACHE STRING "Empty, generate or use")
set(TIDELINE_PROFILE_DIRECTORY "" CACHE PATH "The directory of the recorded profile")
if(NOT TIDELINE_PROFILE_STEP)
  return()
endif()

set(options -fprofile-${TIDELINE_PROFILE_STEP}=${TIDELINE_PROFILE_DIRECTORY} -fprofile-prefix-path=${PROJECT_BINARY_DIR})
if(TIDELINE_PROFILE_STEP STREQUAL "generate")
  target_link_options(tideline-replay PRIVATE -fprofile-generate)
else()
  # Code that the recording has not run, or has run rarely, is still optimized for speed. A function that has changed
  # since the recording is compiled without a profile. The stores' threads update the counters without atomics.
  set(speed_options -fprofile-partial-training --param=hot-bb-count-ws-permille=1000
                    --param=hot-bb-count-fraction=1000000000 -Wno-maybe-uninitialized)
  list(APPEND options ${speed_options} -fprofile-correction -Wno-missing-profile -Wno-coverage-mismatch
                      -flto -ffat-lto-objects)
  foreach(program tideline tideline-replay)
    target_link_options(${program} PRIVATE -flto=auto ${speed_options})
  endforeach()
endif()

foreach(component base model admission protocol storage)
  target_compile_options(tideline_${component} PRIVATE ${options})
  # A profile identifies a function by its source path, which ccache would rewrite.
  set_target_properties(tideline_${component} PROPERTIES CXX_COMPILER_LAUNCHER "")
endforeach()
