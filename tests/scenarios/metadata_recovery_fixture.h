#pragma once

#include <sys/stat.h>

#include "manager/service/recovery/metadata_image.h"
#include "scenarios/scenario.h"
#include "simulation/cluster/recovery_command.h"

namespace seamfs::simulation {

inline Result<MetadataImage> decode_backup(std::string_view bytes) {
  BackupDecoder decoder;
  decoder.append_bytes(bytes);
  return decoder.take_image();
}

class MetadataRecoveryTest : public testing::Test {
 protected:
  static constexpr ByteRange kRange{0, 5 * kChunkBytes + 100};

  explicit MetadataRecoveryTest(ClusterOptions options = {.client_count = 1})
      : cluster(std::move(options)) {}
  void SetUp() override { ASSERT_OK(cluster.connect_clients()); }

  template <typename T, typename... Parameters, typename... Arguments>
  PendingCall<T> start_call(void (Client::*method)(Parameters...), Arguments... arguments) {
    return start_client_call<T>(cluster, 0, [=](Client& client, Callback<T> callback) {
      (client.*method)(arguments..., std::move(callback));
    });
  }
  PendingCall<CreateResult> start_create(InodeId parent, const std::string& name, uint32_t type) {
    wire::NamespaceRequest::Create request;
    request.set_mode(type | 0755);
    return start_call<CreateResult>(&Client::create, parent, name, request);
  }
  Result<wire::Inode> look_up(InodeId parent, const std::string& name) {
    return start_call<wire::Inode>(&Client::lookup, parent, name).wait_for_result();
  }
  Status remove_entry(const std::string& name, bool is_directory = false) {
    return start_call<void>(&Client::remove, kRootInode, name, is_directory).wait_for_result();
  }
  Status rename_entry(InodeId parent, const std::string& name, InodeId new_parent,
                      const std::string& new_name) {
    wire::NamespaceRequest::Rename request;
    request.set_new_parent(new_parent);
    request.set_new_name(new_name);
    return start_call<void>(&Client::rename, parent, name, request).wait_for_result();
  }

  // Returns the inode number as text, which is the file's name in lost+found.
  std::string save_file(const std::string& name, uint64_t version = 1) {
    ScriptedFile file(cluster, 0, name);
    EXPECT_TRUE(save_range(file, kRange, version));
    EXPECT_TRUE(file.close());
    return std::to_string(file.get_inode().id());
  }
  Status verify_file(const std::string& name, uint64_t version = 1) {
    SEAMFS_RETURN_IF_ERROR(look_up(kRootInode, name));
    ScriptedFile file(cluster, 0, name);
    return verify_range(file, kRange, version);
  }
  Status verify_found_file(const std::string& name, uint64_t version = 1) {
    const auto directory = look_up(kRootInode, "lost+found");
    SEAMFS_RETURN_IF_ERROR(directory);
    SEAMFS_RETURN_IF_ERROR(rename_entry(directory->id(), name, kRootInode, name));
    return verify_file(name, version);
  }

  std::string get_backup(size_t server = 2) {
    cluster.run_for(3s);
    return cluster.get_disk(server).get_image().metadata_files.at("backup");
  }
  void expect_current_backup(size_t server) {
    const auto image = decode_backup(get_backup(server));
    ASSERT_OK(image);
    auto expected_records = cluster.get_metadata().get_contents();
    expected_records.erase(keys::kHead);
    for (auto& [key, value] : expected_records) ASSERT_OK(remove_record_checksum(key, value, true));
    EXPECT_TRUE(image->records == expected_records);
  }
  // Restarts the server after `edit` has changed its metadata files.
  void edit_metadata_files(size_t server, const std::function<void(RecordMap&)>& edit) {
    cluster.stop_server(server, StopMode::kPowerLoss);
    DiskImage image = cluster.get_disk(server).get_image();
    edit(image.metadata_files);
    cluster.get_disk(server).restore_image(std::move(image));
    cluster.start_server(server);
  }
  // Starts a new term with the store that `edit` has changed.
  void edit_store(const std::function<void(RecordMap&)>& edit) {
    cluster.run_for(3s);
    RecordMap contents = cluster.get_metadata().get_contents();
    edit(contents);
    cluster.get_metadata().restore(std::move(contents));
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  }
  void create_directories(int count) {
    for (int index = 0; index < count; ++index) {
      const auto creation = start_create(kRootInode, std::to_string(index), S_IFDIR);
      if (index % 1000 == 999) ASSERT_OK(creation.wait_for_result());
    }
  }
  void lose_store() { cluster.get_metadata().restore({}); }
  void restart_servers() {
    for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.start_server(index);
  }
  Result<wire::RecoveryReport> run_recovery(RecoveryCommand::Options options = {}) {
    cluster.run_for(1s);
    const PendingCall<wire::RecoveryReport> call(cluster);
    command.start(std::move(options), call.make_callback());
    return call.wait_for_result();
  }
  // Also replaces the client, whose session may have ended.
  Result<wire::RecoveryReport> recover_and_reconnect(RecoveryCommand::Options options = {}) {
    auto report = run_recovery(std::move(options));
    if (report) SEAMFS_RETURN_IF_ERROR(cluster.connect_client(0));
    return report;
  }
  // Recovers from `backup` after the loss of all newer backups.
  Result<wire::RecoveryReport> recover_from_file(const std::string& backup,
                                                 bool accepts_loss = false) {
    cluster.run_for(100ms);
    cluster.remove_backups();
    auto report = recover_and_reconnect({backup, accepts_loss});
    if (report) {
      EXPECT_EQ(report->source(), "the backup file");
    }
    return report;
  }

  SimulatedCluster cluster;
  RecoveryCommand command{cluster};
};

}  // namespace seamfs::simulation
