seamfs_add_library(seamfs_simulation seamfs_simulation_cluster seamfs_simulation_model)
add_executable(seamfs_simulator main.cc)
target_link_libraries(seamfs_simulator PRIVATE seamfs_simulation)

# Runs the seeds from 1 to `seed_count`, with the further arguments as options. A sanitized
# simulator is several times as slow, and runs the first quarter.
function(add_seed_sweep name seed_count)
  if(SEAMFS_SANITIZERS)
    math(EXPR seed_count "${seed_count} / 4")
  endif()
  add_test(NAME simulator.${name} COMMAND seamfs_simulator --seeds 1..${seed_count} --jobs 4 ${ARGN})
  set_tests_properties(simulator.${name} PROPERTIES COST ${seed_count} PROCESSORS 4)
endfunction()

add_seed_sweep(fixed_seeds 500)
add_seed_sweep(metadata_loss 1000 --faults metadata_loss)
add_seed_sweep(inode_leases 100 --faults inode_leases)
add_seed_sweep(writer_loss 150 --faults writer_loss)
add_seed_sweep(writer_loss_with_racks 50 --faults writer_loss --racks)
add_seed_sweep(beyond_fault_model 300 --mode beyond)
add_seed_sweep(racks 150 --racks)
add_seed_sweep(five_managers 60 --managers 5)
add_seed_sweep(absent_managers 40 --faults manager_absence)
add_seed_sweep(broken_links 40 --faults links_)
add_seed_sweep(broken_links_with_racks 50 --racks --faults links_to_managers)
add_test(NAME simulator.seeds_that_failed
         COMMAND seamfs_simulator --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/failed_seeds.txt --jobs 6)
add_test(NAME simulator.seeds_that_failed_beyond_fault_model
         COMMAND seamfs_simulator --mode beyond
                 --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/failed_seeds.txt --jobs 6)
add_test(NAME simulator.determinism
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_determinism.sh $<TARGET_FILE:seamfs_simulator>)
set_tests_properties(simulator.seeds_that_failed simulator.seeds_that_failed_beyond_fault_model
                     simulator.determinism PROPERTIES COST 2000)

# Each RULE:FAULTS entry searches for a seed that fails without the rule and passes with it. FAULTS
# selects the kinds of faults that expose the rule soonest.
function(add_rule_searches)
  cmake_parse_arguments(search "" "" "OPTIONS;CONFIGURATIONS" ${ARGN})
  foreach(entry ${search_UNPARSED_ARGUMENTS})
    string(REGEX MATCH "^(.*):(.*)" entry ${entry})
    if(CMAKE_MATCH_2)
      set(fault_arguments --faults ${CMAKE_MATCH_2})
    else()
      set(fault_arguments)
    endif()
    add_test(NAME simulator.fails_without_${CMAKE_MATCH_1}
             COMMAND seamfs_simulator --disable-rule ${CMAKE_MATCH_1} --expect-failure
                     --seeds 1..30000 --jobs 2 ${fault_arguments} ${search_OPTIONS}
             CONFIGURATIONS ${search_CONFIGURATIONS})
  endforeach()
endfunction()

if(NOT SEAMFS_SANITIZERS)
  add_rule_searches(
    C2:none C3:none C4:none C6:none L2:none L3:none L3.order:none
    L4:client_ L5:eviction L7:server_crash M3: C7:full_disk
    L6.server:stale_primary M1.guard:manager_pause
    P7:long_client P8:bit_rot R1:split R4:disk R5:triggered T1:none
    L7.declare: L10.relay:manager_absence L11:manager_absence
    L11.minority:links_to_managers L12:long_client L13.stamp:long_client
    L13.truncate:long_client L16:none
    L15.wait:none L15.drop:none L15.unheld:none L15.crop:none L15.references:none
    L15.drop_written:none L15.unsaved:none L15.expiry: C4.thaw:none
    C8:none C8.crop:none C8.flush:none C8.growth:none
    M11.wait:inode_leases M11.reconnect:inode_leases M11.order:inode_leases
    S2:writer_loss S11:writer_loss S4.keep:crash)
  add_rule_searches(R1.domains:rack_outage OPTIONS --racks)
  add_rule_searches(R6.identity:none R6.version:none R8:none OPTIONS --mode beyond)
  # These need hundreds of seeds, and run only with `ctest -C long`. Scenarios script each of them.
  add_rule_searches(L3.version:none L6:client_isolation L8:stall R2:stale_primary R3:stale_primary
                    M1:stale_manager CONFIGURATIONS long)
  add_rule_searches(R7:none OPTIONS --mode beyond CONFIGURATIONS long)
endif()

# Two recoveries that disagree on a file's layout; the last, a repair while most members are down.
foreach(seed 7003528 7057156 7072952 7060007)
  add_test(NAME simulator.beyond_seed_${seed} COMMAND seamfs_simulator --mode beyond --seed ${seed})
endforeach()

# A client is partitioned from the managers together with all servers that it knows.
add_test(NAME simulator.client_without_relay
         COMMAND seamfs_simulator --seed 462 --faults stale_primary)
