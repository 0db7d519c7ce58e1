add_module(cli MODULES coordinator worker LIBRARIES absl::crc32c CLI11::CLI11 nlohmann_json::nlohmann_json prometheus-cpp::pull)

add_executable(splitplan main.cpp)
target_link_libraries(splitplan PRIVATE splitplan_cli)

file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/libexec)
foreach(program duckdb etcd etcdctl garage)
    find_program(${program}_path ${program} REQUIRED)
    file(CREATE_LINK ${${program}_path} ${CMAKE_BINARY_DIR}/libexec/${program} SYMBOLIC)
endforeach()
