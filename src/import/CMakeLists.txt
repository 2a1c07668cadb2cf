find_package(nlohmann_json REQUIRED GLOBAL)
find_package(simdjson REQUIRED GLOBAL)
find_library(CSV_LIBRARY csv REQUIRED)
find_library(RE2_LIBRARY re2 REQUIRED)
add_component(import tideline_client tideline_config absl::strings nlohmann_json::nlohmann_json simdjson::simdjson
              ${CSV_LIBRARY} ${RE2_LIBRARY})
