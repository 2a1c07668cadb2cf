add_component_test(server tideline_admin tideline_server tideline_cluster tideline_bench)
add_dependencies(server_test tideline)
string(COMPARE NOTEQUAL "${TIDELINE_SANITIZER}" "" has_sanitizer)
target_compile_definitions(server_test PRIVATE TIDELINE_PROGRAM="$<TARGET_FILE:tideline>"
                                               TIDELINE_HAS_SANITIZER=${has_sanitizer})
