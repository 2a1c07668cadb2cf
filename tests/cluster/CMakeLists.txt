add_component_test(cluster tideline_cluster)
target_compile_definitions(cluster_test PRIVATE TIDELINE_PROGRAM="$<TARGET_FILE:tideline>")
add_dependencies(cluster_test tideline)
