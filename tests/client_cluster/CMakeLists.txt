# The libraries, the commands and the examples in the docs, against real local clusters.
set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/python TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
if(TIDELINE_SANITIZER)
  # A test builds a program against the installed library.
  list(APPEND environment CXXFLAGS=-fsanitize=${TIDELINE_SANITIZER})
endif()

foreach(suite IN ITEMS commands documentation failover python_library)
  add_test(NAME client_cluster_${suite} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                                ${CMAKE_CURRENT_SOURCE_DIR}/test_${suite}.py)
  set_tests_properties(client_cluster_${suite} PROPERTIES LABELS client_cluster TIMEOUT 900
                                                          ENVIRONMENT "${environment}")
endforeach()
