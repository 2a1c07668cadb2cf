find_package(Protobuf REQUIRED GLOBAL)
find_package(gRPC CONFIG REQUIRED GLOBAL)

# Defines the library `target` from <stem>.proto for each further argument. Its headers are "<stem>.pb.h" and
# "<stem>.grpc.pb.h".
function(add_proto_library target)
  add_library(${target} STATIC)
  foreach(stem IN LISTS ARGN)
    set(prefix ${CMAKE_CURRENT_BINARY_DIR}/${stem})
    set(generated_files ${prefix}.pb.cc ${prefix}.pb.h ${prefix}.grpc.pb.cc ${prefix}.grpc.pb.h)
    add_custom_command(
      OUTPUT ${generated_files}
      COMMAND protobuf::protoc --proto_path=${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=${CMAKE_CURRENT_BINARY_DIR}
              --grpc_out=${CMAKE_CURRENT_BINARY_DIR} --plugin=protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin>
              ${stem}.proto
      DEPENDS ${stem}.proto)
    target_sources(${target} PRIVATE ${generated_files})
  endforeach()
  target_include_directories(${target} SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf gRPC::grpc++)
endfunction()

add_proto_library(tideline_proto tideline/v1/tideline tideline/v1/feed)
add_proto_library(tideline_health_proto grpc/health/v1/health)
add_proto_library(tideline_diagnostics_proto tideline/v1/diagnostics)
add_proto_library(tideline_replica_proto tideline/v1/replica)
add_proto_library(tideline_topology_proto tideline/v1/topology)
add_proto_library(tideline_retention_proto tideline/v1/retention)
