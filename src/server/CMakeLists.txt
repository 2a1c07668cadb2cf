find_package(prometheus-cpp REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
add_component(server tideline_admin tideline_config tideline_controller tideline_net tideline_protocol tideline_storage
              tideline_migration tideline_proto tideline_health_proto tideline_replica_proto tideline_topology_proto
              tideline_retention_proto
              gRPC::grpc++_reflection prometheus-cpp::core spdlog::spdlog)
target_link_libraries(tideline_server PUBLIC tideline_diagnostics_proto)
target_compile_definitions(tideline_server PRIVATE TIDELINE_VERSION="${PROJECT_VERSION}")

# Batches are allocated on one thread and freed on another, which glibc's allocator handles poorly.
# Sanitizers need their own allocator.
if(NOT TIDELINE_SANITIZER)
  find_package(mimalloc REQUIRED GLOBAL)
  target_compile_definitions(tideline_server PRIVATE TIDELINE_USES_MIMALLOC)
  target_link_libraries(tideline_server PUBLIC mimalloc)
  target_link_options(tideline_server INTERFACE
                      "LINKER:--push-state,--no-as-needed,$<TARGET_FILE:mimalloc>,--pop-state")
endif()
