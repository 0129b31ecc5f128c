#pragma once

#include "scenarios/scenario.h"

namespace seamfs::simulation {

// Two writers and a reader of one file, in one group, with a round trip of 2 ms. Every flush of
// 1 KiB or more becomes a stripe, unless there are only three servers.
struct LookupScenario {
  static constexpr size_t kReader = 2;
  static constexpr Duration kRoundTrip = 2ms;

  explicit LookupScenario(size_t server_count = 8, uint32_t group_count = 1)
      : cluster({.server_count = server_count,
                 .network = {.min_latency = kRoundTrip / 2, .max_latency = kRoundTrip / 2},
                 .manager = {.group_count = group_count,
                             .stripes = {.is_enabled = true,
                                         .parity_count = 2,
                                         .max_data_count = 2,
                                         .min_stripe_bytes = kKiB,
                                         .min_fragment_bytes = kKiB}}}) {
    cluster.add_message_observer([this](const MessageView& message) {
      if (message.destination == get_client_name(kReader)) received_bytes += message.payload_bytes;
      if (message.source != get_client_name(kReader)) return;
      get_count += message.header.fragment_requests().requests_size();
      for (const wire::DataRequest& request : message.header.client_batch().requests()) {
        lookup_count += request.has_lookup() ? 1 : 0;
        size_request_count += request.has_size() ? 1 : 0;
        range_count += request.lookup().offsets_size();
      }
    });
  }

  void hint_writes(const ScriptedFile& file, size_t node, const StridedRange& pattern) {
    cluster.get_client_node(node).get_runtime().run_exclusive(
        [&] { cluster.get_client(node).hint_writes(file.get_handle(), pattern); });
    cluster.run_for(10ms);
  }

  [[nodiscard]] TargetId get_primary() const { return writer.get_group(0).primary(); }

  SimulatedCluster cluster;
  Fabric& fabric = cluster.get_fabric();
  const Status connection_status = cluster.connect_clients();
  ScriptedFile writer{cluster, 0, "survey"};
  ScriptedFile second_writer{cluster, 1, "survey"};
  ScriptedFile reader{cluster, kReader, "survey"};
  // Of the reader.
  size_t lookup_count = 0;
  size_t range_count = 0;
  size_t get_count = 0;
  size_t size_request_count = 0;
  uint64_t received_bytes = 0;
};

}  // namespace seamfs::simulation
