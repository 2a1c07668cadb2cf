add_component_test(server tideline_admin tideline_server tideline_cluster tideline_bench)
add_dependencies(server_test tideline)
string(COMPARE NOTEQUAL "${TIDELINE_SANITIZER}" "" has_sanitizer)
target_compile_definitions(server_test PRIVATE TIDELINE_PROGRAM="$<TARGET_FILE:tideline>"
                                               TIDELINE_HAS_SANITIZER=${has_sanitizer})

# Access control on the ports of real nodes and archivers. They share helpers with the suites below.
# Like those, they have a label of their own and run without sanitizers.
set(helper_directories ${PROJECT_SOURCE_DIR}/tests/client_cluster:${PROJECT_SOURCE_DIR}/tests/archive)
set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/python:${helper_directories}
                TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
foreach(suite IN ITEMS method_access revocation)
  add_test(NAME server_${suite} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider test_${suite}.py
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(server_${suite} PROPERTIES LABELS access TIMEOUT 900 ENVIRONMENT "${environment}")
endforeach()
