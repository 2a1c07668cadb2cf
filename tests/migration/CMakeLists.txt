# The tests migrate the directories that the released programs have written.
file(GLOB archives CONFIGURE_DEPENDS ../promises/fixtures/*.tar.xz)
foreach(archive IN LISTS archives)
  cmake_path(GET archive STEM release)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/fixtures/${release})
endforeach()

add_component_test(migration tideline_migration tideline_config tideline_storage_sim)
target_sources(migration_test PRIVATE ../storage/test_node.cc)
target_compile_definitions(migration_test PRIVATE TIDELINE_FIXTURES="${CMAKE_CURRENT_BINARY_DIR}/fixtures")
