seamfs_add_library(seamfs_simulation_scale seamfs_simulation_cluster seamfs_simulation_model)
add_executable(seamfs_scale_simulator main.cc)
target_link_libraries(seamfs_scale_simulator PRIVATE seamfs_simulation_scale)
add_test(NAME scale_simulator.small_survey
         COMMAND seamfs_scale_simulator --servers 12 --groups 48 --writers 20 --readers 2
                 --records-per-second 1000)
add_test(NAME scale_simulator.rack_loss
         COMMAND seamfs_scale_simulator --servers 12 --racks 6 --groups 12 --writers 4 --readers 1
                 --records-per-second 200 --record-bytes 2048 --fault rack --silent --lead-seconds 1)
