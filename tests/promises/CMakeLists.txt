# Debian's grpcio works only with Debian's interpreter.
set(python /usr/bin/python3 -B)

add_test(NAME promises_checks
         COMMAND ${python} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/test_checks.py)
add_test(NAME promises_cluster
         COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/check_promises.py $<TARGET_FILE:tideline>)
add_test(NAME promises_compatibility
         COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/check_compatibility.py $<TARGET_FILE:tideline>)
add_test(NAME promises_shadow_rows
         COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/check_shadow_rows.py $<TARGET_FILE:tideline>)
set_tests_properties(promises_checks promises_cluster promises_compatibility promises_shadow_rows
                     PROPERTIES LABELS promises TIMEOUT 1800)
set_tests_properties(promises_cluster PROPERTIES PROCESSORS 3)
