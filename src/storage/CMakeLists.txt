find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
add_component(storage tideline_model spdlog::spdlog PkgConfig::isal
              Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(table/row_delta.cc PROPERTIES COMPILE_OPTIONS -mssse3)
endif()
