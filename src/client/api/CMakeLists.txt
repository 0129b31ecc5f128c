seamfs_add_library(seamfs_api seamfs_filesystem seamfs_config seamfs_rpc)
target_include_directories(seamfs_api PUBLIC ${PROJECT_SOURCE_DIR}/include)

add_library(seamfs SHARED shared/library_logger.cc)
target_link_libraries(seamfs PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,seamfs_api>)
target_include_directories(seamfs PUBLIC ${PROJECT_SOURCE_DIR}/include)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/shared/exports.map)
# nodelete: the destructors of get_thread_instance() may run after dlclose().
target_link_options(seamfs PRIVATE LINKER:--version-script=${version_script} LINKER:--as-needed
                    LINKER:--wrap=_ZN6spdlog18default_logger_rawEv LINKER:-z,nodelete)
set_target_properties(seamfs PROPERTIES VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${version_script})

install(TARGETS seamfs LIBRARY)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/seamfs TYPE INCLUDE)
