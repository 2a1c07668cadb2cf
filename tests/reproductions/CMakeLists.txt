# Debian's grpcio works only with Debian's interpreter.
add_test(NAME known_issues COMMAND /usr/bin/python3 -B -m pytest -q -rxXsf -p no:cacheprovider
                                   ${CMAKE_CURRENT_SOURCE_DIR}/test_known_issues.py)
# It runs its scripts in parallel itself, each with a timeout. On two cores they run one by one.
set_tests_properties(known_issues PROPERTIES LABELS reproductions RUN_SERIAL TRUE TIMEOUT 7200
                                             ENVIRONMENT TIDELINE=$<TARGET_FILE:tideline>)
