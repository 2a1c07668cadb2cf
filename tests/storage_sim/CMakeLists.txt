# An object library, because the linker would not take its replacements of C library functions from an archive.
file(GLOB sources CONFIGURE_DEPENDS system/*.cc model/*.cc driver/*.cc)
add_library(tideline_storage_sim OBJECT ${sources})
target_include_directories(tideline_storage_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tideline_storage_sim PUBLIC tideline_storage tideline_sim tideline_protocol ${CMAKE_DL_LIBS})

add_executable(tideline-storage-sim program/main.cc)
target_link_libraries(tideline-storage-sim PRIVATE tideline_storage_sim CLI11::CLI11)

add_component_test(storage_sim tideline_storage_sim)
add_dependencies(storage_sim_test tideline-storage-sim)
target_compile_definitions(storage_sim_test PRIVATE TIDELINE_STORAGE_SIM="$<TARGET_FILE:tideline-storage-sim>")

add_test(NAME StorageSimulation.Seeds COMMAND tideline-storage-sim --jobs 4 --count 150 --require-coverage)
set_tests_properties(StorageSimulation.Seeds PROPERTIES LABELS storage_sim TIMEOUT 900 PROCESSORS 4)
