# The tests build their own copy. This target lets clang-tidy check the source.
add_library(file_faults OBJECT file_faults.c)
target_compile_definitions(file_faults PRIVATE _GNU_SOURCE)
