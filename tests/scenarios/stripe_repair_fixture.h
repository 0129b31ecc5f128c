#pragma once

#include "scenarios/scenario.h"
#include "server/fragments/service/fragment_chunks.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {

// One file of stripes with 2 + 2 fragments by default.
class StripeRepairTest : public testing::Test {
 protected:
  static constexpr uint64_t kBatchBytes = 4 * kKiB;

  void start_cluster(size_t server_count, uint64_t batch_count = 40, uint32_t data_count = 2) {
    ClusterOptions options{.server_count = server_count, .client_count = 2};
    options.manager.replacement_timeout = 20s;
    options.server.collection = collection_options;
    options.manager.stripes.max_data_count = data_count;
    options.manager.stripes.spare_domain_count = spare_domain_count;
    options.manager.stripes.min_stripe_bytes = kKiB;
    options.manager.stripes.min_fragment_bytes = kKiB;
    options.disk = disk_options;
    options.disk.store.payload_cache_bytes = options.disk.store.read_cache_bytes = cache_bytes;
    cluster = std::make_unique<SimulatedCluster>(options);
    administrator = std::make_unique<ClusterOperator>(*cluster);
    ASSERT_OK(cluster->connect_clients());
    file = std::make_unique<ScriptedFile>(*cluster, 0, "survey");
    for (; file_size < batch_count * kBatchBytes; file_size += kBatchBytes) {
      ASSERT_OK(save_range(*file, {file_size, file_size + kBatchBytes}));
    }
  }

  Status verify_file() {
    SEAMFS_RETURN_IF_ERROR(cluster->connect_client(1));
    ScriptedFile reader(*cluster, 1, "survey");
    return verify_range(reader, {0, file_size});
  }

  Status wait_for_repair() {
    cluster->run_for(2s);
    if (!cluster->wait_for_full_replication()) return make_error(ETIME, "no full redundancy");
    SEAMFS_RETURN_IF_ERROR(check_replicas(*cluster));
    return verify_file();
  }

  size_t count_fragments(TargetId target) {
    size_t count = 0;
    for (const auto& [address, fragments] : read_stored_stripes(*cluster)) {
      count += std::ranges::count(fragments, target, &StoredFragment::holder);
    }
    return count;
  }

  uint64_t sum_statistic(uint64_t (wire::TargetStatistics::*get_value)() const) {
    cluster->run_for(1s);
    const wire::ClusterStatus status = administrator->get_status();
    uint64_t sum = 0;
    for (const auto& [id, statistics] : status.target_statistics())
      sum += (statistics.*get_value)();
    return sum;
  }

  // Returns the removed disk.
  DiskImage swap_disk(size_t server, DiskImage image = {}) {
    cluster->stop_server(server);
    DiskImage removed = cluster->get_disk(server).get_image();
    cluster->get_disk(server).restore_image(std::move(image));
    cluster->start_server(server);
    return removed;
  }

  void drain_server(ServerId server) {
    wire::ManagerRequest request;
    request.mutable_set_draining()->set_server(server);
    request.mutable_set_draining()->set_is_draining(true);
    cluster->send_admin_request(request);
  }

  // Replaces three disks, one at a time for the groups, while no fragment is rebuilt.
  std::vector<DiskImage> remove_three_disks() {
    const HoldId hold = cluster->get_fabric().hold_messages(
        [](const MessageView& message) { return message.header.has_fragment_requests(); });
    std::vector<DiskImage> disks;
    for (size_t server = 0; server < 3; ++server) {
      disks.push_back(swap_disk(server));
      cluster->run_for(5s);
    }
    cluster->get_fabric().release_messages(hold);
    cluster->run_for(10s);
    return disks;
  }

  // The first fragment's disk is replaced, and the others arrive when the set has been repaired.
  void write_with_delayed_fragments() {
    start_cluster(4, /*batch_count=*/1);
    TargetId victim = 0;
    while (std::ranges::count(file->get_group(0).targets(), victim) > 0) ++victim;
    const HoldId hold = cluster->get_fabric().hold_messages([victim](const MessageView& message) {
      return message.source == "client-0" && message.destination != get_server_name(victim) &&
             message.header.has_fragment_requests();
    });
    ASSERT_OK(write_range(*file, {0, kBatchBytes}));
    const auto sync = file->start_sync();
    cluster->run_for(50ms);
    swap_disk(victim);
    ASSERT_TRUE(cluster->wait_for_full_replication());
    cluster->get_fabric().release_messages(hold);
    ASSERT_OK(sync.wait_for_result());
  }

  // Stores `source` on `target` too.
  void copy_fragment(const stripe::StripeAddress& address, const StoredFragment& source,
                     TargetId target) {
    cluster->get_target(target).node.get_runtime().run_exclusive([&] {
      cluster->get_store(target).append(
          fragments::make_fragment_mutation(address, source.data->version.epoch, source.shape,
                                            source.data->extents),
          [] {});
    });
  }

  uint32_t spare_domain_count = 0;
  uint64_t cache_bytes = kKiB;
  SimulatedDiskOptions disk_options;
  CollectionOptions collection_options;
  std::unique_ptr<SimulatedCluster> cluster;
  std::unique_ptr<ClusterOperator> administrator;
  std::unique_ptr<ScriptedFile> file;
  uint64_t file_size = 0;
};

}  // namespace seamfs::simulation
