add_component_test(archive tideline_archive)

# The commands, against real local clusters. They share local_cluster.py with tests/client_cluster.
set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/python:${PROJECT_SOURCE_DIR}/tests/client_cluster
                TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
foreach(suite IN ITEMS archiver backup feed refusals s3 sample_archive)
  add_test(NAME archive_${suite} COMMAND /usr/bin/python3 -B -m pytest -q -rs -p no:cacheprovider test_${suite}.py
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(archive_${suite} PROPERTIES LABELS archive TIMEOUT 900 ENVIRONMENT "${environment}")
endforeach()
set_tests_properties(archive_s3 PROPERTIES SKIP_REGULAR_EXPRESSION "SKIPPED .* needs SeaweedFS")

add_custom_target(sample_archive ${CMAKE_COMMAND} -E env ${environment} /usr/bin/python3 -B generate_sample_archive.py
                  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} DEPENDS tideline)
