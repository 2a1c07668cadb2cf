find_package(tomlplusplus REQUIRED GLOBAL)
add_component(config tideline_model tomlplusplus::tomlplusplus absl::strings)
