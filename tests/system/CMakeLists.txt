add_library(disk_fault_preload MODULE preload/disk_fault_preload.cc)
target_include_directories(disk_fault_preload PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(disk_fault_preload PRIVATE ${CMAKE_DL_LIBS})
# It is also loaded into the shell that launches a server, which has no sanitizer runtime.
target_compile_options(disk_fault_preload PRIVATE -fno-sanitize=all)
target_link_options(disk_fault_preload PRIVATE -fno-sanitize=all)

# A cluster of five sites and its load keep about one core busy, in bursts of more.
set(test_properties PROCESSORS 2)
# Its promise holds while the disks and the CPU keep up, which the load of other tests can prevent.
set(serial_tests ProcessFaultTest.RollingRestartAbortsNothing)
add_component_test(system tideline_chaos tideline_health_proto)
add_dependencies(system_test tideline tideline-next-version disk_fault_preload)
target_compile_definitions(system_test PRIVATE TIDELINE_PROGRAM="$<TARGET_FILE:tideline>"
                                               TIDELINE_NEXT_PROGRAM="$<TARGET_FILE:tideline-next-version>"
                                               TIDELINE_DISK_FAULT_PRELOAD="$<TARGET_FILE:disk_fault_preload>")
