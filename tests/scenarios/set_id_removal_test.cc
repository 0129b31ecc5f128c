#include <sys/stat.h>

#include "scenario.h"

namespace seamfs::simulation {
namespace {

class SetIdRemovalTest : public ScenarioFixture {
 protected:
  Result<wire::NamespaceReply> look_up_file() {
    wire::NamespaceRequest request;
    request.set_inode(kRootInode);
    request.set_name("survey");
    request.mutable_lookup();
    return execute_call(cluster, kNodeB, request);
  }
  Result<wire::NamespaceReply> change_mode(mode_t mode) {
    wire::NamespaceRequest request;
    request.set_inode(inode);
    request.mutable_set_attributes()->set_mode(mode);
    return execute_call(cluster, kNodeB, request);
  }
  PendingCall<void> start_removal() {
    return start_client_call<void>(cluster, kNodeA, [this](Client& client, auto callback) {
      client.remove_set_id_bits(inode, std::move(callback));
    });
  }

  const InodeId inode = look_up_file().value().inode().id();
};

TEST_F(SetIdRemovalTest, ClearsTheBitsOfAModeThatAnotherNodeSetsMeanwhile) {
  ASSERT_OK(change_mode(06755));
  ASSERT_OK(write_with_dirty_tail(file_a, get_record_range(0)));
  const HoldId hold = hold_requests(kNodeA, wire::DataRequest::kFlush);
  auto removal = start_removal();  // Reads the mode, and then waits for the held flush.
  cluster.run_for(500ms);
  ASSERT_FALSE(removal.is_finished());
  ASSERT_OK(change_mode(06750));
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(removal.wait_for_result());
  EXPECT_EQ(look_up_file().value().inode().mode(), S_IFREG | 0750);
}

TEST_F(SetIdRemovalTest, WriterSendsNoRequestAfterChangesThatSetNoBits) {
  ASSERT_OK(change_mode(0600));
  ASSERT_OK(file_b.truncate(1));
  cluster.get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_request().has_namespace_request();
  });
  ASSERT_OK(start_removal().wait_for_result(1ms));
}

TEST_F(SetIdRemovalTest, WriterSeesBitsThatWereSetAfterAnEarlierRevoke) {
  ASSERT_OK(change_mode(0600));
  ASSERT_OK(change_mode(04755));
  ASSERT_OK(start_removal().wait_for_result());
  EXPECT_EQ(look_up_file().value().inode().mode(), S_IFREG | 0755);
}

TEST_F(SetIdRemovalTest, OnlyOneWriteWaitsForAbsentManagers) {
  ASSERT_OK(change_mode(04755));
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_request().namespace_request().has_set_attributes();
  });
  ASSERT_OK(start_removal().wait_for_result(6s));
  ASSERT_OK(start_removal().wait_for_result(1s));
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(5s);
  EXPECT_EQ(look_up_file().value().inode().mode(), S_IFREG | 0755);
}

}  // namespace
}  // namespace seamfs::simulation
