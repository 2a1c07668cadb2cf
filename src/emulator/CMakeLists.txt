find_package(nlohmann_json REQUIRED GLOBAL)
add_component(emulator tideline_net nlohmann_json::nlohmann_json)
