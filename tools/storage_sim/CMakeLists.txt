# An object library, because the linker would not take its replacements of C library functions from an archive.
file(GLOB sources CONFIGURE_DEPENDS system/*.cc model/*.cc driver/*.cc)
add_library(tideline_storage_sim OBJECT ${sources})
target_include_directories(tideline_storage_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tideline_storage_sim PUBLIC tideline_storage tideline_sim tideline_protocol ${CMAKE_DL_LIBS})

add_executable(tideline-storage-sim program/main.cc)
target_link_libraries(tideline-storage-sim PRIVATE tideline_storage_sim CLI11::CLI11)
