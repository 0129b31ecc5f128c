// The inode lease (M11). Each race returns whether the reader saw the change, and runs with and
// without its rule.
#include "manager/service/files/inode_leases.h"
#include "scenarios/directory_scenario.h"
#include "shared/protocol/lookup.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kTarget = 4;
constexpr size_t kWriter = DirectoryScenario::kWriter;
constexpr size_t kReader = DirectoryScenario::kReader;
constexpr ByteRange kNewContents{0, 4000};

struct InodeLeaseScenario : DirectoryScenario {
  InodeLeaseScenario() : DirectoryScenario(kTarget + 1) {}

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
    wire::NamespaceRequest::SetAttributes changes;
    changes.set_mode(0600);
    return run_call<void>(node, &Client::set_attributes, inodes[kTarget], changes) &&
           look_up_file(kTarget).value().mode() == (S_IFREG | 0600);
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

bool chmod_during_own_lookup(InodeLeaseScenario& scenario) {
  scenario.look_up_earlier_files();
  return scenario.sees_chmod(kReader);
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
                                         Race{"M11.expiry", remove_after_prefetch<kWriter>},
                                         Race{"M11.target", remove_after_prefetch<kWriter>},
                                         Race{"M11.target", replace_after_prefetch},
                                         Race{"M11.shared", chmod_by_one_of_two_holders},
                                         Race{"M11.own_change", remove_after_prefetch<kReader>},
                                         Race{"M11.overlap", chmod_during_own_lookup},
                                         Race{"M11.write_delay", open_after_prefetch<kWriter>},
                                         Race{"M11.write_delay", declare_by_lookup_after_prefetch},
                                         Race{"M11.own_open", open_after_prefetch<kReader>},
                                         Race{"M11.open", open_before_prefetch<kWriter>},
                                         Race{"M11.own_handle", open_before_prefetch<kReader>},
                                         Race{"M11.truncation", prefetch_during_truncation}));

TEST(InodeLeaseTest, BusyReaderDelaysAChangeByOneLease) {
  InodeLeaseScenario scenario;
  scenario.prefetch_target();
  const Duration start_time = scenario.cluster.get_time();
  const auto removal = scenario.start_removal(kWriter);
  while (!removal.is_finished()) {
    ASSERT_LT(scenario.cluster.get_time() - start_time, 2 * kInodeLeaseDuration);
    scenario.prefetch_target();
    scenario.prefetch_target(kReader + 1);
  }
}

TEST(InodeLeaseTest, NewTermWaitsForTheLeasesOfEarlierTerms) {
  SimulatedCluster cluster({});
  InodeLeases leases(cluster.get_manager_node(0).get_runtime());
  const std::vector<InodeId> inodes{2};
  cluster.run_for(kInodeLeaseDuration);
  EXPECT_EQ(get_error_code(leases.check_change(1, inodes)), kLeaseConflict);
  EXPECT_GT(leases.get_write_delay_ms(1, inodes[0]), 0);
  cluster.run_for(10ms);
  ASSERT_OK(leases.check_change(1, inodes));
  EXPECT_EQ(leases.get_write_delay_ms(1, inodes[0]), 0);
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
  const auto lookup = scenario.start_call<wire::Inode>(kReader, &Client::look_up_for_open,
                                                       scenario.directory, name);
  EXPECT_TRUE(scenario.cluster.run_until([&] { return is_withdrawn; }));
  fabric.release_messages(hold);
  const HandleId handle = scenario.open_file(kReader, lookup.wait_for_result().value().id());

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
