// `seamfs salvage`, and the truncate that completes the repair of a file.

#include <gtest/gtest-spi.h>

#include <deque>

#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

class SalvageAllTest : public MetadataRecoveryTest {
 protected:
  // Stores for each file the LossLimit that a recovery writes for an ambiguous layout.
  void create_uncertain_files(int file_count) {
    std::deque<PendingCall<CreateResult>> creations;
    for (int index = 0; index < file_count; ++index) {
      creations.push_back(start_create(kRootInode, std::to_string(index), S_IFREG));
    }
    for (const auto& creation : creations) ASSERT_OK(creation.wait_for_result());
    const DisabledRule digest_rule("M6.digest");  // The stored digest omits the added records.
    edit_store([&](RecordMap& records) {
      for (const auto& creation : creations) {
        wire::LossLimit limit;
        limit.set_inode(creation.wait_for_result()->inode.id());
        limit.set_uncertain_layout_revision(cluster.get_map().revision);
        const std::string key = keys::make_key(keys::kLossLimit, limit.inode());
        records[key] = limit.SerializeAsString();
        append_record_checksum(key, records[key]);
      }
    });
    cluster.run_for(10s);
    ASSERT_EQ(count_uncertain_files(), file_count);
  }

  int64_t count_uncertain_files() {
    return std::ranges::count_if(cluster.get_map().files.list_loss_limits(), [](const auto& limit) {
      return limit.uncertain_layout_revision() > limit.salvage_revision();
    });
  }
};

TEST_F(SalvageAllTest, Salvages2000UncertainFiles) {
  ASSERT_NO_FATAL_FAILURE(create_uncertain_files(2000));
  ClusterOperator(cluster).salvage_files();
  EXPECT_EQ(count_uncertain_files(), 0);
}

TEST_F(SalvageAllTest, Salvages2001UncertainFiles) {
  ASSERT_NO_FATAL_FAILURE(create_uncertain_files(2001));
  ClusterOperator(cluster).salvage_files();
  EXPECT_EQ(count_uncertain_files(), 0);
}

class SalvagedFileTest : public testing::Test {
 protected:
  // Loses the second of two bytes with two disks, salvages the file, and rewrites that byte.
  void SetUp() override {
    ASSERT_OK(file.save(0, "a"));
    cluster.stop_server(2);
    ASSERT_OK(file.save(1, "b"));
    for (const TargetId target : {0, 1}) {
      cluster.stop_server(target);
      cluster.get_disk(target).restore_image({});
    }
    for (const TargetId target : {0, 1, 2}) cluster.start_server(target);
    cluster.run_for(20s);
    ASSERT_TRUE(administrator.accept_loss());
    ASSERT_TRUE(cluster.wait_for_full_replication());
    administrator.salvage_files();
    ASSERT_OK(file.save(1, "b"));
    ASSERT_EQ(get_error_code(file.read({0, 100})), EIO);
  }

  SimulatedCluster cluster{{.client_count = 1, .manager = {.group_count = 1}}};
  ClusterOperator administrator{cluster};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
};

TEST_F(SalvagedFileTest, TruncateConfirmsTheSize) {
  ASSERT_OK(file.truncate(2));
  EXPECT_EQ(file.read({0, 100}), "ab");
}

TEST_F(SalvagedFileTest, ExtensionConfirmsTheSizeOnlyOnRequest) {
  for (const auto method : {&Client::extend_file, &Client::confirm_file_size}) {
    EXPECT_EQ(get_error_code(file.read({0, 100})), EIO);
    ASSERT_OK(start_client_call<void>(cluster, 0, [&](Client& client, auto callback) {
                (client.*method)(file.get_handle(), 2, std::move(callback));
              }).wait_for_result());
    cluster.run_for(1s);
  }
  EXPECT_EQ(file.read({0, 100}), "ab");
}

TEST_F(SalvagedFileTest, TruncateConfirmsTheSizeOfAProtectedFile) {
  wire::NamespaceRequest request;
  request.set_inode(file.get_inode().id());
  request.mutable_set_protection()->set_is_protected(true);
  ASSERT_OK(execute_call(cluster, 0, request));
  ASSERT_OK(file.truncate(2));
  EXPECT_EQ(file.read({0, 100}), "ab");
  EXPECT_EQ(file.append("c"), 2U);
}

}  // namespace
}  // namespace seamfs::simulation
