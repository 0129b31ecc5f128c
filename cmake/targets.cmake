# Adds every directory below `parent` that has a CMakeLists.txt. Further arguments are
# subdirectories to omit.
function(seamfs_add_subdirectories parent)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${parent}/CMakeLists.txt)
  foreach(excluded_directory ${ARGN})
    list(FILTER list_files EXCLUDE REGEX "/${parent}/${excluded_directory}/([a-z]+/)?CMakeLists.txt$")
  endforeach()
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Makes the target `name` use the precompiled header, if that is enabled.
function(seamfs_use_precompiled_header name)
  set(independent_targets "^seamfs_(common|protocol|store|config|command|metrics)$")
  if(SEAMFS_PRECOMPILE_HEADERS AND NOT name MATCHES ${independent_targets})
    target_precompile_headers(${name} REUSE_FROM seamfs_precompiled_header)
    target_link_libraries(${name} PRIVATE seamfs_protocol)
    # The header's code model must equal the target's, which is -fPIE for a program.
    set_target_properties(${name} PROPERTIES POSITION_INDEPENDENT_CODE OFF)
    target_compile_options(${name} PRIVATE -fPIC -fpch-preprocess)
  endif()
endfunction()

# Builds the current directory's sources as the static library `name`. Further arguments are
# its dependencies. RECURSIVE includes the sources of subdirectories.
function(seamfs_add_library name)
  cmake_parse_arguments(argument RECURSIVE "" "" ${ARGN})
  if(argument_RECURSIVE)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  else()
    file(GLOB sources CONFIGURE_DEPENDS *.cc)
  endif()
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|/main|_main)\\.cc$")
  add_library(${name} STATIC ${sources})
  target_link_libraries(${name} PUBLIC ${argument_UNPARSED_ARGUMENTS})
  seamfs_use_precompiled_header(${name})
endfunction()

# Builds the current directory's *_test.cc files as the GoogleTest program `name`. Further
# arguments are its dependencies.
function(seamfs_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name} ${sources} ${PROJECT_SOURCE_DIR}/tests/shared/common/test_setup.cc)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  seamfs_use_precompiled_header(${name})
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endfunction()

# Adds a test that passes if the test `filter` of the GoogleTest program `program` fails while
# SEAMFS_RULE(`rule`) is false.
function(seamfs_add_rule_test rule program filter)
  add_test(NAME ${program}.fails_without_${rule} COMMAND ${program} --gtest_filter=${filter})
  set_tests_properties(
    ${program}.fails_without_${rule} PROPERTIES ENVIRONMENT SEAMFS_DISABLED_RULE=${rule}
                                                PASS_REGULAR_EXPRESSION "1 FAILED TEST")
endfunction()

# Builds `name`.cc, or `name`_fuzzer.cc, as a libFuzzer target with a short test run. Further
# arguments are its dependencies. Other presets than `fuzz` only compile it.
function(seamfs_add_fuzzer name)
  string(REGEX REPLACE "(_fuzzer)+$" "_fuzzer" name ${name}_fuzzer)
  if(SEAMFS_SANITIZERS MATCHES fuzzer)
    add_executable(${name} ${name}.cc)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_test(NAME ${name} COMMAND ${name} -max_total_time=20)
    add_dependencies(fuzzers ${name})
  else()
    add_library(${name} OBJECT ${name}.cc)
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()
