add_component_test(client tideline_client tideline_base tideline_proto OpenSSL::Crypto)
target_include_directories(client_test PRIVATE ${PROJECT_SOURCE_DIR}/src)

add_executable(client_benchmark benchmark/client_benchmark.cc)
set_target_properties(client_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_programs)
target_include_directories(client_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(client_benchmark PRIVATE tideline_client tideline_proto)
