# scripts/package.sh sets these, so that the program and the library need only glibc.
set(SEAMFS_ARCHIVE_DIRECTORY "" CACHE PATH "Link statically, with the output of build-archives.sh")
set(SEAMFS_SYSROOT "" CACHE PATH "With SEAMFS_ARCHIVE_DIRECTORY, link against this glibc 2.28")
set(SEAMFS_GLIBC_VERSION "" CACHE STRING "Version of the glibc that is linked against")

# Every preset has the target, so that it is linted.
add_library(seamfs_glibc_compatibility OBJECT EXCLUDE_FROM_ALL glibc_compatibility.c)
if(NOT SEAMFS_ARCHIVE_DIRECTORY)
  return()
endif()

set(launcher ${CMAKE_CURRENT_SOURCE_DIR}/link_statically.py)
foreach(target seamfs seamfs_cli)
  set_property(TARGET ${target} PROPERTY CXX_LINKER_LAUNCHER ${launcher}
               --archives=${SEAMFS_ARCHIVE_DIRECTORY}/lib --sysroot=${SEAMFS_SYSROOT})
  set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS ${launcher}
               ${SEAMFS_ARCHIVE_DIRECTORY}/digest)
  if(SEAMFS_SYSROOT)
    target_link_libraries(${target} PRIVATE seamfs_glibc_compatibility)
  endif()
endforeach()

# The Debian packages whose code the binaries contain, and the licenses that their notices refer to.
set(linked_packages libabsl-dev libasio-dev libcivetweb-dev libcli11-dev libcurl4-openssl-dev
    libfmt-dev libfuse3-dev libisal-dev libjemalloc-dev libprotobuf-dev libpugixml-dev libspdlog-dev
    libssl-dev libstdc++6 libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev prometheus-cpp-dev
    libnghttp2-dev zlib1g-dev)
if(IPSEC_MB_LIBRARY)
  list(APPEND linked_packages libipsec-mb-dev)
endif()
if(SEAMFS_BUILD_SERVER)
  list(APPEND linked_packages libbz2-dev libgflags-dev liblz4-dev librocksdb-dev libsnappy-dev
       libutf8proc-dev libzstd-dev)
endif()
list(TRANSFORM linked_packages REPLACE ".+" "doc/\\0/copyright" OUTPUT_VARIABLE notice_files)
set(notices_file ${CMAKE_BINARY_DIR}/THIRD-PARTY-NOTICES)
file(WRITE ${notices_file} "SeamFS contains code of these Debian packages. `apt-get source` gets "
     "their sources, and SeamFS's scripts/package.sh links it with other versions of them.\n")
foreach(notice_file ${notice_files} common-licenses/Apache-2.0 common-licenses/GPL-3
        common-licenses/LGPL-2.1)
  file(READ /usr/share/${notice_file} notice)
  file(APPEND ${notices_file} "\n==== ${notice_file} ====\n\n${notice}")
endforeach()
install(FILES ${notices_file} DESTINATION ${CMAKE_INSTALL_DOCDIR})
