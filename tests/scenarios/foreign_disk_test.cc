// Disks, stores and backups of another installation with the same cluster ID (M12).

#include <gmock/gmock.h>

#include "manager/service/disk_client.h"
#include "scenarios/metadata_recovery_fixture.h"
#include "shared/protocol/conversions.h"
#include "shared/stripe/fragment_client.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

class ForeignDiskTest : public MetadataRecoveryTest {
 protected:
  struct Installation {
    RecordMap store;
    std::map<TargetId, DiskImage> disks;
  };

  // Server 0 has two disks.
  ForeignDiskTest()
      : MetadataRecoveryTest({.server_count = 4,
                              .client_count = 1,
                              .disk_counts = {2, 1, 1, 1},
                              .manager = {.group_count = 12, .stripes = {.is_enabled = true}}}) {}

  // Its file "survey" has the version `index + 1`.
  void create_installation(size_t index) {
    start_installation({});
    ASSERT_OK(cluster.connect_clients());
    save_file("survey", index + 1);
    cluster.run_for(3s);
    installations.at(index).store = cluster.get_metadata().get_contents();
    for (const auto& [id, target] : cluster.get_map().targets) {
      installations.at(index).disks[id] = cluster.get_disk(id).get_image();
    }
  }
  void start_installation(Installation installation) {
    cluster.stop_client(0);
    for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
    for (size_t server = 0; server < cluster.get_server_count(); ++server) {
      cluster.stop_server(server);
      for (uint32_t index = 0; index < cluster.get_disk_count(server); ++index) {
        const TargetId id = make_target_id(server, index);
        cluster.get_disk(id).restore_image(installation.disks[id]);
      }
    }
    cluster.run_for(1s);
    cluster.get_metadata().restore(installation.store);
    cluster.forget_map();
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
    restart_servers();
    cluster.run_for(15s);
  }
  // Starts installation `index` with one disk of the other.
  void start_with_foreign_disk(size_t index, TargetId target) {
    Installation installation = installations.at(index);
    installation.disks[target] = installations.at(1 - index).disks.at(target);
    start_installation(std::move(installation));
  }
  void SetUp() override {
    MetadataRecoveryTest::SetUp();
    cluster.add_message_observer([this](const MessageView& message) {
      for (const wire::FragmentRequest& request : message.header.fragment_requests().requests()) {
        if (request.has_put()) last_put = request;
      }
    });
    for (const size_t index : {0, 1}) create_installation(index);
  }

  std::array<Installation, 2> installations;
  wire::FragmentRequest last_put;
  ClusterOperator administrator{cluster};
};

// One of the two installations has the higher revision.
TEST_F(ForeignDiskTest, IsNamedAndKeptWhileOtherDisksServe) {
  for (const size_t index : {0, 1}) {
    for (const TargetId target : {0, 1}) {
      SCOPED_TRACE(fmt::format("index={} target={}", index, target));
      start_with_foreign_disk(index, target);
      ASSERT_OK(cluster.connect_client(0));
      ASSERT_OK(verify_file("survey", index + 1));
      save_file("survey", 3);
      EXPECT_THAT(administrator.get_status().problems(),
                  Contains(HasSubstr(describe_disk(target) + " (\"disk-0\") holds the data of")));
      EXPECT_FALSE(cluster.get_map().targets.at(target).is_up());
      EXPECT_TRUE(cluster.get_map().targets.at(make_target_id(0, 1)).is_up());
      const auto& files = cluster.get_disk(target).get_image().metadata_files;
      for (const auto& [name, bytes] : installations.at(1 - index).disks[target].metadata_files) {
        EXPECT_TRUE(files.at(name) == bytes) << name;
      }
    }
  }
}

TEST_F(ForeignDiskTest, ServesNoFragment) {
  wire::FragmentRequest request = last_put;
  encode_range({0, kChunkBytes}, request.mutable_get()->mutable_range());
  const ClusterMap map = cluster.get_map();
  SimulatedNode& node = cluster.add_node("reader", Role::kClient);
  const auto read_fragment = [&] {
    stripe::FragmentClient fragments(node.get_runtime(), node.get_network(), map);
    const PendingCall<stripe::FragmentReply> call(cluster);
    node.get_runtime().run_exclusive([&] { fragments.submit(1, request, call.make_callback()); });
    const int code = get_error_code(call.wait_for_result());
    node.get_runtime().run_exclusive([&] { fragments.stop(); });
    return code;
  };
  ASSERT_EQ(read_fragment(), 0);
  start_with_foreign_disk(0, 1);
  EXPECT_EQ(read_fragment(), EAGAIN);
}

TEST_F(ForeignDiskTest, RecoveryReplacesForeignStoreAndRefusesForeignBackup) {
  for (const size_t index : {0, 1}) {
    const Installation& other = installations.at(1 - index);
    start_installation({other.store, installations.at(index).disks});
    EXPECT_THAT(administrator.get_status().problems(), Contains(HasSubstr("seamfs recover")));
    EXPECT_EQ(get_error_code(run_recovery({other.disks.at(3).metadata_files.at("backup")})),
              EINVAL);
    ASSERT_OK(recover_and_reconnect());
    ASSERT_OK(verify_file("survey", index + 1));
  }
}

TEST_F(ForeignDiskTest, DiskWithoutAReadableKeyIsNamedWhileOtherDisksServe) {
  for (const size_t index : {0, 1}) {
    RecordMap& files = installations.at(1 - index).disks.at(1).metadata_files;
    const RecordMap intact_files = files;
    for (const bool is_state_absent : {false, true}) {
      SCOPED_TRACE(fmt::format("index={} is_state_absent={}", index, is_state_absent));
      files.at("state").at(8) ^= 1;
      if (is_state_absent) files.erase("state");
      start_with_foreign_disk(index, 1);
      ASSERT_THAT(administrator.get_status().problems(),
                  Contains(HasSubstr("(\"disk-0\") has an unreadable metadata/state")));
      ASSERT_OK(cluster.connect_client(0));
      ASSERT_OK(verify_file("survey", index + 1));
      EXPECT_FALSE(cluster.get_map().targets.at(1).is_up());
    }
    files = intact_files;
  }
}

TEST_F(ForeignDiskTest, RecoveryRefusesADiskWithoutAReadableKey) {
  for (const size_t index : {0, 1}) {
    Installation installation{{}, installations.at(index).disks};
    installation.disks[1] = installations.at(1 - index).disks.at(1);
    installation.disks[1].metadata_files.at("state").at(8) ^= 1;
    start_installation(std::move(installation));
    for (const bool accepts_loss : {false, true}) {
      const auto report = run_recovery({.accepts_loss = accepts_loss});
      ASSERT_EQ(get_error_code(report), EINVAL);
      EXPECT_THAT(report.error().message, HasSubstr("file system: disk 0 of server-1."));
    }
    cluster.stop_server(1);
    cluster.run_for(3s);
    ASSERT_OK(recover_and_reconnect({.accepts_loss = true}));
    ASSERT_OK(verify_file("survey", index + 1));
  }
}

// The map names its ID. The other disk of its server has a higher revision.
TEST_F(ForeignDiskTest, DiskWithoutKeyIsWitnessOfItsOwnRevision) {
  const auto get_revision = [this](size_t index) {
    return decode_head(installations.at(index).store.at(keys::kHead))->revision();
  };
  const size_t index = get_revision(0) > get_revision(1) ? 0 : 1;
  installations.at(1 - index).disks.at(0).metadata_files.clear();
  installations.at(1 - index).disks.at(0).disk_id = installations.at(index).disks.at(0).disk_id;
  start_with_foreign_disk(index, 0);
  EXPECT_THAT(administrator.get_status().problems(), Contains(HasSubstr("server 0 has seen")));
}

}  // namespace
}  // namespace seamfs::simulation
