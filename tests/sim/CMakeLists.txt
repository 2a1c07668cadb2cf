add_component_test(sim tideline_sim tideline_protocol)

# A fixed share of the seeds, in parts that CTest runs in parallel.
foreach(first_seed RANGE 1 1000 250)
  add_test(NAME Simulator.SeedsFrom${first_seed} COMMAND tideline-sim --seed ${first_seed} --count 250 --jobs 2)
  set_tests_properties(Simulator.SeedsFrom${first_seed} PROPERTIES LABELS sim TIMEOUT 900 PROCESSORS 2)
endforeach()

# The seeds of open bugs must keep failing in the same way.
function(add_expected_failure seed pattern)
  add_test(NAME Simulator.ExpectedFailureOfSeed${seed} COMMAND tideline-sim --seed ${seed} --jobs 1)
  set_tests_properties(Simulator.ExpectedFailureOfSeed${seed} PROPERTIES LABELS sim TIMEOUT 900
                                                                         PASS_REGULAR_EXPRESSION "${pattern}")
endfunction()
add_expected_failure(83008628 "left the history of a local scan")
add_expected_failure(83024876 "1 requests and 1 sends are pending")

# Each planted bug must make a seed fail. Any change of the protocol
# draws other schedules, so a bug that needs hundreds of seeds belongs among the scripted ones.
set(bug_header ${PROJECT_SOURCE_DIR}/src/protocol/planted_bug.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${bug_header})
file(READ ${bug_header} bug_header_text)
string(REGEX MATCHALL "  X\\([a-z_]+" bugs "${bug_header_text}")
list(TRANSFORM bugs REPLACE "  X\\(" "")
foreach(bug IN LISTS bugs)
  add_test(NAME PlantedBug.${bug}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_planted_bug.sh $<TARGET_FILE:tideline-sim-bugs> ${bug})
  set_tests_properties(PlantedBug.${bug} PROPERTIES LABELS sim TIMEOUT 1800 PROCESSORS 2)
endforeach()
