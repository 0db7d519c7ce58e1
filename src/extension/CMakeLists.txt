add_module(extension MODULES planner ingest LIBRARIES absl::flat_hash_map)

add_library(duckdb_extension MODULE main.cpp)
target_link_libraries(duckdb_extension PRIVATE splitplan_extension)
target_link_options(duckdb_extension PRIVATE LINKER:--no-undefined LINKER:--exclude-libs,ALL)
set_target_properties(duckdb_extension PROPERTIES PREFIX "" OUTPUT_NAME splitplan SUFFIX .duckdb_extension)

# DuckDB reads a footer of eight NUL-padded 32-byte fields (three unused, ABI, extension version, DuckDB version,
# platform, footer version) and a 256-byte signature, which is empty.
string(REPLACE x86_64 amd64 platform "linux_${CMAKE_SYSTEM_PROCESSOR}")
string(REPLACE aarch64 arm64 platform ${platform})
add_custom_command(TARGET duckdb_extension POST_BUILD VERBATIM
    COMMAND printf "%96s%-32s%-32s%-32s%-32s%-288s" " " CPP v${PROJECT_VERSION} v${DUCKDB_VERSION} ${platform} 4
            | tr " " "\\000" >> $<TARGET_FILE:duckdb_extension>)
