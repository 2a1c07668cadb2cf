find_package(rapidcheck REQUIRED GLOBAL)
add_component_test(storage tideline_storage rapidcheck rapidcheck_gtest)

# Not built by default: ninja -C build storage_benchmark
find_package(CLI11 REQUIRED GLOBAL)
add_executable(storage_benchmark EXCLUDE_FROM_ALL benchmark/storage_benchmark.cc)
target_link_libraries(storage_benchmark PRIVATE tideline_storage CLI11::CLI11)
if(NOT TIDELINE_SANITIZER)
  # The server's allocator.
  find_package(mimalloc REQUIRED GLOBAL)
  target_link_options(storage_benchmark PRIVATE "LINKER:--push-state,--no-as-needed,$<TARGET_FILE:mimalloc>,--pop-state")
endif()
