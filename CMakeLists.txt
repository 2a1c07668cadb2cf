cmake_minimum_required(VERSION 3.25)
project(tideline VERSION 0.4.0 LANGUAGES C CXX)

include(cmake/build_options.cmake)
include(cmake/targets.cmake)
enable_testing()

# Each directory under src/, tools/ and tests/ is one component with its own CMakeLists.txt.
file(GLOB component_files CONFIGURE_DEPENDS proto/CMakeLists.txt src/*/CMakeLists.txt tools/*/CMakeLists.txt
     examples/*/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
include(cmake/profile_guidance.cmake)
add_subdirectory(packaging)
