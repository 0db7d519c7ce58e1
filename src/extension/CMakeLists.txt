add_module(extension MODULES scan placement ingest LIBRARIES absl::flat_hash_map)

foreach(python_path decimal_correction.py csv/read_csv_method.py)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${python_path})
    file(READ ${python_path} python_source)
    cmake_path(GET python_path STEM python_name)
    file(CONFIGURE OUTPUT ${python_name}.inc CONTENT "R\"python(@python_source@)python\"\n" @ONLY)
endforeach()
set_source_files_properties(python_host.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})

add_duckdb_extension(duckdb_extension splitplan main.cpp splitplan_extension)

# scripts/package.sh installs it as the extension. It needs only the host's C++ runtime.
add_library(extension_loader MODULE loader/main.cpp)
target_link_libraries(extension_loader PRIVATE ${CMAKE_DL_LIBS})
add_dependencies(duckdb_extension extension_loader)
