find_package(nlohmann_json REQUIRED GLOBAL)
add_component(bench tideline_client tideline_cluster absl::random_distributions absl::strings
              nlohmann_json::nlohmann_json)

# Embeds workloads/*.toml, so that an installed program needs no data files.
file(GLOB workload_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/workloads/*.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${workload_files})
foreach(workload_file IN LISTS workload_files)
  cmake_path(GET workload_file STEM workload_name)
  file(READ ${workload_file} workload_text)
  string(APPEND builtin_workloads "{\"${workload_name}\", R\"toml(${workload_text})toml\"},\n")
endforeach()
configure_file(workload/builtin_workloads.cc.in builtin_workloads.cc @ONLY)
target_sources(tideline_bench PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/builtin_workloads.cc)
