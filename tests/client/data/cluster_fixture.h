#pragma once

#include <gtest/gtest.h>

#include "simulation/cluster/scripted_file.h"

namespace seamfs::simulation {

// Three clients with one handle each on one file of a simulated cluster.
class ClientClusterTest : public testing::Test {
 protected:
  explicit ClientClusterTest(uint64_t cache_bytes = 64 * kMiB)
      : cluster({.manager = {.group_count = 6}, .client = {.cache_bytes = cache_bytes}}) {}

  void SetUp() override {
    ASSERT_TRUE(cluster.connect_clients());
    for (size_t index = 0; index < 3; ++index) files.emplace_back(cluster, index, "survey");
  }

  ClientStatistics get_statistics(size_t index) {
    return cluster.get_client(index).get_statistics();
  }

  // Holds the messages of client `index` that contain a request for which `matches` is true.
  HoldId hold_requests(size_t index, std::function<bool(const wire::DataRequest&)> matches) {
    return cluster.get_fabric().hold_messages([index, matches](const MessageView& message) {
      return message.source == get_client_name(index) &&
             std::ranges::any_of(message.header.client_batch().requests(), matches);
    });
  }

  HoldId hold_responses(size_t index, std::function<bool(const wire::DataResponse&)> matches) {
    return cluster.get_fabric().hold_messages([index, matches](const MessageView& message) {
      return message.destination == get_client_name(index) &&
             std::ranges::any_of(message.header.server_batch().responses(), matches);
    });
  }

  void wait_until_held(HoldId hold) {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  }

  SimulatedCluster cluster;
  std::vector<ScriptedFile> files;
};

inline std::string generate_bytes(uint64_t seed, size_t size) {
  Random random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.draw_integer(1, 255));
  return bytes;
}

}  // namespace seamfs::simulation
