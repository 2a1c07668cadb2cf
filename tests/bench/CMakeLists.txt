add_component_test(bench tideline_bench)
add_dependencies(bench_test tideline)
target_compile_definitions(bench_test PRIVATE TIDELINE_PROGRAM="$<TARGET_FILE:tideline>"
                           TIDELINE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
