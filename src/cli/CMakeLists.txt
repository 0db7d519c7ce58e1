add_module(cli MODULES coordinator deploy LIBRARIES CLI11::CLI11 prometheus-cpp::pull)
target_include_directories(splitplan_cli PRIVATE ${CMAKE_BINARY_DIR}/include/gateway)

add_executable(splitplan-main main.cpp)
target_link_libraries(splitplan-main PRIVATE splitplan_cli)
set_target_properties(splitplan-main PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/libexec)

add_dependencies(splitplan-main garage_preload)

add_duckdb_extension(shell_extension splitplan_shell shell_extension/main.cpp duckdb)
target_include_directories(shell_extension PRIVATE ${CMAKE_BINARY_DIR}/include/cli
    ${CMAKE_BINARY_DIR}/include/extension)
target_sources(shell_extension PRIVATE shell_extension/format_check.cpp)

add_executable(splitplan-sql script_runner/main.cpp script_runner/result_writer.cpp)
target_include_directories(splitplan-sql PRIVATE ${CMAKE_BINARY_DIR}/include/cli)
target_link_libraries(splitplan-sql PRIVATE duckdb)
set_target_properties(splitplan-sql PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/libexec UNITY_BUILD ON)

# Loading the modules' libraries would double the start-up time of `splitplan sql`, so this compiles what it needs.
add_executable(splitplan entry_point/main.cpp command_line.cpp script_inspection.cpp sql_command.cpp
    ../deploy/installation.cpp ../base/error.cpp ../base/file.cpp)
target_link_libraries(splitplan PRIVATE $<COMPILE_ONLY:splitplan_cli> Threads::Threads)
target_link_options(splitplan PRIVATE -static-libstdc++ -static-libgcc)
add_dependencies(splitplan splitplan-main splitplan-sql splitplan-gateway shell_extension)

file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/libexec)
foreach(program duckdb etcd etcdctl garage)
    find_program(${program}_path ${program} REQUIRED)
    file(CREATE_LINK ${${program}_path} ${CMAKE_BINARY_DIR}/libexec/${program} SYMBOLIC)
endforeach()
