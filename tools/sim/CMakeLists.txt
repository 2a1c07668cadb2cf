find_package(CLI11 REQUIRED GLOBAL)

# The simulator does not link the protocol core, so that each program can choose one of its two variants.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(tideline_sim STATIC ${sources})
target_link_libraries(tideline_sim PUBLIC tideline_checker tideline_model)

add_executable(tideline-sim program/main.cc)
target_link_libraries(tideline-sim PRIVATE tideline_sim tideline_protocol CLI11::CLI11)

add_executable(tideline-sim-bugs program/main.cc)
target_link_libraries(tideline-sim-bugs PRIVATE tideline_sim tideline_protocol_with_bugs CLI11::CLI11)
