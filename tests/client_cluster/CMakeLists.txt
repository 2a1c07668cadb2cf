# The libraries, the commands and the examples in the docs, against real local clusters.
foreach(suite IN ITEMS commands documentation failover python_library)
  add_test(NAME client_cluster_${suite} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                                ${CMAKE_CURRENT_SOURCE_DIR}/test_${suite}.py)
  set_tests_properties(client_cluster_${suite} PROPERTIES LABELS client_cluster TIMEOUT 900 ENVIRONMENT
    "PYTHONPATH=${PROJECT_SOURCE_DIR}/python;TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};CXXFLAGS=$<$<BOOL:${TIDELINE_SANITIZER}>:-fsanitize=${TIDELINE_SANITIZER}>")
endforeach()
