foreach(example write_survey read_survey)
  add_executable(${example} ${example}.c)
  target_link_libraries(${example} PRIVATE seamfs)
  set_target_properties(${example} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endforeach()

install(DIRECTORY ./ DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples USE_SOURCE_PERMISSIONS
        FILES_MATCHING PATTERN *.c PATTERN *.py PATTERN __pycache__ EXCLUDE)
