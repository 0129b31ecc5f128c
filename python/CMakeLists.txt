# Other distributions have no directory that every version of Python searches, and use the wheel.
if(CPACK_GENERATOR STREQUAL DEB)
  install(DIRECTORY seamfs DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)

  # fsspec finds the driver by this entry point, which pyproject.toml declares for the wheel.
  file(CONFIGURE OUTPUT seamfs.egg-info/PKG-INFO
       CONTENT "Metadata-Version: 2.1\nName: seamfs\nVersion: ${PROJECT_VERSION}\n")
  file(CONFIGURE OUTPUT seamfs.egg-info/entry_points.txt
       CONTENT "[fsspec.specs]\nseamfs = seamfs.fsspec:SeamFileSystem\n")
  install(DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/seamfs.egg-info DESTINATION lib/python3/dist-packages)
endif()
