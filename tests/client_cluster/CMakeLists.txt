# The libraries, the commands and the examples in the docs, against real local clusters.
set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/python TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
if(TIDELINE_SANITIZER)
  # A test builds a program against the installed library.
  list(APPEND environment CXXFLAGS=-fsanitize=${TIDELINE_SANITIZER})
endif()

# The other arguments go to pytest.
function(add_python_test name)
  add_test(NAME client_cluster_${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${ARGN}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(client_cluster_${name} PROPERTIES LABELS client_cluster TIMEOUT 900
                                                         ENVIRONMENT "${environment}")
endfunction()

foreach(suite IN ITEMS cluster_id commands documentation erasure_under_faults expressions failover
                       front_end_fairness grants import ipv6 python_library recipes request_ids resends
                       retention reused_ids snapshots tutorial)
  add_python_test(${suite} test_${suite}.py)
endforeach()
