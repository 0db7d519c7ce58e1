file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
add_library(splitplan_proto STATIC)
set_target_properties(splitplan_proto PROPERTIES UNITY_BUILD ON)
target_link_libraries(splitplan_proto PUBLIC protobuf::libprotobuf gRPC::grpc++)
target_include_directories(splitplan_proto SYSTEM PUBLIC ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/generated)

foreach(proto_file ${proto_files})
    cmake_path(GET proto_file STEM stem)
    set(prefix ${CMAKE_BINARY_DIR}/generated/proto/${stem})
    set(outputs ${prefix}.pb.cc ${prefix}.pb.h ${prefix}.grpc.pb.cc ${prefix}.grpc.pb.h)
    add_custom_command(OUTPUT ${outputs} DEPENDS ${proto_file}
        COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out=${CMAKE_BINARY_DIR}/generated
                --grpc_out=${CMAKE_BINARY_DIR}/generated
                --plugin=protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin> ${proto_file})
    target_sources(splitplan_proto PRIVATE ${outputs})
    # Unlike the services, the messages of different files have equal file-local names.
    set_source_files_properties(${prefix}.pb.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endforeach()
