seamfs_add_library(seamfs_simulation seamfs_simulation_cluster seamfs_simulation_model)
add_executable(seamfs_simulator main.cc)
target_link_libraries(seamfs_simulator PRIVATE seamfs_simulation)

add_test(NAME simulator.fixed_seeds COMMAND seamfs_simulator --seeds 1..500 --jobs 6)
add_test(NAME simulator.metadata_loss
         COMMAND seamfs_simulator --faults metadata_loss --seeds 1..1000 --jobs 6)
add_test(NAME simulator.beyond_fault_model
         COMMAND seamfs_simulator --mode beyond --seeds 1..300 --jobs 6)
add_test(NAME simulator.seeds_that_failed
         COMMAND seamfs_simulator --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/failed_seeds.txt --jobs 2)
add_test(NAME simulator.absent_managers
         COMMAND seamfs_simulator --seeds 1..40 --faults manager_absence --jobs 2)
add_test(NAME simulator.determinism
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_determinism.sh $<TARGET_FILE:seamfs_simulator>)

# Each RULE:FAULTS entry searches for a seed that fails without the rule and passes with it. FAULTS
# selects the kinds of faults that expose the rule soonest.
if(NOT SEAMFS_SANITIZERS)
  foreach(entry C2:none C3:none C4:none C6:none L2:none L3:none L3.order:none L3.version:none
                L4:client_ L5:eviction L6:client_isolation L7:server_crash L8:stall M3: P7:full_disk
                R2:stale_primary R3:stale_primary L6.server:stale_primary M1:stale_manager
                M1.guard:manager_pause
                P8:bit_rot R1:crash R4:disk R5:triggered T1:none
                L7.declare: L10.relay:manager_absence L11:manager_absence
                S2: S4.keep:crash)
    string(REGEX MATCH "^(.*):(.*)$" entry ${entry})
    if(CMAKE_MATCH_2)
      set(fault_arguments --faults ${CMAKE_MATCH_2})
    else()
      set(fault_arguments)
    endif()
    add_test(NAME simulator.fails_without_${CMAKE_MATCH_1}
             COMMAND seamfs_simulator --disable-rule ${CMAKE_MATCH_1} --expect-failure
                     --seeds 1..30000 --jobs 2 ${fault_arguments})
  endforeach()
  foreach(rule R6.identity R6.version R7 R8)
    add_test(NAME simulator.fails_without_${rule}
             COMMAND seamfs_simulator --mode beyond --disable-rule ${rule} --expect-failure
                     --seeds 1..30000 --jobs 2 --faults none)
  endforeach()
endif()

# Two recoveries that disagree on a file's layout; the last, a repair while most members are down.
foreach(seed 7003528 7057156 7072952 7060007)
  add_test(NAME simulator.beyond_seed_${seed} COMMAND seamfs_simulator --mode beyond --seed ${seed})
endforeach()
