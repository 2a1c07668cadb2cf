find_package(CLI11 REQUIRED GLOBAL)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tideline ${sources})
target_compile_definitions(tideline PRIVATE TIDELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tideline PRIVATE tideline_bench tideline_chaos tideline_client tideline_cluster tideline_net
                                       tideline_server CLI11::CLI11 absl::strings OpenSSL::Crypto)
target_link_libraries(tideline PRIVATE tideline_archive tideline_import)
