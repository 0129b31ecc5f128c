include(CMakePackageConfigHelpers)

configure_file(seamfs.pc.in seamfs.pc @ONLY)
configure_package_config_file(seamfs-config.cmake.in seamfs-config.cmake
                              INSTALL_DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/seamfs
                              PATH_VARS CMAKE_INSTALL_INCLUDEDIR CMAKE_INSTALL_LIBDIR)
write_basic_package_version_file(seamfs-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/seamfs.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/seamfs-config.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/seamfs-config-version.cmake
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/seamfs)

install(DIRECTORY ../docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR}/docs)
install(FILES ../README.md ../CHANGELOG.md ../LICENSE alerts.yml dashboard.json
        DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES seamfs-copy@.service DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "SeamFS maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed file system for many writers of one file")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS fuse3)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ca-certificates, python3, python3-numpy")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/prerm
                                       ${CMAKE_CURRENT_SOURCE_DIR}/triggers)
if(SEAMFS_BUILD_SERVER)
  install(FILES seamfs-manager@.service seamfs-server@.service DESTINATION lib/systemd/system)
  install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME seamfs.conf)
  string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS ", systemd | systemd-standalone-sysusers")
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst)
  set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
  set(CPACK_DEBIAN_PACKAGE_PROVIDES seamfs-client)
  set(CPACK_DEBIAN_PACKAGE_CONFLICTS seamfs-client)
  set(CPACK_DEBIAN_PACKAGE_REPLACES seamfs-client)
else()
  set(CPACK_PACKAGE_NAME seamfs-client)
  set(CPACK_DEBIAN_PACKAGE_CONFLICTS seamfs)
  set(CPACK_DEBIAN_PACKAGE_REPLACES seamfs)
endif()
include(CPack)
