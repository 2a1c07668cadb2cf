find_package(absl REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
pkg_check_modules(liblz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
add_component(base absl::inlined_vector absl::flat_hash_map absl::flat_hash_set absl::btree absl::cord
              absl::function_ref absl::int128 absl::status absl::statusor fmt::fmt PkgConfig::xxhash PkgConfig::liblz4)
