find_package(CLI11 REQUIRED GLOBAL)
add_executable(tideline-replay main.cc traffic.cc virtual_cluster.cc replay.cc)
target_link_libraries(tideline-replay PRIVATE tideline_bench tideline_server CLI11::CLI11)
