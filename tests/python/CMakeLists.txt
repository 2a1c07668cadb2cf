# Debian's grpcio works only with Debian's interpreter.
set(python /usr/bin/python3)
set(package_directory ${PROJECT_SOURCE_DIR}/python)

add_test(NAME python_client COMMAND ${python} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME python_types COMMAND ${python} -m mypy --cache-dir ${CMAKE_CURRENT_BINARY_DIR}/mypy tideline
         WORKING_DIRECTORY ${package_directory})
add_test(NAME python_style COMMAND ${python} -m flake8 python tests/python WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(python_client python_types python_style
                     PROPERTIES LABELS python TIMEOUT 900 ENVIRONMENT PYTHONPATH=${package_directory})
