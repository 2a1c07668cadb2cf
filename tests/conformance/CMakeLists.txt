# The behaviour that all client libraries share. driver.py describes how the tests control each library.
find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)
add_executable(conformance_driver drivers/driver.cc)
set_target_properties(conformance_driver PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_programs)
target_link_libraries(conformance_driver PRIVATE Tideline::client absl::strings nlohmann_json::nlohmann_json)

# Only these tests need the toolchains of Go, Node.js and Java.
add_test(NAME conformance_packages COMMAND scripts/install-packages.sh scripts/debian-client-packages.txt
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
set_tests_properties(conformance_packages PROPERTIES LABELS conformance FIXTURES_SETUP client_packages)

foreach(library IN ITEMS cpp python go typescript java)
  add_test(NAME conformance_${library}
           COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider --maxfail 3 --library ${library}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(conformance_${library} PROPERTIES LABELS conformance TIMEOUT 900 PROCESSORS 2
                       FIXTURES_REQUIRED client_packages
                       ENVIRONMENT TIDELINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
endforeach()
