add_executable(call_latency call_latency.cc)
target_link_libraries(call_latency PRIVATE seamfs spdlog::spdlog)

add_executable(client_fleet client_fleet.cc)
target_link_libraries(client_fleet PRIVATE seamfs spdlog::spdlog)

add_executable(byte_roofline byte_roofline.cc)
target_link_libraries(byte_roofline PRIVATE seamfs_rpc seamfs_stripe seamfs_asio)

add_executable(fragment_load fragment_load.cc)
target_link_libraries(fragment_load PRIVATE seamfs_api)

add_executable(index_load index_load.cc)
target_link_libraries(index_load PRIVATE seamfs_api)

add_executable(delay_relay delay_relay.cc)

if(SEAMFS_BUILD_SERVER)
  add_executable(mock_fleet mock_fleet.cc)
  target_link_libraries(mock_fleet PRIVATE seamfs_daemon)

  add_executable(add_tombstones add_tombstones.cc)
  target_link_libraries(add_tombstones PRIVATE seamfs_manager)
endif()
