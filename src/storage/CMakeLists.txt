find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
add_component(storage tideline_model spdlog::spdlog PkgConfig::isal
              Threads::Threads)
