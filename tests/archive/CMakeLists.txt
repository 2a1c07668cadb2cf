add_component_test(archive tideline_archive)

# The commands, against real local clusters. They share local_cluster.py with tests/client_cluster.
set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/python:${PROJECT_SOURCE_DIR}/tests/client_cluster
                TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
foreach(suite IN ITEMS access archiver archiver_faults backup feed feed_catch_up feed_faults feed_start postgres_mirror random_faults
                       refusals retention s3 s3_errors sample_archive shard_map splits)
  add_test(NAME archive_${suite} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider test_${suite}.py
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(archive_${suite} PROPERTIES LABELS archive TIMEOUT 900 ENVIRONMENT "${environment}")
endforeach()

# Only a few suites need the S3 server, PostgreSQL and promtool. They fail if this cannot install them.
add_test(NAME archive_packages COMMAND scripts/install-packages.sh scripts/debian-server-packages.txt
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(archive_packages PROPERTIES LABELS archive FIXTURES_SETUP server_packages RUN_SERIAL TRUE)
set_tests_properties(archive_postgres_mirror archive_s3 PROPERTIES FIXTURES_REQUIRED server_packages)

add_custom_target(sample_archive ${CMAKE_COMMAND} -E env ${environment} /usr/bin/python3 -B generate_sample_archive.py
                  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} DEPENDS tideline)
