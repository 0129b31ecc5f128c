#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

class OrphanTest : public ClientClusterTest {
 protected:
  void unlink_and_close_on_clients_0_and_2() {
    const auto unlink = start_client_call<void>(cluster, 0, [](Client& client, auto done) {
      client.remove(kRootInode, "survey", false, std::move(done));
    });
    ASSERT_TRUE(unlink.wait_for_result());
    for (const size_t index : {0, 2}) ASSERT_TRUE(files[index].close());
  }
};

TEST_F(OrphanTest, ReplacedFileLivesUntilTheLastNodeClosesIt) {
  const InodeId inode = files[0].get_inode().id();
  const std::string old_bytes = generate_bytes(1, 3 * kChunkBytes);
  ASSERT_TRUE(files[0].save(0, old_bytes));
  ASSERT_TRUE(files[0].close());
  ASSERT_TRUE(ScriptedFile(cluster, 0, "new").save(0, "new bytes"));
  const auto rename = start_client_call<void>(cluster, 0, [](Client& client, Callback<void> done) {
    wire::NamespaceRequest::Rename request;
    request.set_new_parent(kRootInode);
    request.set_new_name("survey");
    client.rename(kRootInode, "new", request, std::move(done));
  });
  ASSERT_TRUE(rename.wait_for_result());
  EXPECT_EQ(ScriptedFile(cluster, 1, "survey").read({0, 100}), "new bytes");

  for (const size_t index : {1, 2}) {
    cluster.run_for(30s);
    EXPECT_EQ(files[index].read({0, 4 * kChunkBytes}), old_bytes);
    ASSERT_TRUE(files[index].close());
  }
  cluster.run_for(3s);
  const auto query =
      start_client_call<wire::Inode>(cluster, 0, [&](Client& client, Callback<wire::Inode> done) {
        client.get_inode(inode, std::move(done));
      });
  EXPECT_EQ(get_error_code(query.wait_for_result()), ESTALE);
}

TEST_F(OrphanTest, OpenFailsIfTheFileIsDeletedBeforeTheClientReconnects) {
  ASSERT_TRUE(files[1].close());
  cluster.run_for(3s);
  Fabric& fabric = cluster.get_fabric();
  const auto hold = fabric.hold_messages([](const MessageView& message) {
    return message.source == "client-1" && message.header.manager_request().has_declare_files();
  });
  const auto open = start_client_call<HandleId>(cluster, 1, [this](Client& client, auto done) {
    client.open(files[1].get_inode().id(), std::move(done));
  });
  cluster.run_for(100ms);
  unlink_and_close_on_clients_0_and_2();
  cluster.run_for(5s);
  fabric.reset_connections("client-1");
  fabric.release_messages(hold);
  EXPECT_EQ(get_error_code(open.wait_for_result()), ESTALE);
}

TEST_F(OrphanTest, SizeQueryReportsTheExpiryThatLetTheFileBeDeleted) {
  cluster.get_fabric().isolate_node("client-1");
  const auto query = files[1].start_get_size();
  unlink_and_close_on_clients_0_and_2();
  cluster.run_for(cluster.get_options().manager.session_hard_timeout + 20s);
  cluster.get_fabric().heal_partitions();
  EXPECT_EQ(get_error_code(query.wait_for_result()), EIO);
}

}  // namespace
}  // namespace seamfs::simulation
