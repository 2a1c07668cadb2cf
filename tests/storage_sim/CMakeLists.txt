add_component_test(storage_sim tideline_storage_sim)
add_dependencies(storage_sim_test tideline-storage-sim)
target_compile_definitions(storage_sim_test PRIVATE TIDELINE_STORAGE_SIM="$<TARGET_FILE:tideline-storage-sim>")

add_test(NAME StorageSimulation.Seeds COMMAND tideline-storage-sim --jobs 4 --count 150 --require-coverage)
set_tests_properties(StorageSimulation.Seeds PROPERTIES LABELS storage_sim TIMEOUT 900 PROCESSORS 4)
