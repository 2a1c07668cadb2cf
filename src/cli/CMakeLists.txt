find_package(CLI11 REQUIRED GLOBAL)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(tideline_commands OBJECT ${sources})
target_compile_definitions(tideline_commands PUBLIC TIDELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tideline_commands PUBLIC tideline_bench tideline_chaos tideline_client tideline_cluster
                                               tideline_net tideline_server CLI11::CLI11 absl::strings OpenSSL::Crypto)
target_link_libraries(tideline_commands PUBLIC tideline_archive tideline_import)

add_executable(tideline main.cc)
target_compile_definitions(tideline PRIVATE TIDELINE_ARTIFICIAL_VERSION_COUNT=0)
target_link_libraries(tideline PRIVATE tideline_commands)

# Stands for the next release in the test of rolling upgrades: it also supports one later cluster version.
add_executable(tideline-next-version main.cc)
target_compile_definitions(tideline-next-version PRIVATE TIDELINE_ARTIFICIAL_VERSION_COUNT=1)
target_link_libraries(tideline-next-version PRIVATE tideline_commands)
set_target_properties(tideline-next-version PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_programs)
