// Write-once files (M14).
#include <sys/stat.h>

#include "scenarios/admin_scenario.h"
#include "shared/common/survey_layout.h"
#include "shared/protocol/conversions.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kInlineRange = get_record_range(1);
constexpr ByteRange kStripeRange{2 * kRecordBytes, 40 * kRecordBytes};
constexpr ByteRange kHeader{0, 3600};

struct WriteOnceScenario : AdminScenario {
  using AdminScenario::AdminScenario;

  int set_write_once(InodeId inode) {
    Call call = make_call(inode);
    call.mutable_set_protection()->set_is_protected(true);
    call.mutable_set_protection()->set_is_write_once(true);
    return get_error(call);
  }
  Status set_header_bytes(InodeId inode, uint64_t byte_count) {
    Call::SetExtendedAttribute change;
    change.set_name(std::string(kSurveyAttributeName));
    change.set_value(format_survey_layout({byte_count, kRecordBytes}));
    return start_client_call<void>(cluster, 0,
                                   [=](Client& client, auto callback) {
                                     client.set_extended_attribute(inode, change,
                                                                   std::move(callback));
                                   })
        .wait_for_result();
  }
  // Returns the result of the sync of a new handle.
  int save_on_new_handle(size_t node, ByteRange range, uint64_t version) {
    ScriptedFile handle(cluster, node, "survey");
    EXPECT_TRUE(write_range(handle, range, version));
    return get_error_code(handle.close());
  }

  ScriptedFile file{cluster, 0, "survey"};
  const InodeId inode = file.get_inode().id();
};

class WriteOnceTest : public testing::Test, protected WriteOnceScenario {
 protected:
  void save_and_protect() {
    ASSERT_EQ(set_write_once(inode), 0);
    ASSERT_OK(save_range(file, kInlineRange));
    ASSERT_OK(save_range(file, kStripeRange));
  }
  void expect_unchangeable_bytes() {
    ScriptedFile reader(cluster, 0, "survey");
    for (const ByteRange range : {kInlineRange, kStripeRange}) {
      EXPECT_EQ(save_on_new_handle(1, range, 2), EPERM);
      EXPECT_EQ(save_on_new_handle(1, range, 1), 0);
      ASSERT_OK(verify_range(reader, range));
    }
  }
};

TEST_F(WriteOnceTest, SavedBytesNeverChangeAndRepeatsSucceed) {
  save_and_protect();
  expect_unchangeable_bytes();
  // Inline bytes over a stripe, and a stripe over both.
  EXPECT_EQ(save_on_new_handle(0, get_record_range(22), 1), 0);
  EXPECT_EQ(save_on_new_handle(0, get_record_range(22), 2), EPERM);
  EXPECT_EQ(save_on_new_handle(1, {0, kStripeRange.end + 100}, 1), 0);
  ASSERT_OK(verify_range(file, {0, kStripeRange.end + 100}));
  EXPECT_EQ(get_error_code(file.truncate(1)), EPERM);
}

TEST_F(WriteOnceTest, OtherBytesWithTheSameChecksumAreRefused) {
  save_and_protect();
  const std::string bytes = make_bytes(kInlineRange);
  const std::string collision = make_checksum_collision(bytes, 100);
  ASSERT_EQ(compute_crc32c(std::as_bytes(std::span(collision))),
            compute_crc32c(std::as_bytes(std::span(bytes))));
  EXPECT_EQ(get_error_code(file.save(kInlineRange.begin, collision)), EPERM);
  ScriptedFile other(cluster, 1, "survey");
  EXPECT_EQ(get_error_code(other.save(kStripeRange.begin,
                                      make_checksum_collision(make_bytes(kStripeRange), 100))),
            EPERM);
  ASSERT_OK(verify_range(file, {kInlineRange.begin, kStripeRange.end}));
}

TEST_F(WriteOnceTest, RefusedRecordFailsEverySyncButCostsNoOtherRecord) {
  ASSERT_EQ(set_write_once(inode), 0);
  ASSERT_OK(save_range(file, get_record_range(5)));
  ScriptedFile writer(cluster, 1, "survey");
  ASSERT_OK(write_range(writer, {0, 20 * kRecordBytes}, 2));
  EXPECT_EQ(get_error_code(writer.sync()), EPERM);
  ASSERT_OK(write_range(writer, get_record_range(20), 2));
  EXPECT_EQ(get_error_code(writer.sync()), EPERM);
  for (uint64_t index = 0; index <= 20; ++index) {
    ASSERT_OK(verify_range(file, get_record_range(index), index == 5 ? 1 : 2));
    ASSERT_OK(verify_range(writer, get_record_range(index), index == 5 ? 1 : 2));
  }
  EXPECT_EQ(get_error_code(writer.close()), EPERM);
  ASSERT_OK(file.sync());

  EXPECT_EQ(save_on_new_handle(1, {0, 20 * kRecordBytes}, 3), EPERM);
  cluster.run_for(3s);
  const auto events = list_events("refused-overwrite");
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].path(), "/survey");
  EXPECT_EQ(events[0].actor().node_name(), get_client_name(1));
}

TEST_F(WriteOnceTest, OnlyOneOfSeveralConcurrentWritersSucceeds) {
  ASSERT_EQ(set_write_once(inode), 0);
  ASSERT_OK(cluster.connect_client(3));
  ASSERT_OK(cluster.connect_client(4));
  std::vector<ScriptedFile> writers;
  for (const size_t node : {0, 1, 3, 4}) writers.emplace_back(cluster, node, "survey");
  // The first writer holds the lease while the others queue.
  ASSERT_OK(write_range(writers[0], kInlineRange, 1));
  std::vector<PendingCall<void>> writes;
  for (size_t index = 1; index < writers.size(); ++index) {
    writes.push_back(
        writers[index].start_write(kInlineRange.begin, make_bytes(kInlineRange, index + 1)));
  }
  for (size_t index = 1; index < writers.size(); ++index)
    ASSERT_OK(writes[index - 1].wait_for_result());
  for (size_t index = 0; index < writers.size(); ++index) {
    EXPECT_EQ(get_error_code(writers[index].sync()), index == 0 ? 0 : EPERM);
  }
}

TEST_F(WriteOnceTest, ProtectionSavesAcceptedOverwritesAndOnlyAnAdminLiftsIt) {
  ScriptedFile writer(cluster, 1, "survey");
  ASSERT_OK(save_range(writer, kInlineRange, 1));
  ASSERT_OK(write_range(writer, kInlineRange, 2));
  ASSERT_EQ(set_write_once(inode), 0);
  ASSERT_OK(writer.sync());

  Call call = make_call(inode);
  call.mutable_set_protection()->set_is_protected(true);
  ASSERT_EQ(get_error(call), 0);
  call.mutable_set_protection()->set_is_protected(false);
  EXPECT_EQ(get_error(call), EACCES);
  EXPECT_EQ(save_on_new_handle(0, kInlineRange, 3), EPERM);
  ASSERT_EQ(get_error(call, kAdmin), 0);
  EXPECT_EQ(save_on_new_handle(0, kInlineRange, 3), 0);
}

TEST_F(WriteOnceTest, HeaderOfASurveyStaysWritable) {
  ASSERT_OK(set_header_bytes(inode, kHeader.end));
  ASSERT_EQ(set_write_once(inode), 0);
  ASSERT_OK(save_range(file, {0, kRecordBytes}));
  restart_managers();
  EXPECT_EQ(save_on_new_handle(1, kHeader, 2), 0);
  EXPECT_EQ(save_on_new_handle(1, {0, kHeader.end + 1}, 3), EPERM);
  ASSERT_OK(verify_range(file, kHeader, 3));
  ASSERT_OK(verify_range(file, {kHeader.end, kRecordBytes}));
}

TEST_F(WriteOnceTest, LateSurveyAttributeExposesNoSavedBytes) {
  save_and_protect();
  ASSERT_OK(set_header_bytes(inode, kStripeRange.end));
  EXPECT_EQ(set_write_once(inode), EPERM);
  expect_unchangeable_bytes();
}

TEST_F(WriteOnceTest, InheritingFileGetsItsHeaderAndCannotBeRemovedAsEmpty) {
  ASSERT_EQ(set_write_once(kRootInode), 0);
  const InodeId directory = create_entry(kRootInode, "lines", S_IFDIR).value().id();
  ScriptedFile line(cluster, 0, create_entry(directory, "line", S_IFREG).value());
  EXPECT_TRUE(line.get_inode().is_write_once());
  ASSERT_OK(set_header_bytes(line.get_inode().id(), kHeader.end));
  ASSERT_OK(save_range(line, {0, kRecordBytes}));
  ASSERT_OK(save_range(line, kHeader, 2));
  EXPECT_EQ(get_error_code(save_range(line, {0, kRecordBytes}, 2)), EPERM);
  Call call = make_call(directory, "line");
  call.mutable_remove()->set_empty_inode(line.get_inode().id());
  EXPECT_EQ(get_error(call), EPERM);
}

TEST_F(WriteOnceTest, PrimaryWithAnOldMapDoesNotOverwriteAnInheritingFile) {
  ASSERT_EQ(set_write_once(kRootInode), 0);
  // A file's first chunk may be on any primary, and two other servers must confirm its creation.
  const TargetId primary = cluster.get_map().groups.at(0).primary();
  for (int index = 0; index < 8; ++index) {
    const HoldId hold = cluster.get_fabric().hold_messages([primary](const MessageView& message) {
      return message.source.starts_with("manager") &&
             message.destination == get_server_name(primary);
    });
    ScriptedFile line(cluster, 0, fmt::format("line-{}", index));
    const auto first_write = line.start_write(0, "first");
    cluster.run_for(100ms);
    const auto second_write = line.start_write(0, "other");
    cluster.run_for(100ms);
    const bool has_waited = !first_write.is_finished();
    cluster.get_fabric().release_messages(hold);
    ASSERT_OK(second_write.wait_for_result());
    if (!has_waited) {
      EXPECT_EQ(get_error_code(line.sync()), EPERM);
    }
    cluster.run_for(1s);
  }
}

TEST_F(WriteOnceTest, OnlyTheLiveWriterOfAStripeStoresItsFragments) {
  std::optional<wire::FragmentRequest> first_put;
  cluster.add_message_observer([&](const MessageView& message) {
    for (const auto& request : message.header.fragment_requests().requests()) {
      if (request.has_put() && !first_put) first_put = request;
    }
  });
  save_and_protect();
  ASSERT_TRUE(first_put);
  SimulatedNode& node = cluster.add_node("modified-client", Role::kClient);
  stripe::FragmentClient client(node.get_runtime(), node.get_network(), cluster.get_map());
  const auto put_fragment = [&](TargetId target, wire::FragmentRequest request) {
    const std::string bytes = "other";
    ExtentList extents = copy_to_extents(0, std::as_bytes(std::span(bytes)));
    extents.push_back(copy_to_extents(kManifestPosition, std::as_bytes(std::span(bytes)))[0]);
    BufferList payload;
    request.mutable_put()->clear_extents();
    encode_extents(extents, request.mutable_put()->mutable_extents(), payload);
    const PendingCall<stripe::FragmentReply> call(cluster);
    node.get_runtime().run_exclusive(
        [&] { client.submit(target, request, call.make_callback(), payload); });
    return get_error_code(call.wait_for_result());
  };
  wire::FragmentRequest unsigned_put = *first_put;
  unsigned_put.mutable_put()->clear_session_signature();
  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    EXPECT_EQ(put_fragment(target, unsigned_put), EPERM);
  }
  cluster.stop_client(0);
  EXPECT_TRUE(cluster.run_until(
      [&] { return !cluster.get_map().sessions.contains(first_put->stripe() >> 32); }, 200s));
  cluster.run_for(1s);
  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    EXPECT_EQ(put_fragment(target, *first_put), EPERM);
  }
  node.get_runtime().run_exclusive([&] { client.stop(); });
}

TEST_F(WriteOnceTest, AppendsAndExtensionsSucceedAndNoCallRemovesSavedBytes) {
  save_and_protect();
  ScriptedFile other(cluster, 1, "survey");
  const ByteRange appended{kStripeRange.end, kStripeRange.end + 100};
  EXPECT_EQ(other.append(make_bytes(appended)), appended.begin);
  ASSERT_OK(other.sync());
  EXPECT_EQ(save_on_new_handle(0, appended, 2), EPERM);
  for (const uint64_t size : {0UL, appended.end - 1}) {
    EXPECT_EQ(get_error_code(other.truncate(size)), EPERM);
  }
  ASSERT_OK(other.truncate(2 * kChunkBytes));
  EXPECT_EQ(save_on_new_handle(0, {appended.end, appended.end + 100}, 1), 0);

  ASSERT_OK(create_entry(kRootInode, "other", S_IFREG));
  Call rename = make_call(kRootInode, "other");
  rename.mutable_rename()->set_new_parent(kRootInode);
  rename.mutable_rename()->set_new_name("survey");
  EXPECT_EQ(get_error(rename), EPERM);
  for (const bool is_sealed : {true, false}) {
    Call seal = make_call(inode);
    seal.mutable_set_protection()->set_is_sealed(is_sealed);
    ASSERT_EQ(get_error(seal, kAdmin), 0);
  }
  expect_unchangeable_bytes();
  ASSERT_OK(verify_range(other, {kInlineRange.begin, appended.end + 100}));
}

TEST_F(WriteOnceTest, ServersConvertCollectAndRepairItsBytes) {
  ASSERT_EQ(set_write_once(inode), 0);
  constexpr ByteRange kRange{0, 20 * kRecordBytes};
  for (uint64_t index = 0; index < 10; ++index)
    ASSERT_OK(save_range(file, get_record_range(index)));
  // Half of this stripe is never referred to.
  ASSERT_OK(save_range(file, kRange));
  const uint64_t read_count = test_hooks::path_counts["server.read_from_index"];
  cluster.run_for(120s);
  ASSERT_OK(verify_range(file, get_record_range(0)));
  EXPECT_GT(test_hooks::path_counts["server.read_from_index"], read_count);

  cluster.stop_server(file.get_group(0).primary());
  cluster.run_for(2s);
  EXPECT_EQ(save_on_new_handle(1, kRange, 1), 0);
  cluster.run_for(70s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(save_on_new_handle(1, kRange, 2), EPERM);
  ASSERT_OK(verify_range(file, kRange));
}

TEST_F(WriteOnceTest, SurvivesARestartAndARecoveryFromAnOlderBackup) {
  const std::string backup = read_backup();
  ASSERT_OK(set_header_bytes(inode, kHeader.end));
  save_and_protect();
  ASSERT_OK(save_range(file, kHeader));
  restart_cluster();
  expect_unchangeable_bytes();
  recover_from_file(backup);
  expect_unchangeable_bytes();
  EXPECT_EQ(save_on_new_handle(1, kHeader, 2), 0);
}

class WriteOnceFaultTest : public testing::TestWithParam<int> {};

// --gtest_random_seed=N adds N to the seeds.
TEST_P(WriteOnceFaultTest, FirstSavedVersionOfEachRecordStays) {
  constexpr uint64_t kRecordCount = 60;
  WriteOnceScenario scenario(GetParam() + GTEST_FLAG_GET(random_seed));
  SimulatedCluster& cluster = scenario.cluster;
  Random& random = cluster.get_random();
  ASSERT_EQ(scenario.set_write_once(scenario.inode), 0);
  std::map<uint64_t, uint64_t> versions;  // By record index.
  for (int round = 0; round < 12; ++round) {
    const uint64_t first = random.draw_index(kRecordCount);
    const uint64_t end = first + random.choose_value<uint64_t>({1, 2, 8, 24});
    const uint64_t new_version = random.draw_integer(1, 9);
    const bool repeats_records = random.draw_boolean(0.6);
    std::string bytes;
    bool has_conflict = false;
    for (uint64_t index = first; index < end; ++index) {
      const uint64_t saved_version = versions.try_emplace(index, new_version).first->second;
      has_conflict |= !repeats_records && saved_version != new_version;
      bytes += make_bytes(get_record_range(index), repeats_records ? saved_version : new_version);
    }
    ScriptedFile writer(cluster, random.draw_index(2), "survey");
    ASSERT_OK(writer.write(first * kRecordBytes, bytes));
    const auto result = writer.start_close();
    cluster.run_for(random.draw_duration(0ms, 8ms));
    const size_t server = random.draw_boolean(0.5)
                              ? writer.get_group(first * kRecordBytes).primary()
                              : random.draw_index(cluster.get_server_count());
    const bool stops_server = random.draw_boolean(0.5);
    if (stops_server) {
      cluster.stop_server(server, random.choose_value({StopMode::kCrash, StopMode::kPowerLoss}));
    }
    ASSERT_EQ(get_error_code(result.wait_for_result()), has_conflict ? EPERM : 0) << round;
    if (!stops_server) continue;
    cluster.start_server(server);
    cluster.run_for(1s);
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }
  for (const auto& [index, version] : versions) {
    ASSERT_OK(verify_range(scenario.file, get_record_range(index), version));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, WriteOnceFaultTest, testing::Range(1, 5));

}  // namespace
}  // namespace seamfs::simulation
