find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
include(GoogleTest)

# Defines the static library tideline_<name> from the sources in and below the current directory.
# The other arguments are the libraries that it links.
function(add_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(tideline_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_directory)
  target_include_directories(tideline_${name} PUBLIC ${include_directory})
  target_link_libraries(tideline_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_test from the sources in the current directory.
# The other arguments are the libraries that it links.
# The caller may set `test_properties`, and `serial_tests` to a GoogleTest filter of the tests that must not run
# beside any other.
function(add_component_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_programs)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  set(options DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name} TIMEOUT 900 ${test_properties})
  if(serial_tests)
    gtest_discover_tests(${name}_test TEST_FILTER "-${serial_tests}" ${options})
    gtest_discover_tests(${name}_test TEST_FILTER "${serial_tests}" ${options} RUN_SERIAL TRUE)
  else()
    gtest_discover_tests(${name}_test ${options})
  endif()
endfunction()
