add_component_test(net tideline_net tideline_emulator)

find_package(CLI11 REQUIRED GLOBAL)
add_executable(transport_benchmark benchmark/transport_benchmark.cc)
set_target_properties(transport_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_programs)
target_include_directories(transport_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(transport_benchmark PRIVATE tideline_emulator CLI11::CLI11 GTest::gmock)
