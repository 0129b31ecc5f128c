seamfs_add_library(seamfs_simulation_scale seamfs_simulation_cluster seamfs_simulation_model)
add_executable(seamfs_scale_simulator main.cc)
target_link_libraries(seamfs_scale_simulator PRIVATE seamfs_simulation_scale)
add_test(NAME scale_simulator.small_survey
         COMMAND seamfs_scale_simulator --servers 12 --groups 48 --writers 20 --readers 2
                 --records-per-second 1000)
