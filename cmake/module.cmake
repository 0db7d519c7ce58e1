add_custom_target(unit_tests)

# Defines the static library splitplan_<name> from the sources in the current directory, and the test executable
# <name>_test from tests/unit/<name>/.
#
# MODULES lists the splitplan modules that it depends on, LIBRARIES the external ones. Each module has its own include
# root, so including a header of a module that is not a dependency fails to compile.
#
# Several sources share a translation unit, so a name in an anonymous namespace must be unique within its module.
function(add_module name)
    cmake_parse_arguments(MODULE "" "" "MODULES;LIBRARIES" ${ARGN})
    list(TRANSFORM MODULE_MODULES PREPEND splitplan_)
    foreach(dependency ${MODULE_MODULES})
        if(NOT TARGET ${dependency})
            message(FATAL_ERROR "Module ${name} cannot depend on ${dependency}, which is not a lower module")
        endif()
    endforeach()

    set(include_root ${CMAKE_BINARY_DIR}/include/${name})
    file(MAKE_DIRECTORY ${include_root})
    file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${name} SYMBOLIC)

    file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.hpp)
    list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
    add_library(splitplan_${name} STATIC ${sources} CMakeLists.txt)
    set_target_properties(splitplan_${name} PROPERTIES LINKER_LANGUAGE CXX UNITY_BUILD ON)
    target_include_directories(splitplan_${name} PUBLIC ${include_root})
    target_link_libraries(splitplan_${name} PUBLIC ${MODULE_MODULES} ${MODULE_LIBRARIES})

    file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cpp)
    if(test_sources)
        add_executable(${name}_test ${test_sources} ${PROJECT_SOURCE_DIR}/tests/unit/sanitizer_defaults.cpp)
        target_link_options(${name}_test PRIVATE LINKER:--export-dynamic-symbol=__?san_default_*)
        add_dependencies(unit_tests ${name}_test)
        set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests UNITY_BUILD ON)
        target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
        target_link_libraries(${name}_test PRIVATE splitplan_${name} GTest::gmock_main)
    endif()
endfunction()
