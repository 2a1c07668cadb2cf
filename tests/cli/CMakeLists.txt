add_component_test(cli tideline_cluster)
target_compile_definitions(cli_test PRIVATE TIDELINE_PROGRAM="$<TARGET_FILE:tideline>")
add_dependencies(cli_test tideline)
