// Servers and managers refuse a client that ignores its read-only or revoked certificate. A
// simulated client does not know its own certificate, so it sends every request.

#include <google/protobuf/text_format.h>

#include "manager/service/storage/keys.h"
#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kModifiedNode = 1;
constexpr uint64_t kSerial = 77;
// They are written inline and as a stripe.
constexpr ByteRange kSmallRange{0, 1000};
constexpr ByteRange kLargeRange{kChunkBytes, 2 * kChunkBytes};

class CertificateTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(save_range(survey, kSmallRange));
    ASSERT_OK(save_range(survey, kLargeRange));
  }

  void connect_modified_client(bool is_read_only) {
    const PendingCall<void> connection(cluster);
    cluster.start_client(kModifiedNode, connection.make_callback());
    set_certificate(is_read_only);
    ASSERT_OK(connection.wait_for_result());
  }
  void set_certificate(bool is_read_only) {
    cluster.get_client_node(kModifiedNode)
        .get_network()
        .set_identity({{.name = "modified", .serial = kSerial, .is_read_only = is_read_only}});
  }

  // Returns one call of each kind that changes something.
  [[nodiscard]] std::vector<wire::NamespaceRequest> make_changes() const {
    const InodeId file = survey.get_inode().id();
    std::vector<wire::NamespaceRequest> calls;
    for (const auto& [inode, text] : std::vector<std::pair<InodeId, std::string>>{
             {kRootInode, "name: 'new' create { mode: 0100644 }"},
             {kRootInode, "name: 'survey' remove {}"},
             {kRootInode, "name: 'survey' rename { new_parent: 1 new_name: 'other' }"},
             {kRootInode, "name: 'restored' restored_id: 1"},
             {file, "set_attributes { mode: 0 }"},
             {file, "truncate {}"},
             {file, "truncate { size: 99999999 is_grow_only: true }"},
             {file, "set_protection { is_protected: true }"},
             {file, "set_protection { is_sealed: true }"},
             {file, "reserve { range { end: 99999999 } }"},
             {file, "unreserve {}"}}) {
      EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &calls.emplace_back()));
      calls.back().set_inode(inode);
    }
    return calls;
  }

  SimulatedMetadata::Contents get_namespace_records() {
    auto records = cluster.get_metadata().get_contents();
    std::erase_if(records, [](const auto& record) {
      return !record.first.starts_with(keys::kEntry) && !record.first.starts_with(keys::kInode) &&
             !record.first.starts_with(keys::kAudit);
    });
    return records;
  }

  // Returns a handle of the modified client that has write leases on both ranges.
  ScriptedFile take_write_leases() {
    connect_modified_client(/*is_read_only=*/false);
    ScriptedFile file(cluster, kModifiedNode, "survey");
    EXPECT_TRUE(save_range(file, kSmallRange));
    EXPECT_TRUE(save_range(file, kLargeRange));
    return file;
  }

  // Fails unless the survey is intact, and can continue, after `file` has tried to overwrite it.
  Status overwrite_and_verify(ScriptedFile& file) {
    for (const ByteRange range : {kSmallRange, kLargeRange}) {
      file.start_write(range.begin, make_bytes(range, 2));
    }
    file.start_append("appended");
    cluster.run_for(30s);
    SEAMFS_RETURN_IF_ERROR(verify_range(survey, kSmallRange));
    SEAMFS_RETURN_IF_ERROR(verify_range(survey, kLargeRange));
    EXPECT_EQ(survey.get_size(), kLargeRange.end);
    return save_range(survey, kSmallRange, 3);
  }

  // The client never learns of the revocation.
  void revoke_certificate() {
    cluster.get_fabric().hold_messages([](const MessageView& message) {
      return message.destination == get_client_name(kModifiedNode);
    });
    wire::ManagerRequest request;
    request.set_revoke_certificate(kSerial);
    cluster.send_admin_request(request);
    ASSERT_TRUE(cluster.run_until(
        [this] { return cluster.get_map().revoked_certificates.contains(kSerial); }));
    cluster.run_for(5ms);  // The map reaches the servers.
  }

  SimulatedCluster cluster{{.server_count = 6, .client_count = 1}};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile survey{cluster, 0, "survey"};
};

TEST_F(CertificateTest, ClientWithOrdinaryCertificateOverwritesTheSurvey) {
  ScriptedFile file = take_write_leases();
  EXPECT_EQ(get_error_code(overwrite_and_verify(file)), EILSEQ);
}

TEST_F(CertificateTest, ReadOnlyClientChangesNothing) {
  connect_modified_client(/*is_read_only=*/true);
  const auto expected_records = get_namespace_records();
  for (const wire::NamespaceRequest& call : make_changes()) {
    EXPECT_EQ(get_error_code(execute_call(cluster, kModifiedNode, call)), EROFS)
        << call.ShortDebugString();
  }
  ScriptedFile file(cluster, kModifiedNode, survey.get_inode());
  ASSERT_OK(verify_range(file, kLargeRange));
  ASSERT_OK(overwrite_and_verify(file));
  EXPECT_EQ(get_namespace_records(), expected_records);
}

TEST_F(CertificateTest, ReadOnlyClientWithAWritersSessionAndLeasesChangesNothing) {
  ScriptedFile file = take_write_leases();
  set_certificate(/*is_read_only=*/true);
  ASSERT_OK(overwrite_and_verify(file));
}

TEST_F(CertificateTest, RevokedClientWithLeasesChangesNoByte) {
  ScriptedFile file = take_write_leases();
  revoke_certificate();
  ASSERT_OK(overwrite_and_verify(file));
}

TEST_F(CertificateTest, RevokedClientChangesNoMetadata) {
  connect_modified_client(/*is_read_only=*/false);
  size_t refusal_count = 0;
  cluster.add_message_observer([&refusal_count](const MessageView& message) {
    refusal_count += message.header.manager_response().error().code() == EACCES;
  });
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_request().has_namespace_request();
  });
  for (const wire::NamespaceRequest& call : make_changes()) {
    start_client_call<wire::NamespaceReply>(
        cluster, kModifiedNode,
        [call](Client& client, auto callback) { client.execute_call(call, std::move(callback)); });
  }
  revoke_certificate();
  const auto expected_records = get_namespace_records();
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(1s);
  EXPECT_EQ(refusal_count, make_changes().size());
  EXPECT_EQ(get_namespace_records(), expected_records);
}

}  // namespace
}  // namespace seamfs::simulation
