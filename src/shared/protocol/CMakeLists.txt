file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
seamfs_add_library(seamfs_protocol seamfs_common protobuf::libprotobuf)
foreach(proto_file ${proto_files})
  get_filename_component(name ${proto_file} NAME_WE)
  set(output ${CMAKE_BINARY_DIR}/generated/shared/protocol/${name}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${CMAKE_BINARY_DIR}/generated
            ${proto_file}
    DEPENDS ${proto_files})
  target_sources(seamfs_protocol PRIVATE ${output}.cc)
  list(APPEND generated_headers ${output}.h)
endforeach()
add_custom_target(seamfs_generated_headers DEPENDS ${generated_headers})
file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/generated)
target_include_directories(seamfs_protocol SYSTEM PUBLIC ${CMAKE_BINARY_DIR}/generated)
