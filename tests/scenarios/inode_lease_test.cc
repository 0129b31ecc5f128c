// The inode lease (M11). Each race returns whether the reader saw the change, and runs with and
// without its rule.
#include "shared/protocol/inode_lease.h"
#include "scenarios/directory_scenario.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kTarget = 4;
constexpr size_t kWriter = DirectoryScenario::kWriter;
constexpr size_t kReader = DirectoryScenario::kReader;
constexpr ByteRange kNewContents{0, 4000};

struct InodeLeaseScenario : DirectoryScenario {
  InodeLeaseScenario() : DirectoryScenario(kTarget + 1) {}

  // The reader keeps its contact with the servers.
  void partition_reader_from_managers() {
    for (size_t index = 0; index < kManagerCount; ++index) {
      cluster.get_fabric().partition_nodes(get_client_name(kReader), get_manager_name(index));
    }
  }
  // Heals the partition once the reader has had time to answer from its cache.
  bool is_target_missing_after_partition() {
    const auto lookup =
        start_call<wire::Inode>(kReader, &Client::lookup, directory, get_name(kTarget));
    cluster.run_for(10ms);
    cluster.get_fabric().heal_partitions();
    return get_error_code(lookup.wait_for_result()) == ENOENT;
  }
  Status change_mode(size_t node, mode_t mode) {
    wire::NamespaceRequest::SetAttributes changes;
    changes.set_mode(mode);
    return run_call<void>(node, &Client::set_attributes, inodes[kTarget], changes);
  }
  HoldId hold_reader_messages(bool (wire::ManagerResponse::*has_body)() const) {
    return cluster.get_fabric().hold_messages([has_body](const MessageView& message) {
      return message.destination == get_client_name(kReader) &&
             (message.header.manager_response().*has_body)();
    });
  }
  std::shared_ptr<size_t> count_namespace_requests() {
    auto count = std::make_shared<size_t>();
    cluster.add_message_observer([count](const MessageView& message) {
      *count += message.header.manager_request().has_namespace_request() ? 1 : 0;
    });
    return count;
  }

  void prefetch_target(size_t node = kReader) {
    EXPECT_TRUE(list_directory(node));
    for (size_t index = 0; index < kTarget; ++index) {
      EXPECT_EQ(archive_file(index, node), make_bytes(kContents));
    }
    cluster.run_for(10ms);
  }
  bool reads_overwrite(size_t node, HandleId handle) {
    return write_and_close(node, handle, kNewContents, 2) &&
           archive_file(kTarget) == make_bytes(kNewContents, 2);
  }
  PendingCall<void> start_removal(size_t node) {
    return start_call<void>(node, &Client::remove, directory, get_name(kTarget), false);
  }
  bool is_target_missing() {
    const auto inode =
        run_call<wire::Inode>(kReader, &Client::lookup, directory, get_name(kTarget));
    return get_error_code(inode) == ENOENT;
  }
  bool sees_chmod(size_t node) {
    return change_mode(node, 0600) && look_up_file(kTarget).value().mode() == (S_IFREG | 0600);
  }
  // Takes no lease on the directory itself.
  void look_up_earlier_files() {
    EXPECT_TRUE(list_directory());
    for (size_t index = 0; index < kTarget; ++index) {
      start_call<wire::Inode>(kReader, &Client::lookup, directory, get_name(index));
    }
  }
};

template <size_t kNode>
bool remove_after_prefetch(InodeLeaseScenario& scenario) {
  scenario.look_up_earlier_files();
  scenario.cluster.run_for(10ms);
  return scenario.start_removal(kNode).wait_for_result() && scenario.is_target_missing();
}

bool rename_leased_directory(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  wire::NamespaceRequest::Rename rename;
  rename.set_new_parent(kRootInode);
  rename.set_new_name("renamed");
  return scenario.run_call<void>(kWriter, &Client::rename, kRootInode, "shots", rename) &&
         get_error_code(scenario.look_up_file(kTarget)) == ENOENT;
}

bool replace_after_prefetch(InodeLeaseScenario& scenario) {
  const InodeId inode = scenario.create_entry(kWriter, kRootInode, "new").value().inode.id();
  scenario.look_up_earlier_files();
  scenario.cluster.run_for(10ms);
  wire::NamespaceRequest::Rename rename;
  rename.set_new_parent(scenario.directory);
  rename.set_new_name(DirectoryScenario::get_name(kTarget));
  return scenario.run_call<void>(kWriter, &Client::rename, kRootInode, "new", rename) &&
         scenario.look_up_file(kTarget).value().id() == inode;
}

bool chmod_by_one_of_two_holders(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.prefetch_target(kWriter);
  return scenario.sees_chmod(kWriter);
}

// Another node sees the change before the reader has its reply.
bool look_up_during_own_removal(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  const HoldId hold = scenario.hold_reader_messages(&wire::ManagerResponse::has_namespace_reply);
  scenario.start_removal(kReader);
  scenario.cluster.run_for(100ms);
  EXPECT_EQ(get_error_code(scenario.look_up_file(kTarget, kWriter)), ENOENT);
  scenario.cluster.schedule(10ms, [&] { scenario.cluster.get_fabric().release_messages(hold); });
  return scenario.is_target_missing();
}

// The renewals extend the lease beyond the time of its grant.
bool remove_during_partition(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.cluster.run_for(2 * kInodeLeaseValidity);
  scenario.partition_reader_from_managers();
  return scenario.start_removal(kWriter).wait_for_result() &&
         scenario.is_target_missing_after_partition();
}

bool remove_after_failover(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.partition_reader_from_managers();
  scenario.cluster.stop_manager(scenario.cluster.find_leader().value());
  return scenario.start_removal(kWriter).wait_for_result() &&
         scenario.is_target_missing_after_partition();
}

// The reader's new connection does not carry the revoke.
bool remove_before_reconnect(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  scenario.partition_reader_from_managers();
  scenario.cluster.get_fabric().reset_connections(get_client_name(kReader));
  EXPECT_TRUE(scenario.start_removal(kWriter).wait_for_result());
  scenario.cluster.get_fabric().heal_partitions();
  scenario.cluster.run_for(6s);
  return scenario.is_target_missing();
}

bool remove_after_eviction_and_failover(InodeLeaseScenario& scenario) {
  SimulatedCluster& cluster = scenario.cluster;
  EXPECT_TRUE(scenario.look_up_file(kTarget));
  const SessionId session = cluster.get_client(kReader).get_session_id();
  const HoldId hold = scenario.hold_reader_messages(&wire::ManagerResponse::has_session);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(5ms);
  scenario.partition_reader_from_managers();
  wire::ManagerRequest request;
  request.mutable_evict_session()->set_session(session);
  cluster.send_admin_request(request);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_map().sessions.contains(session); }));
  cluster.stop_manager(cluster.find_leader().value());
  return scenario.start_removal(kWriter).wait_for_result() &&
         scenario.is_target_missing_after_partition();
}

// The reply to the reader's chmod waits for the metadata backup, and a revoke overtakes it.
bool remove_before_reply_with_lease(InodeLeaseScenario& scenario) {
  Fabric& fabric = scenario.cluster.get_fabric();
  EXPECT_TRUE(scenario.look_up_file(kTarget));
  const HoldId hold = fabric.hold_messages([](const MessageView& message) {
    return message.source.starts_with("manager") && message.destination.starts_with("server");
  });
  wire::NamespaceRequest::SetAttributes changes;
  changes.set_mode(0600);
  scenario.start_call<void>(kReader, &Client::set_attributes, scenario.inodes[kTarget], changes);
  scenario.cluster.run_for(50ms);
  const auto removal = scenario.start_removal(kWriter);
  scenario.cluster.run_for(50ms);
  fabric.release_messages(hold);
  return removal.wait_for_result() && scenario.is_target_missing();
}

// The reader gives up a prefetched file while the manager grants it a new lease.
bool open_after_crossed_release(InodeLeaseScenario& scenario) {
  SimulatedCluster& cluster = scenario.cluster;
  scenario.prefetch_target();
  const HoldId hold = scenario.hold_reader_messages(&wire::ManagerResponse::has_namespace_reply);
  scenario.start_call<wire::Inode>(kReader, &Client::refresh_inode, scenario.inodes[kTarget]);
  cluster.run_for(1500ms);
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(1500ms);  // The reader withdraws its declarations.
  scenario.look_up_earlier_files();
  cluster.run_for(20ms);
  const HandleId handle = scenario.open_file(kWriter, scenario.inodes[kTarget]);
  return scenario.reads_overwrite(kWriter, handle);
}

template <size_t kNode>
bool open_after_prefetch(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  return scenario.reads_overwrite(kNode, scenario.open_file(kNode, scenario.inodes[kTarget]));
}

bool declare_by_lookup_after_prefetch(InodeLeaseScenario& scenario) {
  scenario.prefetch_target();
  const auto inode = scenario.run_call<wire::Inode>(
      kWriter, &Client::look_up_for_open, scenario.directory, DirectoryScenario::get_name(kTarget));
  return scenario.reads_overwrite(kWriter, scenario.open_file(kWriter, inode.value().id()));
}

template <size_t kNode>
bool open_before_prefetch(InodeLeaseScenario& scenario) {
  const HandleId handle = scenario.open_file(kNode, scenario.inodes[kTarget]);
  scenario.prefetch_target();
  return scenario.reads_overwrite(kNode, handle);
}

bool prefetch_during_truncation(InodeLeaseScenario& scenario) {
  Fabric& fabric = scenario.cluster.get_fabric();
  const HoldId hold = fabric.hold_messages([](const MessageView& message) {
    return message.source.starts_with("manager") && message.destination.starts_with("server");
  });
  const auto truncation =
      scenario.start_call<void>(kWriter, &Client::truncate, scenario.inodes[kTarget], 7);
  scenario.prefetch_target();
  fabric.release_messages(hold);
  return truncation.wait_for_result() && scenario.stat_file(kTarget).value().size == 7;
}

bool replace_own_leased_file(InodeLeaseScenario& scenario) {
  EXPECT_TRUE(scenario.stat_file(kTarget));
  wire::NamespaceRequest::Rename rename;
  rename.set_new_parent(scenario.directory);
  rename.set_new_name(DirectoryScenario::get_name(kTarget));
  EXPECT_TRUE(scenario.run_call<void>(kReader, &Client::rename, scenario.directory,
                                      DirectoryScenario::get_name(0), rename));
  return scenario.look_up_file(kTarget).value().id() == scenario.inodes[0];
}

bool restore_open_file(InodeLeaseScenario& scenario) {
  const auto get_link_count = [&] {
    const auto inode =
        scenario.run_call<wire::Inode>(kReader, &Client::get_inode, scenario.inodes[kTarget]);
    return inode.value().link_count();
  };
  scenario.open_file(kReader, scenario.inodes[kTarget]);
  EXPECT_TRUE(scenario.start_removal(kWriter).wait_for_result());
  EXPECT_EQ(get_link_count(), 0);
  wire::NamespaceRequest request;
  request.mutable_list_events()->set_is_trash(true);
  request.set_restored_id(execute_call(scenario.cluster, kWriter, request).value().events(0).id());
  request.set_inode(kRootInode);
  request.set_name("restored");
  return execute_call(scenario.cluster, kWriter, request) && get_link_count() == 1;
}

// The first open of a scan replaces the entries whose sizes are still being fetched.
TEST(PrefetchTest, EntryThatReplacesAPendingOneCompletes) {
  InodeLeaseScenario scenario;
  Fabric& fabric = scenario.cluster.get_fabric();
  EXPECT_TRUE(scenario.list_directory());
  const HoldId hold = fabric.hold_messages([](const MessageView& message) {
    return message.destination == get_client_name(kReader) &&
           std::ranges::any_of(message.header.server_batch().responses(),
                               &wire::DataResponse::has_size);
  });
  for (size_t index = 0; index < kTarget; ++index) {
    EXPECT_TRUE(scenario.look_up_file(index));
    if (index == 2) {
      EXPECT_TRUE(
          scenario.run_call<HandleId>(kReader, &Client::open_for_reading, scenario.inodes[index]));
    }
    scenario.cluster.run_for(5ms);
  }
  fabric.release_messages(hold);
  EXPECT_EQ(scenario.stat_file(kTarget).value().size, DirectoryScenario::kContents.size());
}

struct Race {
  std::string rule;
  bool (*run)(InodeLeaseScenario&);
};

class InodeLeaseRaceTest : public testing::TestWithParam<Race> {};

TEST_P(InodeLeaseRaceTest, ReaderSeesTheChangeOnlyWithTheRule) {
  {
    InodeLeaseScenario scenario;
    EXPECT_TRUE(GetParam().run(scenario));
  }
  const DisabledRule disabled(GetParam().rule);
  InodeLeaseScenario scenario;
  EXPECT_FALSE(GetParam().run(scenario)) << GetParam().rule;
}

INSTANTIATE_TEST_SUITE_P(Races, InodeLeaseRaceTest,
                         testing::Values(Race{"M11.wait", rename_leased_directory},
                                         Race{"M11.wait", chmod_by_one_of_two_holders},
                                         Race{"M11.target", remove_after_prefetch<kWriter>},
                                         Race{"M11.target", replace_after_prefetch},
                                         Race{"M11.expiry", remove_during_partition},
                                         Race{"M11.renewal", remove_during_partition},
                                         Race{"M11.term", remove_after_failover},
                                         Race{"M11.unlisted", remove_after_eviction_and_failover},
                                         Race{"M11.reconnect", remove_before_reconnect},
                                         Race{"M11.order", remove_before_reply_with_lease},
                                         Race{"M11.release", open_after_crossed_release},
                                         Race{"M11.restore", restore_open_file},
                                         Race{"M11.own_change", replace_own_leased_file},
                                         Race{"M11.overlap", look_up_during_own_removal},
                                         Race{"M11.data", open_after_prefetch<kWriter>},
                                         Race{"M11.data", declare_by_lookup_after_prefetch},
                                         Race{"M11.own_open", open_after_prefetch<kReader>},
                                         Race{"M11.open", open_before_prefetch<kWriter>},
                                         Race{"M11.own_handle", open_before_prefetch<kReader>},
                                         Race{"M11.truncation", prefetch_during_truncation}));

// Returns whether a removal completes although two readers take the lease again at once.
bool remove_beside_busy_readers() {
  InodeLeaseScenario scenario;
  std::function<void(size_t)> look_up_target = [&](size_t node) {
    scenario.cluster.get_client(node).lookup(
        scenario.directory, DirectoryScenario::get_name(kTarget), [&, node](const auto& /*inode*/) {
          scenario.cluster.get_client_node(node).get_runtime().schedule(
              100us, [&, node] { look_up_target(node); });
        });
  };
  for (const size_t node : {kReader, kReader + 1}) {
    scenario.cluster.get_client_node(node).get_runtime().run_exclusive(
        [&] { look_up_target(node); });
  }
  scenario.cluster.run_for(100ms);
  // The second reader's acknowledgements are late, so the first is back by then.
  scenario.cluster.get_fabric().stall_connections(
      get_client_name(kReader + 1), get_manager_name(scenario.cluster.find_leader().value()), 20ms);
  const auto revoke_count = std::make_shared<size_t>();
  scenario.cluster.add_message_observer([revoke_count](const MessageView& message) {
    *revoke_count += message.header.manager_response().has_inode_revokes() ? 1 : 0;
  });
  return scenario.start_removal(kWriter).wait_for_result(1s) && *revoke_count == 2;
}

TEST(InodeLeaseTest, BusyReadersDelayAChangeByOneRevokeEach) {
  EXPECT_TRUE(remove_beside_busy_readers());
  const DisabledRule disabled("M11.restriction");
  EXPECT_FALSE(remove_beside_busy_readers());
}

TEST(InodeLeaseTest, DeadClientDelaysOnlyTheFirstChange) {
  InodeLeaseScenario scenario;
  scenario.prefetch_target();
  scenario.cluster.stop_client(kReader);
  ASSERT_OK(scenario.start_removal(kWriter).wait_for_result(kInodeLeaseValidity + 200ms));
  const auto removal = scenario.start_call<void>(kWriter, &Client::remove, scenario.directory,
                                                 DirectoryScenario::get_name(0), false);
  ASSERT_OK(removal.wait_for_result(50ms));
}

TEST(InodeLeaseTest, HeldNameDelaysAChangeUntilItsReleaseOrTimeout) {
  InodeLeaseScenario scenario;
  const auto run_on_reader = [&](auto function) {
    scenario.cluster.get_client_node(kReader).get_runtime().run_exclusive(
        [&] { function(scenario.cluster.get_client(kReader)); });
  };
  for (const size_t index : {0, 1}) {
    const std::string name = DirectoryScenario::get_name(index);
    const InodeId inode = scenario.look_up_file(index).value().id();
    run_on_reader(
        [&](Client& client) { ASSERT_TRUE(client.hold_name(scenario.directory, name, inode)); });
    const auto removal =
        scenario.start_call<void>(kWriter, &Client::remove, scenario.directory, name, false);
    scenario.cluster.run_for(1s);
    EXPECT_FALSE(removal.is_finished());
    if (index == 0) run_on_reader([&](Client& client) { client.release_name(inode); });
    ASSERT_OK(removal.wait_for_result(index == 0 ? 50ms : 1050ms));
  }
}

TEST(InodeLeaseTest, DeadClientThatResolvedAPathDelaysNoCreate) {
  InodeLeaseScenario scenario;
  ASSERT_OK(scenario.stat_file(kTarget));
  scenario.cluster.stop_client(kReader);
  const Duration start_time = scenario.cluster.get_time();
  ASSERT_OK(scenario.create_entry(kWriter, scenario.directory, "new"));
  EXPECT_LT(scenario.cluster.get_time() - start_time, 50ms);
}

TEST(InodeLeaseTest, NewLeaderWaitsOnlyUntilTheClientsHaveReconnected) {
  InodeLeaseScenario scenario;
  scenario.prefetch_target();
  scenario.cluster.stop_manager(scenario.cluster.find_leader().value());
  ASSERT_OK(scenario.start_removal(kWriter).wait_for_result(kInodeLeaseValidity));
  EXPECT_TRUE(scenario.is_target_missing());
}

TEST(InodeLeaseTest, LeaseLastsWithTheSession) {
  InodeLeaseScenario scenario;
  const HandleId handle = scenario.open_file(kReader, scenario.look_up_file(kTarget).value().id());
  const auto request_count = scenario.count_namespace_requests();
  ScriptedFile file(scenario.cluster, kReader, scenario.look_up_file(kTarget).value());
  for (int count = 0; count < 10; ++count) {
    scenario.cluster.run_for(kInodeLeaseValidity);
    ASSERT_OK(scenario.stat_file(kTarget));
    ASSERT_OK(file.lock(wire::FileLock::EXCLUSIVE, kWholeFile));
    ASSERT_OK(scenario.run_call<FileAttributes>(kReader, &Client::get_file_attributes, handle));
    ASSERT_OK(save_range(file, get_record_range(count)));
    ASSERT_OK(file.lock(wire::FileLock::UNLOCKED, kWholeFile));
  }
  EXPECT_EQ(*request_count, 0);
}

// Returns how many of the lookups of `file_count` files, newest first, send no request the second
// time.
size_t count_leased_names(size_t file_count, size_t max_lease_count) {
  ClusterOptions options;
  options.manager.max_inode_lease_count = max_lease_count;
  SimulatedCluster cluster(options);
  EXPECT_TRUE(cluster.connect_clients());
  size_t request_count = 0;
  cluster.add_message_observer([&request_count](const MessageView& message) {
    request_count += message.header.manager_request().has_namespace_request() ? 1 : 0;
  });
  wire::NamespaceRequest::Create create;
  create.set_mode(S_IFREG | 0644);
  for (size_t index = 0; index < file_count; ++index) {
    const auto start = [&](Client& client, Callback<CreateResult> done) {
      client.create(kRootInode, std::to_string(index), create, std::move(done));
    };
    EXPECT_TRUE(start_client_call<CreateResult>(cluster, 0, start).wait_for_result());
  }
  request_count = 0;
  for (size_t index = file_count; index-- > 0;) {
    const auto start = [&](Client& client, Callback<wire::Inode> done) {
      client.lookup(kRootInode, std::to_string(index), std::move(done));
    };
    EXPECT_TRUE(start_client_call<wire::Inode>(cluster, 0, start).wait_for_result());
  }
  return file_count - request_count;
}

TEST(InodeLeaseTest, TablesAreBounded) {
  EXPECT_EQ(count_leased_names(300, 200), 200);
  // The client's evictions make room for its later leases.
  EXPECT_EQ(count_leased_names(4400, 4200), 4096);
}

TEST(InodeLeaseTest, ArchivingOverlapsTheRequestsOfManyFiles) {
  constexpr size_t kFileCount = 200;
  DirectoryScenario scenario(kFileCount);
  const Duration start_time = scenario.cluster.get_time();
  ASSERT_OK(scenario.list_directory());
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(scenario.archive_file(index), make_bytes(DirectoryScenario::kContents));
  }
  const auto round_trip_count =
      (scenario.cluster.get_time() - start_time) / DirectoryScenario::kRoundTrip;
  fmt::print("files={} round_trips={}\n", kFileCount, round_trip_count);
  EXPECT_LT(round_trip_count, kFileCount / 2);
}

// Returns whether an open file outlives its permanent deletion.
bool withdraw_during_declaring_lookup() {
  DirectoryScenario scenario(1);
  const std::string name = DirectoryScenario::get_name(0);
  EXPECT_TRUE(scenario.archive_file(0));
  bool is_withdrawn = false;
  scenario.cluster.add_message_observer([&](const MessageView& message) {
    is_withdrawn |= !message.header.manager_request().declare_files().closed_inodes().empty();
  });
  Fabric& fabric = scenario.cluster.get_fabric();
  const HoldId hold = fabric.hold_messages([](const MessageView& message) {
    return message.header.manager_response().has_namespace_reply();
  });
  // look_up_for_open() would use the lease on the name.
  wire::NamespaceRequest request;
  request.set_inode(scenario.directory);
  request.set_name(name);
  request.mutable_lookup();
  request.set_declares_file(true);
  const auto lookup =
      scenario.start_call<wire::NamespaceReply>(kReader, &Client::execute_call, request);
  EXPECT_TRUE(scenario.cluster.run_until([&] { return is_withdrawn; }));
  fabric.release_messages(hold);
  const HandleId handle =
      scenario.open_file(kReader, lookup.wait_for_result().value().inode().id());

  wire::NamespaceRequest removal;
  removal.set_inode(scenario.directory);
  removal.set_name(name);
  removal.mutable_remove()->set_skips_trash(true);
  EXPECT_TRUE(scenario.run_call<wire::NamespaceReply>(kWriter, &Client::execute_call, removal));
  scenario.cluster.run_for(3s);
  return scenario.write_and_close(kReader, handle, kNewContents, 2).has_value();
}

TEST(DeclarationTest, LookupThatRacesAWithdrawalDeclaresAgain) {
  EXPECT_TRUE(withdraw_during_declaring_lookup());
  const DisabledRule disabled("L7.generation");
  EXPECT_FALSE(withdraw_during_declaring_lookup());
}

}  // namespace
}  // namespace seamfs::simulation
