# Defines the target Tideline::client.
include(CMakeFindDependencyMacro)
# gRPC's package looks for C libraries.
enable_language(C)
find_dependency(Threads)
find_dependency(OpenSSL)
find_dependency(Protobuf)
find_dependency(gRPC CONFIG)
include(${CMAKE_CURRENT_LIST_DIR}/TidelineTargets.cmake)
