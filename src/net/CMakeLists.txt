find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
add_component(net tideline_base tideline_model absl::strings OpenSSL::SSL spdlog::spdlog PkgConfig::isal
              Threads::Threads)
