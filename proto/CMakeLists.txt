find_package(Protobuf REQUIRED GLOBAL)
find_package(gRPC CONFIG REQUIRED GLOBAL)

# Include the generated code as "tideline/v1/tideline.pb.h" and "tideline/v1/tideline.grpc.pb.h".
set(generated_prefix ${CMAKE_CURRENT_BINARY_DIR}/tideline/v1/tideline)
set(generated_files ${generated_prefix}.pb.cc ${generated_prefix}.pb.h ${generated_prefix}.grpc.pb.cc
                    ${generated_prefix}.grpc.pb.h)
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc --proto_path=${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=${CMAKE_CURRENT_BINARY_DIR}
          --grpc_out=${CMAKE_CURRENT_BINARY_DIR} --plugin=protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin>
          tideline/v1/tideline.proto
  DEPENDS tideline/v1/tideline.proto)

add_library(tideline_proto STATIC ${generated_files})
target_include_directories(tideline_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
target_link_libraries(tideline_proto PUBLIC protobuf::libprotobuf gRPC::grpc++)
