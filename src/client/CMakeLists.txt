find_package(OpenSSL 3 REQUIRED GLOBAL)
add_component(client)
add_library(Tideline::client ALIAS tideline_client)
# Users see only include/, so the include directory that add_component exports is replaced.
set_target_properties(tideline_client PROPERTIES EXPORT_NAME client INTERFACE_INCLUDE_DIRECTORIES "")
set_target_properties(tideline_proto PROPERTIES EXPORT_NAME proto)
set_target_properties(tideline_client tideline_proto PROPERTIES POSITION_INDEPENDENT_CODE ON)
target_include_directories(tideline_client PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                  $<INSTALL_INTERFACE:include>)
target_compile_features(tideline_client PUBLIC cxx_std_20)
target_compile_options(tideline_client PRIVATE -fno-semantic-interposition)
target_link_libraries(tideline_client PRIVATE tideline_proto OpenSSL::Crypto Threads::Threads)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(TidelineConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS tideline_client tideline_proto EXPORT TidelineTargets ARCHIVE DESTINATION lib)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tideline DESTINATION include)
install(EXPORT TidelineTargets NAMESPACE Tideline:: DESTINATION lib/cmake/Tideline)
install(FILES TidelineConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/TidelineConfigVersion.cmake
        DESTINATION lib/cmake/Tideline)
