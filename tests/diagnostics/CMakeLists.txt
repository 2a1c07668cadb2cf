# `top`, `locate`, the log of slow requests and the alert rules.
add_component_test(diagnostics tideline_server)

set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/python:${PROJECT_SOURCE_DIR}/tests/client_cluster
                TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
foreach(suite IN ITEMS alert_rules cluster)
  add_test(NAME diagnostics_${suite} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider test_${suite}.py
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(diagnostics_${suite} PROPERTIES LABELS diagnostics TIMEOUT 900 ENVIRONMENT "${environment}")
endforeach()
# For promtool.
set_tests_properties(diagnostics_alert_rules PROPERTIES FIXTURES_REQUIRED server_packages)
