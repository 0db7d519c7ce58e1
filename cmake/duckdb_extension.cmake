# Defines `target`, which builds lib/<name>.duckdb_extension from `source` and `library`.
function(add_duckdb_extension target name source library)
    add_library(${target} MODULE ${source})
    target_link_libraries(${target} PRIVATE ${library})
    # Unless libstdc++ comes first, mold resolves the shared libraries' references to it with unrelated objects of the
    # modules' archives, and those would make the extension load the AWS SDK.
    target_link_options(${target} PRIVATE LINKER:--as-needed -lstdc++ LINKER:--no-undefined LINKER:--exclude-libs,ALL)
    set_target_properties(${target} PROPERTIES PREFIX "" OUTPUT_NAME ${name} SUFFIX .duckdb_extension)

    # DuckDB reads a footer of eight NUL-padded 32-byte fields (three unused, ABI, extension version, DuckDB version,
    # platform, footer version) and a 256-byte signature, which is empty.
    string(REPLACE x86_64 amd64 platform "linux_${CMAKE_SYSTEM_PROCESSOR}")
    string(REPLACE aarch64 arm64 platform ${platform})
    add_custom_command(TARGET ${target} POST_BUILD VERBATIM
        COMMAND printf "%96s%-32s%-32s%-32s%-32s%-288s" " " CPP v${PROJECT_VERSION} v${DUCKDB_VERSION} ${platform} 4
                | tr " " "\\000" >> $<TARGET_FILE:${target}>)
endfunction()
