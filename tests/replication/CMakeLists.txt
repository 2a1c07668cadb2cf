# The planted bugs are linked in, and the environment variable TIDELINE_PLANTED_BUG switches one on.
add_component_test(replication tideline_sim tideline_protocol_with_bugs)
target_sources(replication_test PRIVATE ../protocol/participant_test.cc ../protocol/resolved_clock_test.cc
               ../protocol/test_executor.cc ../protocol/test_worker.cc
               ../scenarios/operations.cc ../scenarios/scenario.cc)

# Each scripted bug must make a test fail. The tests pass without it, so the bug is the cause.
set(bug_header ${PROJECT_SOURCE_DIR}/src/protocol/planted_bug.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${bug_header})
file(READ ${bug_header} bug_header_text)
string(REGEX MATCHALL "  Y\\([a-z_]+" bugs "${bug_header_text}")
list(TRANSFORM bugs REPLACE "  Y\\(" "")
foreach(bug IN LISTS bugs)
  add_test(NAME PlantedBug.${bug} COMMAND replication_test --gtest_fail_fast)
  set_tests_properties(PlantedBug.${bug} PROPERTIES LABELS replication TIMEOUT 900
                       ENVIRONMENT TIDELINE_PLANTED_BUG=${bug} PASS_REGULAR_EXPRESSION "1 FAILED TEST")
endforeach()
