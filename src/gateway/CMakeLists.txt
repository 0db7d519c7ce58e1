# The gateway loads the extension as any client does. A second copy of the protobuf messages would abort its process, so
# it compiles the few sources of base that it needs.
add_module(gateway LIBRARIES duckdb OpenSSL::SSL nlohmann_json::nlohmann_json absl::time Threads::Threads)
target_include_directories(splitplan_gateway PUBLIC ${CMAKE_BINARY_DIR}/include/base)
target_sources(splitplan_gateway PRIVATE ../base/error.cpp ../base/file.cpp ../base/shutdown_signal.cpp)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS catalog/pg_catalog.sql catalog/information_schema.sql)
foreach(schema pg_catalog information_schema)
    file(READ catalog/${schema}.sql definitions)
    file(CONFIGURE OUTPUT ${schema}.inc CONTENT "R\"sql(@definitions@)sql\"\n" @ONLY)
endforeach()
target_include_directories(splitplan_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(splitplan-gateway main.cpp)
target_link_libraries(splitplan-gateway PRIVATE splitplan_gateway)
set_target_properties(splitplan-gateway PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/libexec)
