find_package(Boost REQUIRED GLOBAL)
add_component(protocol tideline_model Boost::headers PkgConfig::liblz4)
add_component(protocol_with_bugs tideline_model Boost::headers PkgConfig::liblz4)
target_compile_definitions(tideline_protocol_with_bugs PUBLIC TIDELINE_WITH_PLANTED_BUGS)
