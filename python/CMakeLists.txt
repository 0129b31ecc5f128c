install(DIRECTORY seamfs DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
