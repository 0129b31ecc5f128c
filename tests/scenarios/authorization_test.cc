// Managers and servers keep a restricted certificate within its directories (M16). A simulated
// client sends every request, because the checks at an open belong to the API.

#include <google/protobuf/text_format.h>

#include "scenarios/admin_scenario.h"
#include "shared/cluster/target_address.h"
#include "shared/protocol/conversions.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kTeam = 1;
// They are written inline and as a stripe.
constexpr ByteRange kSmallRange{0, 1000};
constexpr ByteRange kLargeRange{kChunkBytes, 2 * kChunkBytes};

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
  return message;
}

// Sends single messages with the restricted certificate.
class RawClient : private ConnectionHandler {
 public:
  explicit RawClient(SimulatedCluster& cluster)
      : cluster_(cluster), node_(cluster.add_node("raw-client", Role::kClient)) {
    node_.get_network().set_identity({{.name = "team"}});
  }

  wire::ManagerResponse call_manager(const std::string& text) {
    connect(cluster_.get_options().client.manager_addresses.at(cluster_.find_leader().value()),
            Role::kManager);
    EXPECT_TRUE(cluster_.run_until([this] { return reply_.has_value(); }));  // The greeting.
    return call(fmt::format("manager_request {{ request_id: 1 {} }}", text)).manager_response();
  }

  // Sends a report to the primary of the file's first chunk, and then `body`.
  wire::ServerBatch call_primary(SessionId session, const wire::Inode& file,
                                 const std::string& body, const std::string& report = "") {
    const wire::Group& group = cluster_.get_map().groups.at(cluster_.get_layout(file).get_group(0));
    connect(get_target_address(cluster_.get_map().targets.at(group.primary())), Role::kServer);
    const std::string header =
        fmt::format("group: {} lease_epoch: {}", group.id(), group.lease_epoch());
    return call(fmt::format("client_batch {{ hello {{ session: {} generation: {} }} "
                            "requests {{ {} report {{ {} }} }} "
                            "requests {{ {} request_id: 1 inode: {} layout {{ {} }} {} }} }}",
                            session, ++generation_, header, report, header, file.id(),
                            file.layout().ShortDebugString(), body))
        .server_batch();
  }

  int call_holder(TargetId target, wire::FragmentRequest request, uint64_t get_token = 0) {
    BufferList payload;
    if (request.has_put()) {
      const std::string bytes = "other";
      ExtentList extents = copy_to_extents(0, std::as_bytes(std::span(bytes)));
      extents.push_back(copy_to_extents(kManifestPosition, std::as_bytes(std::span(bytes)))[0]);
      request.mutable_put()->clear_extents();
      encode_extents(extents, request.mutable_put()->mutable_extents(), payload);
    } else {
      request.mutable_get()->set_access_token(get_token);
    }
    connect(get_target_address(cluster_.get_map().targets.at(target)), Role::kServer);
    wire::Envelope envelope;
    *envelope.mutable_fragment_requests()->add_requests() = std::move(request);
    return call(envelope, payload).fragment_responses().responses().at(0).error().code();
  }

 private:
  void connect(const std::string& address, Role role) {
    reply_.reset();
    node_.get_runtime().run_exclusive([&] {
      node_.get_network().close(connection_);
      connection_ = node_.get_network().connect(address, role, TrafficClass::kData, *this);
    });
  }
  wire::Envelope call(const std::string& text) { return call(parse_message<wire::Envelope>(text)); }
  wire::Envelope call(const wire::Envelope& envelope, const BufferList& payload = {}) {
    reply_.reset();
    node_.get_runtime().run_exclusive(
        [&] { node_.get_network().send(connection_, envelope, payload); });
    EXPECT_TRUE(cluster_.run_until([this] { return reply_.has_value(); }));
    return reply_.value_or(wire::Envelope());
  }
  void handle_message(ReceivedMessage message) override { reply_ = std::move(message.header); }
  void handle_close(ConnectionId /*connection*/, const Error& /*reason*/) override {}

  SimulatedCluster& cluster_;
  SimulatedNode& node_;
  ConnectionId connection_ = 0;
  uint64_t generation_ = 1'000'000;
  std::optional<wire::Envelope> reply_;
};

// /teams/own is writable, /teams/shared is readable, and /teams/other is not. Each has one file.
class AuthorizationTest : public testing::Test, protected AdminScenario {
 protected:
  void SetUp() override {
    ASSERT_OK(authorize({own}, {shared}));
    connect_team();
  }

  InodeId create_directory(InodeId parent, const std::string& name) {
    return create_entry(parent, name, S_IFDIR).value().id();
  }
  wire::Inode save_file(InodeId parent, const std::string& name = "file") {
    ScriptedFile file(cluster, 0, create_entry(parent, name, S_IFREG).value());
    EXPECT_TRUE(save_range(file, kSmallRange));
    EXPECT_TRUE(save_range(file, kLargeRange));
    EXPECT_TRUE(file.close());
    return file.get_inode();
  }
  Result<wire::NamespaceReply> run_call(size_t node, InodeId inode, const std::string& text) {
    auto call = parse_message<Call>(text);
    call.set_inode(inode);
    return execute_call(cluster, node, call);
  }
  int get_team_error(InodeId inode, const std::string& text) {
    return get_error_code(run_call(kTeam, inode, text));
  }
  Result<wire::NamespaceReply> authorize(const std::vector<InodeId>& writable,
                                         const std::vector<InodeId>& readable = {}) {
    std::string text;
    for (const InodeId id : writable) {
      text += fmt::format("directories {{ inode: {} access: WRITE_ACCESS }}", id);
    }
    for (const InodeId id : readable) {
      text += fmt::format("directories {{ inode: {} access: READ_ACCESS }}", id);
    }
    return run_call(kAdmin, 0, "set_authorization { certificate_name: 'team' " + text + " }");
  }
  void connect_team() {
    const PendingCall<void> connection(cluster);
    cluster.start_client(kTeam, connection.make_callback());
    cluster.get_client_node(kTeam).get_network().set_identity({{.name = "team"}});
    ASSERT_OK(connection.wait_for_result());
  }
  SessionId get_session(size_t node) { return cluster.get_client(node).get_session_id(); }
  // Returns the file with the team's token.
  wire::Inode get_team_inode(const wire::Inode& file) {
    return run_call(kTeam, file.id(), "get_inode {}").value().inode();
  }
  static std::string make_rename(const std::string& name, InodeId directory) {
    return fmt::format("name: '{}' rename {{ new_parent: {} new_name: 'moved' }}", name, directory);
  }
  static std::string make_link(const wire::Inode& file) {
    return fmt::format("name: 'link' linked_inode: {}", file.id());
  }
  int get_server_error(const wire::Inode& file, const std::string& body = kRead) {
    return raw.call_primary(get_session(kTeam), file, body).responses().at(0).error().code();
  }
  void expect_restriction() {
    ScriptedFile file(cluster, kTeam, own_file);
    EXPECT_TRUE(save_range(file, kLargeRange, 2));
    EXPECT_TRUE(file.close());
    EXPECT_EQ(get_team_error(other_file.id(), "get_inode {}"), EACCES);
    EXPECT_EQ(get_server_error(other_file), EACCES);
  }

  static constexpr const char* kRead = "read { range { end: 10 } }";
  static constexpr const char* kLease =
      "lease { pattern { length: 10 stride: 10 count: 1 } needed { end: 10 } }";
  const InodeId teams = create_directory(kRootInode, "teams");
  const InodeId own = create_directory(teams, "own");
  const InodeId shared = create_directory(teams, "shared");
  const InodeId other = create_directory(teams, "other");
  const wire::Inode own_file = save_file(own);
  const wire::Inode shared_file = save_file(shared);
  const wire::Inode other_file = save_file(other);
  RawClient raw{cluster};
};

TEST_F(AuthorizationTest, ManagerRefusesCallsOutsideTheDirectories) {
  const auto expect_no_changes = [&](InodeId directory, const wire::Inode& file) {
    for (const std::string& text :
         {std::string("name: 'new' create { mode: 0100644 }"),
          std::string("name: 'file' remove {}"), make_rename("file", own), make_link(own_file),
          std::string("set_attributes { mode: 0 }")}) {
      EXPECT_EQ(get_team_error(directory, text), EACCES) << text;
    }
    for (const char* text :
         {"truncate {}", "set_attributes { mode: 0 }", "set_protection { is_sealed: true }",
          "reserve { range { end: 9999999 } }", "unreserve {}",
          "set_extended_attribute { name: 'user.a' value: 'b' }"}) {
      EXPECT_EQ(get_team_error(file.id(), text), EACCES) << text;
    }
    EXPECT_EQ(get_team_error(own, make_rename("file", directory)), EACCES);
    EXPECT_EQ(get_team_error(own, make_link(file)), EACCES);
  };
  expect_no_changes(shared, shared_file);
  expect_no_changes(other, other_file);
  expect_no_changes(teams, other_file);
  for (const char* text :
       {"get_inode {}", "read_directory {}", "name: 'file' lookup {}", "name: '..' lookup {}",
        "get_capacity {}", "revoke_data_leases {}", "list_quotas { is_nearest: true }"}) {
    EXPECT_EQ(get_team_error(other, text), EACCES) << text;
    EXPECT_EQ(get_team_error(other_file.id(), text), EACCES) << text;
  }
  for (const char* text : {"list_events {}", "list_authorizations {}",
                           "set_authorization { certificate_name: 'team' is_removed: true }"}) {
    EXPECT_EQ(get_team_error(0, text), EACCES) << text;
  }
}

TEST_F(AuthorizationTest, AncestorsShowOnlyThePathsToTheDirectories) {
  ASSERT_OK(run_call(0, teams, "set_extended_attribute { name: 'user.a' value: 'b' }"));
  const auto listing = run_call(kTeam, teams, "read_directory {}").value();
  ASSERT_EQ(listing.entries_size(), 2);
  EXPECT_EQ(listing.entries(0).name(), "own");
  EXPECT_EQ(listing.entries(1).name(), "shared");
  const auto ancestor = run_call(kTeam, kRootInode, "name: 'teams' lookup {}");
  ASSERT_OK(ancestor);
  EXPECT_TRUE(ancestor->inode().extended_attributes().empty());
  EXPECT_EQ(get_team_error(teams, "name: 'other' lookup {}"), EACCES);
  EXPECT_EQ(get_team_error(teams, "name: 'absent' lookup {}"), EACCES);
  EXPECT_EQ(get_team_error(own, "name: 'absent' lookup {}"), ENOENT);
}

TEST_F(AuthorizationTest, PrimariesRequireTheTokenOfTheFile) {
  wire::Inode forged_file = other_file;
  forged_file.mutable_layout()->set_access_token(get_team_inode(own_file).layout().access_token());
  for (const char* body : {kRead, kLease, "list_extents { range { end: 10 } max_count: 1 }"}) {
    EXPECT_EQ(get_server_error(other_file, body), EACCES) << body;
    EXPECT_EQ(get_server_error(forged_file, body), EACCES) << body;
    EXPECT_EQ(get_server_error(get_team_inode(own_file), body), 0) << body;
  }
  wire::Inode readable_file = get_team_inode(shared_file);
  EXPECT_EQ(get_server_error(readable_file), 0);
  EXPECT_EQ(get_server_error(readable_file, kLease), EACCES);
  readable_file.mutable_layout()->set_access_token(readable_file.layout().access_token() | 1);
  EXPECT_EQ(get_server_error(readable_file, kLease), EACCES);

  const std::string lock =
      fmt::format("inode: {} mode: EXCLUSIVE range {{ end: 10 }}", other_file.id());
  EXPECT_EQ(get_server_error(other_file, "lock { lock { " + lock + " } }"), EACCES);
  const std::string lease = fmt::format(
      "leases {{ id: 1 inode: {} pattern {{ length: 9 stride: 9 count: 1 }} windows {{ end: 9 }} "
      "}}",
      other_file.id());
  for (const std::string& report : {"locks { " + lock + " }", lease}) {
    EXPECT_TRUE(
        raw.call_primary(get_session(kTeam), other_file, kRead, report).is_session_refused());
  }
}

TEST_F(AuthorizationTest, PrimariesCheckLookupsSizesGrantsAndAppendLocks) {
  const GroupId group = cluster.get_layout(other_file).get_group(0);
  const std::string size = fmt::format("size {{ groups: {} lease_epochs: {} }}", group,
                                       cluster.get_map().groups.at(group).lease_epoch());
  const std::string lookup = "lookup { id_offsets: 0 offsets: 0 lengths: 10 }";
  for (const std::string& body : {size, lookup}) {
    EXPECT_EQ(get_server_error(other_file, body), EACCES) << body;
  }
  const std::string append_lock =
      fmt::format("lock {{ lock {{ inode: {} kind: APPEND mode: EXCLUSIVE range {{ end: 1 }} }} }}",
                  shared_file.id());
  const std::string grant = "space_grant { range { end: 10 } byte_count: 10 }";
  for (const std::string& body : {append_lock, grant}) {
    EXPECT_EQ(get_server_error(get_team_inode(shared_file), body), EACCES) << body;
  }
}

TEST_F(AuthorizationTest, ReaderReadsStripesAndChangesNoByte) {
  ScriptedFile file(cluster, kTeam, shared_file);
  ASSERT_OK(verify_range(file, kLargeRange));
  EXPECT_EQ(get_error_code(save_range(file, kLargeRange, 2)), EACCES);
  EXPECT_EQ(get_error_code(file.append("appended")), EACCES);
  ScriptedFile original(cluster, 0, shared_file);
  ASSERT_OK(verify_range(original, kLargeRange));
  EXPECT_EQ(original.get_size(), kLargeRange.end);
}

TEST_F(AuthorizationTest, HoldersRequireTheTokenOfTheFile) {
  std::map<InodeId, wire::FragmentRequest> puts;
  cluster.add_message_observer([&](const MessageView& message) {
    for (const auto& request : message.header.fragment_requests().requests()) {
      if (request.has_put()) puts.try_emplace(request.inode(), request);
    }
  });
  const wire::Inode hidden_file = save_file(other, "second");
  const wire::Inode readable_file = get_team_inode(save_file(shared, "second"));
  const wire::Inode writable_file = get_team_inode(save_file(own, "second"));
  size_t fragment_count = 0;
  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    const auto get_fragment = [&](const wire::Inode& file) {
      wire::FragmentRequest request = puts.at(file.id());
      request.mutable_get()->mutable_range()->set_end(10);
      return raw.call_holder(target, request, readable_file.layout().access_token());
    };
    const auto put_fragment = [&](const wire::Inode& file) {
      wire::FragmentRequest request = puts.at(file.id());
      *request.mutable_put()->mutable_layout() = file.layout();
      request.mutable_put()->clear_session_signature();
      return raw.call_holder(target, request);
    };
    EXPECT_EQ(get_fragment(hidden_file), EACCES);
    fragment_count += get_fragment(readable_file) == 0;
    EXPECT_EQ(put_fragment(hidden_file), EACCES);
    EXPECT_EQ(put_fragment(readable_file), EACCES);
    EXPECT_EQ(put_fragment(writable_file), EPERM);  // The stripe is of another session.
  }
  EXPECT_GT(fragment_count, 0);
}

TEST_F(AuthorizationTest, OtherSessionsCannotBeUsedOrListed) {
  ScriptedFile written_file(cluster, 0, shared_file);
  ASSERT_OK(save_range(written_file, kSmallRange));
  cluster.run_for(2s);
  const SessionId session = get_session(0);
  EXPECT_EQ(raw.call_manager(fmt::format("session: {} close_session {{}}", session)).error().code(),
            ESHUTDOWN);
  EXPECT_TRUE(raw.call_primary(session, get_team_inode(own_file), kRead).is_session_refused());
  EXPECT_EQ(raw.call_manager("get_status {}").error().code(), EACCES);
  const auto sessions = raw.call_manager("list_sessions {}").session_list();
  EXPECT_FALSE(sessions.entries().empty());
  for (const auto& entry : sessions.entries()) EXPECT_EQ(entry.certificate_name(), "team");
  const auto list_writers = [&](const wire::Inode& file) {
    return raw.call_manager(
        fmt::format("list_sessions {{ inode: {} sessions: {} }}", file.id(), session));
  };
  EXPECT_EQ(list_writers(other_file).error().code(), EACCES);
  EXPECT_EQ(list_writers(shared_file).session_list().entries_size(), 1);
  EXPECT_EQ(list_writers(own_file).session_list().entries_size(), 0);
  EXPECT_EQ(raw.call_manager(fmt::format("session: {} declare_files {{ opened_inodes: {} }}",
                                         get_session(kTeam), other_file.id()))
                .error()
                .code(),
            EACCES);
  ASSERT_OK(save_range(written_file, kSmallRange, 2));
  EXPECT_EQ(get_session(0), session);
}

TEST_F(AuthorizationTest, ListingsSkipPagesOfOtherDirectories) {
  constexpr int kHiddenCount = 260;  // More than a page of each listing.
  for (int index = 0; index < kHiddenCount; ++index) {
    ASSERT_OK(run_call(kAdmin, create_directory(other, std::to_string(index)), "set_quota {}"));
    ASSERT_OK(run_call(0, other, make_link(other_file)));
    ASSERT_OK(run_call(0, other, "name: 'link' remove {}"));
  }
  const InodeId line = create_directory(own, "line");
  ASSERT_OK(run_call(kAdmin, line, "set_quota {}"));
  const auto quotas = run_call(kTeam, 0, "list_quotas {}").value().quotas();
  ASSERT_EQ(quotas.size(), 1);
  EXPECT_EQ(quotas[0].path(), "/teams/own/line");

  const wire::Inode reserved_file = save_file(own, "reserved");
  for (const InodeId id : {other_file.id(), reserved_file.id()}) {
    ASSERT_OK(run_call(0, id, "reserve { range { end: 9999999 } }"));
  }
  const auto reserved = run_call(kTeam, 0, "list_reservations { max_count: 1 }").value();
  EXPECT_EQ(reserved.reservations().at(0).path(), "/teams/own/reserved");

  ASSERT_OK(run_call(0, shared, "name: 'file' remove {}"));
  save_file(create_directory(own, "removed"));
  const InodeId removed = run_call(0, own, "name: 'removed' lookup {}").value().inode().id();
  ASSERT_OK(run_call(kTeam, removed, "name: 'file' remove {}"));
  ASSERT_OK(run_call(kTeam, own, "name: 'removed' remove { is_directory: true }"));
  const auto trash = run_call(kTeam, 0, "list_events { is_trash: true }").value().events();
  ASSERT_EQ(trash.size(), 2);
  const auto restore = [&](size_t node, InodeId directory, uint64_t id) {
    return get_error_code(run_call(node, directory, fmt::format("name: 'a' restored_id: {}", id)));
  };
  EXPECT_EQ(restore(kTeam, own, list_events("delete").at(0).id()), EACCES);
  EXPECT_EQ(restore(kTeam, own, trash[0].id()), EACCES);
  EXPECT_EQ(restore(kAdmin, other, trash[1].id()), EXDEV);
  EXPECT_EQ(restore(kTeam, own, trash[1].id()), 0);
}

TEST_F(AuthorizationTest, NoRenameOrLinkLeavesATokenForAFileOutside) {
  const InodeId line = create_directory(own, "line");
  for (const InodeId directory : {shared, other}) {
    ASSERT_EQ(get_error_code(run_call(0, own, make_rename("file", directory))), EXDEV);
    EXPECT_EQ(get_error_code(run_call(0, own, make_rename("line", directory))), EXDEV);
    EXPECT_EQ(get_error_code(run_call(0, directory, make_link(own_file))), EXDEV);
  }
  EXPECT_EQ(get_error_code(run_call(0, own, make_link(other_file))), EXDEV);
  EXPECT_EQ(get_team_error(line, make_link(own_file)), 0);
  ASSERT_OK(run_call(0, other, make_rename("file", line)));
  ScriptedFile moved_file(cluster, kTeam, other_file);
  ASSERT_OK(save_range(moved_file, kLargeRange, 2));
  ASSERT_OK(run_call(0, teams, make_rename("own", other)));
  EXPECT_EQ(get_team_error(other, "name: 'moved' lookup {}"), 0);
}

TEST_F(AuthorizationTest, FileWithANameOutsideIsNotAccessible) {
  const InodeId later = create_directory(teams, "later");
  ASSERT_OK(run_call(0, later, make_link(other_file)));
  ASSERT_OK(authorize({own, later}, {shared}));
  EXPECT_EQ(get_team_error(later, "name: 'link' lookup {}"), EACCES);
  EXPECT_EQ(get_team_error(later, "name: 'link' create { mode: 0100644 }"), EACCES);
  EXPECT_EQ(get_team_error(other_file.id(), "get_inode {}"), EACCES);
}

TEST_F(AuthorizationTest, WithdrawalInvalidatesTokensAndEndsSessions) {
  const wire::Inode old_inode = get_team_inode(shared_file);
  ScriptedFile file(cluster, kTeam, shared_file);
  ASSERT_OK(verify_range(file, kSmallRange));
  ASSERT_OK(authorize({own}));
  cluster.run_for(1100ms);
  EXPECT_EQ(get_error_code(file.read(kSmallRange)), EIO);
  expect_restriction();
  EXPECT_EQ(get_server_error(old_inode), EACCES);
}

TEST_F(AuthorizationTest, WithdrawalFailsTheSyncOfUnsavedWrites) {
  ScriptedFile file(cluster, kTeam, own_file);
  ASSERT_OK(write_range(file, kSmallRange, 2));
  const HoldId hold = cluster.get_fabric().hold_messages(
      [](const MessageView& message) { return message.header.has_client_batch(); });
  ASSERT_OK(authorize({}, {own}));
  cluster.run_for(100ms);
  cluster.get_fabric().release_messages(hold);
  EXPECT_EQ(get_error_code(file.sync()), EIO);
  EXPECT_EQ(get_error_code(file.close()), EIO);
  ScriptedFile reopened_file(cluster, kTeam, own_file);
  ASSERT_OK(verify_range(reopened_file, kSmallRange));
}

TEST_F(AuthorizationTest, ServerWithTheOldKeyDelaysCallsAndFailsNone) {
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    ASSERT_OK(authorize({own}, {shared}));
    const HoldId hold = cluster.get_fabric().hold_messages([index](const MessageView& message) {
      return message.header.has_manager_response() && message.destination == get_server_name(index);
    });
    ASSERT_OK(authorize({own}));
    connect_team();
    ScriptedFile file(cluster, kTeam, own_file);
    const auto read = file.start_read(kLargeRange);
    cluster.run_for(500ms);
    cluster.get_fabric().release_messages(hold);
    const auto bytes = read.wait_for_result();
    ASSERT_OK(bytes);
    EXPECT_TRUE(*bytes == make_bytes(kLargeRange));
  }
}

TEST_F(AuthorizationTest, ExtensionAndRemovalKeepSessionsAndUnsavedWrites) {
  ScriptedFile file(cluster, kTeam, own_file);
  ASSERT_OK(write_range(file, kSmallRange, 2));
  EXPECT_EQ(authorize({teams}).value().ended_session_count(), 0);
  ScriptedFile added_file(cluster, kTeam, other_file);
  ASSERT_OK(save_range(added_file, kLargeRange, 2));
  // One server keeps the authorization.
  cluster.get_fabric().hold_messages([](const MessageView& message) {
    return !message.header.manager_response().map_update().authorizations().empty() &&
           message.destination == get_server_name(5);
  });
  ASSERT_OK(run_call(kAdmin, 0, "set_authorization { certificate_name: 'team' is_removed: true }"));
  EXPECT_EQ(get_team_error(kRootInode, "name: 'new' create { mode: 0100644 }"), 0);
  ScriptedFile new_file(cluster, kTeam, "new");
  ASSERT_OK(save_range(new_file, {0, 8 * kChunkBytes}));
  ASSERT_OK(file.sync());
  EXPECT_TRUE(run_call(kAdmin, 0, "list_authorizations {}").value().authorizations().empty());
}

TEST_F(AuthorizationTest, LeasesAndLocksSurviveFailovers) {
  ScriptedFile file(cluster, kTeam, own_file);
  ScriptedFile readable_file(cluster, kTeam, shared_file);
  ASSERT_OK(file.lock(wire::FileLock::EXCLUSIVE, kSmallRange));
  ASSERT_OK(readable_file.lock(wire::FileLock::SHARED, kSmallRange));
  ASSERT_OK(write_range(file, kSmallRange, 2));
  restart_managers();
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    cluster.start_server(index);
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }
  ASSERT_OK(file.sync());
  ScriptedFile competitor(cluster, 0, own_file);
  EXPECT_EQ(get_error_code(competitor.lock(wire::FileLock::SHARED, kSmallRange, false)), EAGAIN);
  ASSERT_OK(verify_range(competitor, kSmallRange, 2));
  expect_restriction();
}

TEST_F(AuthorizationTest, RestartAndRecoveryKeepTheRestriction) {
  restart_cluster();
  connect_team();
  expect_restriction();
  const std::string backup = read_backup();
  create_directory(kRootInode, "lost");
  recover_from_file(backup);
  connect_team();
  expect_restriction();
}

TEST_F(AuthorizationTest, RecoveryThatLacksAChangeGivesNoAccess) {
  ASSERT_OK(run_call(kAdmin, 0, "set_authorization { certificate_name: 'team' is_removed: true }"));
  const std::string backup = read_backup();
  ASSERT_OK(authorize({own}));
  cluster.run_for(1s);
  const wire::Inode old_inode = get_team_inode(own_file);
  recover_from_file(backup);
  connect_team();
  EXPECT_EQ(get_team_error(other_file.id(), "get_inode {}"), EACCES);
  EXPECT_EQ(get_team_error(own_file.id(), "get_inode {}"), EACCES);
  EXPECT_EQ(get_server_error(old_inode), EACCES);
  ASSERT_OK(authorize({own}));
  expect_restriction();
}

}  // namespace
}  // namespace seamfs::simulation
