find_package(nlohmann_json REQUIRED GLOBAL)
find_package(Boost REQUIRED GLOBAL)
add_component(emulator tideline_net Boost::headers nlohmann_json::nlohmann_json)
