add_executable(call_latency call_latency.cc)
target_link_libraries(call_latency PRIVATE seamfs spdlog::spdlog)
