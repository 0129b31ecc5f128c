#pragma once

#include <gmock/gmock.h>

#include "scenarios/scenario.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {

// One file in one group. Small writes are inline, and those of 4 KiB are stripes.
class ReplicaIntegrityTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kInlineBytes = 100;
  static constexpr uint64_t kStripedBytes = 4 * kKiB;

  explicit ReplicaIntegrityTest(const ClusterOptions& options = make_options())
      : cluster(options) {}

  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = 4, .client_count = 1};
    options.manager.group_count = 1;
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
    options.server.tail_limits.max_bytes_for_absent_members = 0;  // Each absence causes a resync.
    options.disk.index_miss_percent = 1;
    options.disk.store.packing.cache_bytes = 16 * kMiB;
    options.disk.store.scrub_interval = 10'000h;
    return options;
  }

  static ByteRange get_range(uint64_t chunk_index, uint64_t size) {
    return {chunk_index * kChunkBytes, chunk_index * kChunkBytes + size};
  }

  void save_chunks(uint64_t chunk_count, uint64_t size) {
    for (uint64_t index = 0; index < chunk_count; ++index) {
      ASSERT_OK(save_range(file, get_range(index, size)));
    }
    primary = file.get_group(0).primary();
    backup = file.get_group(0).targets(2);
    other_backup = file.get_group(0).targets(1);
    inode = cluster.get_store(primary).list_files(0, 0, 1).at(0).inode;
    test_hooks::path_counts.clear();
  }

  // Bypasses replication.
  void change_store(TargetId target, Mutation mutation) {
    mutation.sets_group_version = false;
    mutation.inode = inode;
    cluster.get_target(target).node.get_runtime().run_exclusive(
        [&] { cluster.get_store(target).append(mutation, [] {}); });
  }

  // Rewrites the primary's listing pages as they leave it.
  void omit_from_listings(uint64_t chunk_index, int page_count) {
    remaining_omission_count = page_count;
    cluster.add_message_observer([this, chunk_index](const MessageView& message) {
      for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
        if (!item.has_page() || remaining_omission_count == 0) continue;
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
        auto& page = const_cast<wire::ListingPage&>(item.page());
        const auto omitted = std::ranges::find_if(page.items(), [chunk_index](const auto& listed) {
          return listed.key().position() == chunk_index + 1;
        });
        if (omitted == page.items().end()) continue;
        --remaining_omission_count;
        page.mutable_items()->erase(omitted);
      }
    });
  }

  void start_resync(bool is_disk_empty) {
    cluster.stop_server(backup);
    ASSERT_OK(save_range(file, get_range(0, kInlineBytes)));
    if (is_disk_empty) cluster.get_disk(backup).restore_image({});
    cluster.start_server(backup);
  }

  std::vector<InodeId> list_inconsistent_inodes() {
    const wire::ClusterStatus status = administrator.get_status();
    return {status.inconsistent_inodes().begin(), status.inconsistent_inodes().end()};
  }

  void start_scrub() {
    wire::ManagerRequest request;
    request.mutable_start_scrub();
    cluster.send_admin_request(request);
  }

  std::vector<InodeId> run_scrub() {
    start_scrub();
    cluster.run_for(10s);
    return list_inconsistent_inodes();
  }

  void restart_servers() {
    for (size_t server = 0; server < cluster.get_server_count(); ++server)
      cluster.start_server(server);
    cluster.run_for(15s);
  }

  void stop_backup_for_maintenance() {
    wire::ManagerRequest request;
    request.mutable_set_maintenance()->add_servers(backup);
    request.mutable_set_maintenance()->set_duration_s(3600);
    cluster.send_admin_request(request);
    cluster.stop_server(backup);
  }

  // The fourth server becomes a holder. While `backup` is absent, `other_backup` stays one.
  void drain_other_backup() {
    wire::ManagerRequest request;
    request.mutable_set_draining()->set_server(other_backup);
    request.mutable_set_draining()->set_is_draining(true);
    cluster.send_admin_request(request);
  }

  // Restarts the servers on copies that have no history yet, like those of formats 1 to 3.
  void migrate_from_format3(const wire::Format3Truncates& truncates = {}) {
    cluster.run_for(2s);
    for (const TargetId target : cluster.get_map().groups.at(0).targets()) {
      if (!cluster.is_target_ready(target)) continue;
      wire::ReplicaMetadata metadata;
      ASSERT_TRUE(metadata.ParseFromString(cluster.get_store(target).get_group_metadata(0)));
      metadata.clear_history();
      *metadata.mutable_format3_truncates() = truncates;
      change_store(target, {.kind = Mutation::Kind::kSetGroupMetadata,
                            .group_metadata = metadata.SerializeAsString()});
    }
    cluster.run_for(1s);
    for (size_t server = 0; server < cluster.get_server_count(); ++server) {
      if (cluster.is_target_ready(server)) cluster.start_server(server);
    }
    cluster.run_for(5s);
  }

  void delete_chunks(TargetId target, ByteRange indexes) {
    for (uint64_t index = indexes.begin; index < indexes.end; ++index) {
      change_store(target, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = index});
    }
  }

  // Returns a handle of a new client, which has nothing in its cache.
  ScriptedFile open_reader() {
    EXPECT_TRUE(cluster.connect_client(1));
    return {cluster, 1, file.get_inode()};
  }

  SimulatedCluster cluster;
  ClusterOperator administrator{cluster};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
  TargetId primary = 0;
  TargetId backup = 0;
  TargetId other_backup = 0;
  InodeId inode = 0;
  int remaining_omission_count = 0;
};

}  // namespace seamfs::simulation
