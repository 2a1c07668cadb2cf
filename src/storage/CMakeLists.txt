find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
add_component(storage tideline_model spdlog::spdlog PkgConfig::isal
              Threads::Threads)

# The migration also converts the protocol's records, on which the rest of the storage does not depend.
file(GLOB_RECURSE migration_sources CONFIGURE_DEPENDS migration/*.cc)
get_target_property(storage_sources tideline_storage SOURCES)
list(REMOVE_ITEM storage_sources ${migration_sources})
set_target_properties(tideline_storage PROPERTIES SOURCES "${storage_sources}")
add_library(tideline_migration STATIC ${migration_sources})
target_link_libraries(tideline_migration PUBLIC tideline_storage tideline_protocol)
