file(GLOB target_sources CONFIGURE_DEPENDS targets/*.cc)
add_library(tideline_fuzz_targets STATIC ${target_sources})
target_include_directories(tideline_fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tideline_fuzz_targets PUBLIC tideline_sim tideline_protocol tideline_net tideline_server tideline_storage
                                                   tideline_migration)
# tests/migration extracts them.
set_property(SOURCE targets/legacy_targets.cc
             PROPERTY COMPILE_DEFINITIONS TIDELINE_FIXTURES="${PROJECT_BINARY_DIR}/tests/migration/fixtures")

add_component_test(fuzz tideline_fuzz_targets)

# Other builds only compile the libFuzzer entry points. docs/contributing/testing.md has the commands.
add_library(tideline_fuzz_main OBJECT programs/fuzz_main.cc)
target_link_libraries(tideline_fuzz_main PUBLIC tideline_fuzz_targets)
if(TIDELINE_SANITIZER MATCHES "fuzzer-no-link")
  add_executable(tideline-fuzz)
  target_link_libraries(tideline-fuzz PRIVATE tideline_fuzz_main)
  target_link_options(tideline-fuzz PRIVATE -fsanitize=fuzzer)
endif()
