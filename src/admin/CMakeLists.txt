find_package(nlohmann_json REQUIRED GLOBAL)
add_component(admin tideline_client tideline_config tideline_net tideline_proto tideline_topology_proto
              tideline_retention_proto tideline_diagnostics_proto
              nlohmann_json::nlohmann_json)
