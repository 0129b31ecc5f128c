cmake_minimum_required(VERSION 3.25)
project(seamfs VERSION 0.4.0 LANGUAGES C CXX)

option(SEAMFS_BUILD_SERVER "Build the server, the manager and the commands that deploy them" ON)
option(SEAMFS_BUILD_TESTS "Build the tests, with the hooks of common/test_hooks.h" OFF)
option(SEAMFS_PRECOMPILE_HEADERS "Precompile the headers of the libraries and the messages" OFF)
set(SEAMFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
# Relative paths let all checkouts share one compiler cache.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
    CCACHE_DEPEND=1 CCACHE_INODECACHE=1 CCACHE_MAXSIZE=20G
    CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_ctime,include_file_mtime ccache)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
add_compile_definitions(SEAMFS_VERSION="${PROJECT_VERSION}")
if(SEAMFS_SANITIZERS)
  add_compile_options(-fsanitize=${SEAMFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${SEAMFS_SANITIZERS})
  # Relocating the sanitizers' tables would cost each process 200 MB of private memory.
  add_link_options($<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:-no-pie>)
endif()
if(SEAMFS_SANITIZERS STREQUAL thread AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  add_compile_options(-Wno-tsan)  # Asio uses atomic_thread_fence, which TSan ignores.
endif()
if(SEAMFS_BUILD_TESTS)
  add_compile_definitions(SEAMFS_TEST_HOOKS)
  enable_testing()
  find_package(GTest REQUIRED)
  add_custom_target(fuzzers)
endif()

include(GNUInstallDirs)
include(cmake/targets.cmake)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Protobuf REQUIRED)
find_package(absl REQUIRED)
find_package(spdlog REQUIRED)

# Every target that includes Asio must link this. Asio 1.22 detects aligned_alloc only if a standard
# header precedes it, so translation units would disagree on its allocator. It also does not detect
# the coroutine support of Clang 19.
add_library(seamfs_asio INTERFACE)
target_compile_definitions(seamfs_asio INTERFACE ASIO_DISABLE_STD_ALIGNED_ALLOC ASIO_HAS_CO_AWAIT=1
                           ASIO_HAS_STD_COROUTINE=1)

if(SEAMFS_PRECOMPILE_HEADERS)
  include(cmake/precompiled_header.cmake)
endif()
if(NOT SEAMFS_BUILD_SERVER)
  set(excluded_directories server manager tools/daemon tools/deployment)
endif()
seamfs_add_subdirectories(src ${excluded_directories})
add_subdirectory(bench)
add_subdirectory(examples)
add_subdirectory(packaging)
add_subdirectory(python)
if(SEAMFS_BUILD_TESTS)
  seamfs_add_subdirectories(tests)
endif()
