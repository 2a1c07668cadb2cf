find_package(CURL REQUIRED GLOBAL)
find_package(pugixml REQUIRED GLOBAL)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)

add_component(archive tideline_admin tideline_client tideline_server tideline_replica_proto CURL::libcurl
              PkgConfig::sodium pugixml::pugixml absl::time)
