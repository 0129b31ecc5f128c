// The trash beside overwrites whose stripes wait for collection (M9).
#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kWriteBytes = 128 * kKiB;

class TrashCollectionTest : public testing::Test {
 protected:
  wire::NamespaceReply execute_call(const wire::NamespaceRequest& call) {
    return start_client_call<wire::NamespaceReply>(
               cluster, 0,
               [call](Client& client, Callback<wire::NamespaceReply> callback) {
                 client.execute_call(call, std::move(callback));
               })
        .wait_for_result()
        .value();
  }

  bool has_trash() {
    wire::NamespaceRequest call;
    call.mutable_list_events()->set_is_trash(true);
    return !execute_call(call).events().empty();
  }

  // Leaves a file in the trash, and uses half of `margin_bytes`.
  void SetUp() override {
    ASSERT_OK(connection_status);
    ScriptedFile deleted_file(cluster, 0, "deleted");
    ASSERT_OK(save_range(deleted_file, {0, 100}));
    ASSERT_OK(deleted_file.close());
    wire::NamespaceRequest call;
    call.set_inode(kRootInode);
    call.set_name("deleted");
    call.mutable_remove();
    execute_call(call);
    call.Clear();
    call.mutable_get_capacity();
    const wire::NamespaceReply capacity = execute_call(call);
    margin_bytes = capacity.free_bytes() - capacity.total_bytes() / 2;
    while (size < margin_bytes / 2) append_bytes();
    cluster.run_for(10s);
    ASSERT_TRUE(has_trash());
  }

  void append_bytes() {
    EXPECT_TRUE(save_range(file, {size, size + kWriteBytes}));
    size += kWriteBytes;
  }

  void overwrite_bytes(int write_count) {
    for (; write_count > 0; --write_count) {
      ASSERT_OK(save_range(file, {0, kWriteBytes}));
      cluster.run_for(15ms);
    }
  }

  SimulatedCluster cluster{{.server_count = 4,
                            .manager = {.group_count = 2,
                                        .stripes = {.is_enabled = true,
                                                    .parity_count = 2,
                                                    .max_data_count = 2,
                                                    .min_stripe_bytes = kKiB,
                                                    .min_fragment_bytes = kKiB},
                                        .trash_retention = 3600s},
                            .server = {.collection = {.grace_time = 3s}},
                            .disk = {.capacity_bytes = 64 * kMiB}}};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
  uint64_t size = 0;
  uint64_t margin_bytes = 0;  // The file bytes at which space becomes short.
};

TEST_F(TrashCollectionTest, OverwritesPurgeNothing) {
  overwrite_bytes(1000);
  cluster.run_for(20s);
  EXPECT_TRUE(has_trash());
}

TEST_F(TrashCollectionTest, LastingShortagePurgesDuringOverwrites) {
  while (size < margin_bytes * 5 / 4) {
    append_bytes();
    overwrite_bytes(1);
  }
  for (int index = 0; index < 25; ++index) {
    overwrite_bytes(1);
    cluster.run_for(1s);
  }
  EXPECT_FALSE(has_trash());
}

}  // namespace
}  // namespace seamfs::simulation
