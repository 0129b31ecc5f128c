// Reserved space (M10).

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>

#include "scenarios/small_disks.h"
#include "shared/protocol/conversions.h"
#include "simulation/cluster/recovery_command.h"

namespace seamfs::simulation::small_disks {
namespace {

using Call = wire::NamespaceRequest;

constexpr size_t kWriterNode = 0;
constexpr size_t kAnalysisNode = 1;

// The parameter enables stripes.
class ReservationTest : public testing::TestWithParam<bool> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_small_disk_options(6, GetParam());
    options.client_count = 2;
    options.client.cache_bytes = 8 * kMiB;
    options.manager.trash_retention = 24h;
    return options;
  }
  static Call make_call(const ScriptedFile& file) {
    Call call;
    call.set_inode(file.get_inode().id());
    return call;
  }

  int get_error(const Call& call, size_t node = kWriterNode) {
    return get_error_code(execute_call(cluster, node, call));
  }
  int reserve_range(const ScriptedFile& file, ByteRange range, uint64_t file_size = 0,
                    uint64_t stored_bytes = 0) {
    Call call = make_call(file);
    encode_range(range, call.mutable_reserve()->mutable_range());
    call.mutable_reserve()->set_file_size(file_size);
    call.mutable_reserve()->set_stored_bytes(stored_bytes);
    return get_error(call);
  }
  int remove_file(size_t node, const std::string& name) {
    Call call;
    call.set_inode(kRootInode);
    call.set_name(name);
    call.mutable_remove();
    return get_error(call, node);
  }
  uint64_t get_free_bytes() {
    Call call;
    call.mutable_get_capacity();
    return execute_call(cluster, kWriterNode, call).value().free_bytes();
  }
  uint64_t count_unwritten_bytes() {
    Call call;
    call.mutable_list_reservations()->set_max_count(10);
    const wire::NamespaceReply reply = execute_call(cluster, kWriterNode, call).value();
    uint64_t byte_count = 0;
    for (const auto& reservation : reply.reservations())
      byte_count += reservation.unwritten_bytes();
    return byte_count;
  }

  // Returns the number of batches that the survey has reserved.
  uint64_t reserve_survey(uint64_t percent_of_free_bytes) {
    const uint64_t batch_count = get_free_bytes() / kBatchBytes * percent_of_free_bytes / 100;
    EXPECT_EQ(reserve_range(survey, {0, batch_count * kBatchBytes}), 0);
    return batch_count;
  }
  // As dd does, it calls no fsync before the end.
  static void write_until_full(ScriptedFile& file) {
    Status status;
    for (uint64_t index = 0; status; ++index) status = write_range(file, get_batch_range(index));
    EXPECT_EQ(get_error_code(status), ENOSPC);
  }

  Status run_survey_after_filler(ScriptedFile& filling_file) {
    const uint64_t batch_count = reserve_survey(60);
    SEAMFS_RETURN_IF_ERROR(save_batches(survey, 0, batch_count / 4));
    write_until_full(filling_file);
    SEAMFS_RETURN_IF_ERROR(save_batches(survey, batch_count / 4, batch_count / 2));
    cluster.run_for(10s);  // The refused bytes take whatever space they can.
    SEAMFS_RETURN_IF_ERROR(save_batches(survey, batch_count / 2, batch_count));
    return verify_range(survey, get_batch_range(batch_count - 1));
  }
  Status sync_each_record_after_filler() {
    const uint64_t record_count = reserve_survey(30) * kBatchBytes / kRecordBytes;
    write_until_full(filler);
    for (uint64_t index = 0; index < record_count; ++index) {
      SEAMFS_RETURN_IF_ERROR(save_range(survey, get_record_range(index)));
    }
    return {};
  }

  // The other file reserves the rest, and then writes more than that in small batches.
  Status run_survey_after_reserved_filler() {
    const uint64_t batch_count = reserve_survey(30);
    EXPECT_EQ(reserve_range(filler, {0, get_free_bytes()}), 0);
    cluster.run_for(1s);
    for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
    Status status;
    for (uint64_t index = 0; status; ++index) status = save_range(filler, get_record_range(index));
    EXPECT_EQ(get_error_code(status), ENOSPC);
    return save_batches(survey, 0, batch_count);
  }

  // The overwrites add up to the unwritten bytes. Without managers, no new map follows them.
  Status run_survey_after_overwrites_and_filler() {
    const uint64_t batch_count = reserve_survey(60);
    SEAMFS_RETURN_IF_ERROR(save_batches(survey, 0, batch_count / 8));
    cluster.run_for(3s);
    for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
    for (int round = 0; round < 7; ++round) {
      SEAMFS_RETURN_IF_ERROR(save_batches(survey, 0, batch_count / 8));
    }
    cluster.run_for(10s);
    write_until_full(filler);
    return save_batches(survey, batch_count / 8, batch_count);
  }

  SimulatedCluster cluster{make_options()};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile survey{cluster, kWriterNode, "survey"};
  ScriptedFile filler{cluster, kAnalysisNode, "filler"};
};
class StripedReservationTest : public ReservationTest {};
class ReplicatedReservationTest : public ReservationTest {};

INSTANTIATE_TEST_SUITE_P(Stripes, ReservationTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Stripes, StripedReservationTest, testing::Values(true));
INSTANTIATE_TEST_SUITE_P(Stripes, ReplicatedReservationTest, testing::Values(false));

TEST_P(ReservationTest, SurveyFinishesAfterAnotherNodeHasFilledTheCluster) {
  const uint64_t free_bytes = get_free_bytes();
  ASSERT_OK(run_survey_after_filler(filler));
  ASSERT_OK(survey.close());
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_map().reserved_inodes, testing::IsEmpty());
  EXPECT_THAT(cluster.get_map().reserved_bytes, testing::IsEmpty());
  ASSERT_OK(verify_range(filler, get_batch_range(free_bytes / 10 / kBatchBytes)));
}

TEST_P(StripedReservationTest, CompleteFileMayOverwriteItsHeaderButNotGrow) {
  const ScriptedFile next_survey(cluster, kWriterNode, "next");
  ASSERT_EQ(reserve_range(survey, {0, 4 * kBatchBytes}), 0);
  ASSERT_OK(save_batches(survey, 0, 4));
  cluster.run_for(2s);
  ASSERT_EQ(reserve_range(next_survey, {0, get_free_bytes()}), 0);
  write_until_full(filler);
  ASSERT_OK(save_range(survey, {0, 3600}, 2));
  ASSERT_OK(save_batches(survey, 4, 5));
  cluster.run_for(1s);
  EXPECT_EQ(get_error_code(save_batches(survey, 5, 6)), ENOSPC);
}

TEST_P(ReservationTest, SurveyFailsIfServersIgnoreTheReservation) {
  const DisabledRule rule("M10");
  EXPECT_EQ(get_error_code(run_survey_after_filler(filler)), ENOSPC);
}

TEST_P(StripedReservationTest, SurveyFinishesAfterItsOwnNodeHasFilledTheCluster) {
  ScriptedFile local_filler(cluster, kWriterNode, "filler");
  ASSERT_OK(run_survey_after_filler(local_filler));
}

TEST_P(StripedReservationTest, SurveyFailsIfRefusedBytesKeepItFromTheCache) {
  const DisabledRule rule("M10.cache");
  ScriptedFile local_filler(cluster, kWriterNode, "filler");
  EXPECT_EQ(get_error_code(run_survey_after_filler(local_filler)), ENOSPC);
}

TEST_P(StripedReservationTest, ReplicatedSurveyFinishes) {
  ASSERT_OK(sync_each_record_after_filler());
}

TEST_P(StripedReservationTest, SurveyOfSmallBatchesFailsWithNarrowStripes) {
  const DisabledRule rule("M10.width");
  EXPECT_EQ(get_error_code(sync_each_record_after_filler()), ENOSPC);
}

TEST_P(ReservationTest, ReservedFileTakesNoOtherReservation) {
  ASSERT_OK(run_survey_after_reserved_filler());
}

TEST_P(ReservationTest, ReservedFileTakesAnotherReservationWithoutAccounts) {
  const DisabledRule rule("M10.accounts");
  EXPECT_EQ(get_error_code(run_survey_after_reserved_filler()), ENOSPC);
}

TEST_P(ReservationTest, OverwritesReleaseNoSpaceToOtherFiles) {
  ASSERT_OK(run_survey_after_overwrites_and_filler());
}

TEST_P(ReservationTest, SurveyFailsIfDebitsReleaseSpaceToOtherFiles) {
  const DisabledRule rule("M10.overwrites");
  EXPECT_EQ(get_error_code(run_survey_after_overwrites_and_filler()), ENOSPC);
}

// Expected to fail: journal/bugs/space/small-reserved-files-need-the-managers.md.
TEST_P(ReplicatedReservationTest, ManySmallReservationsHoldWithoutManagers) {
  constexpr ByteRange kFileRange{0, 6 * kBatchBytes};
  const uint64_t file_count = get_free_bytes() / kFileRange.size() * 9 / 10;
  std::deque<ScriptedFile> files;
  while (files.size() < file_count) {
    const std::string name = std::to_string(files.size());
    ASSERT_EQ(reserve_range(files.emplace_back(cluster, kWriterNode, name), kFileRange), 0);
  }
  cluster.run_for(3s);
  write_until_full(filler);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  size_t saved_count = 0;
  Status status;
  while (saved_count < file_count && (status = save_range(files[saved_count], kFileRange))) {
    ++saved_count;
  }
  ASSERT_TRUE(status || status.error().code == ENOSPC);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(saved_count, file_count), "saved_count");
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  cluster.run_for(10s);
  for (; saved_count < file_count; ++saved_count) {
    ASSERT_OK(save_range(files[saved_count], kFileRange));
  }
}

TEST_P(StripedReservationTest, SurveyOfSmallBatchesCanUseAllFreeSpace) {
  const uint64_t record_count = reserve_survey(100) * kBatchBytes / kRecordBytes;
  for (uint64_t index = 0; index < record_count; ++index) {
    ASSERT_OK(save_range(survey, get_record_range(index)));
  }
}

TEST_P(ReservationTest, SmallReservationHoldsBesideALargeOne) {
  ScriptedFile large_file(cluster, kAnalysisNode, "large");
  ASSERT_EQ(reserve_range(survey, {0, 6 * kBatchBytes}), 0);
  ASSERT_EQ(reserve_range(large_file, {0, get_free_bytes()}), 0);
  write_until_full(filler);
  ASSERT_OK(save_batches(survey, 0, 6));
}

TEST_P(StripedReservationTest, ServersEnforceItAfterRestartsAndWithoutManagers) {
  const uint64_t batch_count = reserve_survey(60);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.start_server(index);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  cluster.run_for(1s);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  write_until_full(filler);
  ASSERT_OK(save_batches(survey, 0, batch_count));
}

TEST_P(StripedReservationTest, SurvivesARecoveryOfTheMetadata) {
  const uint64_t batch_count = reserve_survey(60);
  cluster.run_for(3s);
  cluster.get_metadata().restore({});
  cluster.run_for(1s);
  RecoveryCommand command(cluster);
  const PendingCall<wire::RecoveryReport> recovery(cluster);
  command.start({}, recovery.make_callback());
  ASSERT_OK(recovery.wait_for_result());
  EXPECT_EQ(count_unwritten_bytes(), batch_count * kBatchBytes);
  EXPECT_EQ(reserve_range(filler, {0, batch_count * kBatchBytes}), ENOSPC);
}

TEST_P(ReservationTest, GrantsOnlyWhatStatfsReportsAsFree) {
  const uint64_t initial_free_bytes = get_free_bytes();
  EXPECT_EQ(reserve_range(survey, {0, initial_free_bytes + kMiB}), ENOSPC);
  EXPECT_EQ(reserve_range(survey, {0, kMaxFileBytes + 1}), EINVAL);
  EXPECT_EQ(reserve_range(survey, {2, 1}), EINVAL);
  EXPECT_EQ(count_unwritten_bytes(), 0);
  ASSERT_EQ(reserve_range(survey, {0, initial_free_bytes / 2}), 0);
  const uint64_t free_bytes = get_free_bytes();
  EXPECT_NEAR(free_bytes, initial_free_bytes / 2.0, kMiB);
  EXPECT_EQ(reserve_range(filler, {0, free_bytes + kMiB}), ENOSPC);
  EXPECT_EQ(reserve_range(filler, {0, free_bytes}), 0);
  // Every writer of a survey may repeat the call.
  EXPECT_EQ(reserve_range(survey, {0, initial_free_bytes / 2}, initial_free_bytes / 2), 0);
  EXPECT_EQ(count_unwritten_bytes(), initial_free_bytes / 2 + free_bytes);
}

TEST_P(ReservationTest, RangesAddUpAndOnlyNewBytesUseThem) {
  for (const uint64_t index : {0, 2, 1, 3, 1}) {
    ASSERT_EQ(reserve_range(survey, get_batch_range(index)), 0);
  }
  EXPECT_EQ(count_unwritten_bytes(), 4 * kBatchBytes);
  for (int round = 0; round < 5; ++round) ASSERT_OK(save_batches(survey, 0, 1));
  cluster.run_for(2s);
  EXPECT_EQ(count_unwritten_bytes(), 3 * kBatchBytes);
  ASSERT_OK(save_batches(filler, 0, 1));
  ASSERT_EQ(reserve_range(filler, {100, kBatchBytes + 5}, kBatchBytes, kBatchBytes), 0);
  EXPECT_EQ(count_unwritten_bytes(), 3 * kBatchBytes + 5);
}

TEST_P(StripedReservationTest, TruncationAndSealReleaseIt) {
  ASSERT_EQ(reserve_range(survey, {0, 8 * kMiB}), 0);
  for (const uint64_t size : {9 * kMiB, 8 * kMiB, kMiB, 0 * kMiB}) {
    ASSERT_OK(survey.truncate(size));
    EXPECT_EQ(count_unwritten_bytes(), std::min(size, 8 * kMiB));
  }
  ASSERT_EQ(reserve_range(survey, {0, kMiB}), 0);
  Call call = make_call(survey);
  call.mutable_set_protection()->set_is_sealed(true);
  ASSERT_EQ(get_error(call), 0);
  EXPECT_EQ(count_unwritten_bytes(), 0);
  EXPECT_EQ(reserve_range(survey, {0, kMiB}), EPERM);
}

TEST_P(StripedReservationTest, DeletionReleasesItOnceNoOtherNodeHasTheFileOpen) {
  ASSERT_EQ(reserve_range(survey, {0, kMiB}), 0);
  ASSERT_EQ(reserve_range(filler, {0, 2 * kMiB}), 0);
  ASSERT_EQ(remove_file(kAnalysisNode, "filler"), 0);
  ASSERT_EQ(remove_file(kAnalysisNode, "survey"), 0);
  EXPECT_EQ(count_unwritten_bytes(), kMiB);
  cluster.run_for(5s);
  EXPECT_EQ(count_unwritten_bytes(), kMiB);
  ASSERT_OK(survey.close());
  cluster.run_for(3s);
  EXPECT_EQ(count_unwritten_bytes(), 0);
}

TEST_P(StripedReservationTest, TrashGivesWayBeforeTheSurveyWrites) {
  ASSERT_OK(save_batches(filler, 0, 64));
  ASSERT_OK(filler.close());
  ASSERT_EQ(remove_file(kAnalysisNode, "filler"), 0);
  cluster.run_for(10s);
  ASSERT_FALSE(cluster.get_map().is_deleted(filler.get_inode().id()));
  reserve_survey(99);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_map().is_deleted(filler.get_inode().id()));
}

// Four nearly empty servers with one file in the trash.
class ReservedTrashTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options;
    options.server_count = 4;
    options.manager.trash_retention = 24h;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster.connect_clients());
    ScriptedFile result(cluster, kWriterNode, "result");
    result_inode = result.get_inode().id();
    ASSERT_OK(save_batches(result, 0, 1));
    ASSERT_OK(result.close());
    Call call;
    call.set_inode(kRootInode);
    call.set_name("result");
    call.mutable_remove();
    ASSERT_OK(execute_call(cluster, kWriterNode, call));
    cluster.run_for(2s);
  }

  void reserve_free_space(const ScriptedFile& survey, uint64_t percent) {
    Call call;
    call.mutable_get_capacity();
    const uint64_t free_bytes = execute_call(cluster, kWriterNode, call).value().free_bytes();
    call.set_inode(survey.get_inode().id());
    call.mutable_reserve()->mutable_range()->set_end(free_bytes / 100 * percent);
    ASSERT_OK(execute_call(cluster, kWriterNode, call));
    cluster.run_for(10s);
  }

  bool is_purged() { return cluster.get_map().is_deleted(result_inode); }

  ClusterOptions options = make_options();
  SimulatedCluster cluster{options};
  InodeId result_inode = 0;
};

TEST_F(ReservedTrashTest, AbsentServerPurgesNoTrash) {
  const ScriptedFile survey(cluster, kWriterNode, "survey");
  reserve_free_space(survey, 75);
  ASSERT_FALSE(is_purged());

  cluster.stop_server(0);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  cluster.run_for(options.manager.replacement_timeout + 20s);
  ASSERT_TRUE(cluster.get_map().targets.at(0).is_out());
  EXPECT_FALSE(is_purged());
}

// Three of four servers can hold the replicas of disks that are up to 72% full.
TEST_F(ReservedTrashTest, TrashStaysWhileReplicasWouldFitARebuild) {
  const auto stored_percent = std::make_shared<uint64_t>(60);
  cluster.add_message_observer([stored_percent](const MessageView& message) {
    for (const wire::TargetReport& report :
         message.header.manager_request().heartbeat().targets()) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
      auto& statistics = *const_cast<wire::TargetReport&>(report).mutable_statistics();
      statistics.set_capacity_bytes(100 * kGiB);
      statistics.set_stored_bytes(*stored_percent * kGiB);
      statistics.set_available_bytes((100 - *stored_percent) * kGiB);
    }
  });
  cluster.run_for(20s);
  EXPECT_FALSE(is_purged());
  *stored_percent = 75;
  cluster.run_for(20s);
  EXPECT_TRUE(is_purged());
}

TEST_F(ReservedTrashTest, CrashLoopPurgesNoTrash) {
  const ScriptedFile survey(cluster, kWriterNode, "survey");
  reserve_free_space(survey, 75);
  for (Duration elapsed{}; elapsed < options.manager.replacement_timeout + 60s; elapsed += 15s) {
    cluster.stop_server(0);
    cluster.start_server(0);
    cluster.run_for(15s);
  }
  ASSERT_TRUE(cluster.get_map().targets.at(0).is_up());
  ASSERT_TRUE(cluster.get_map().targets.at(0).is_out());
  EXPECT_FALSE(is_purged());
}

TEST_F(ReservedTrashTest, ReservationPurgesTrashBesideAStoppedDrainedServer) {
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(0);
  request.mutable_set_draining()->set_is_draining(true);
  cluster.send_admin_request(request);
  cluster.run_for(30s);
  cluster.stop_server(0);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_map().targets.at(0).is_draining());
  ASSERT_FALSE(is_purged());
  const ScriptedFile survey(cluster, kWriterNode, "survey");
  reserve_free_space(survey, 99);
  EXPECT_TRUE(is_purged());
}

TEST_P(StripedReservationTest, SurveyWithAmpleSpaceChangesTheMapRarely) {
  size_t update_count = 0;
  cluster.add_message_observer([&update_count](const MessageView& message) {
    update_count += message.destination == get_server_name(0) &&
                    !message.header.manager_response().map_update().reserved_space().empty();
  });
  const uint64_t batch_count = reserve_survey(20);
  for (uint64_t index = 0; index < batch_count; ++index) {
    ASSERT_OK(save_batches(survey, index, index + 1));
    cluster.run_for(250ms);
  }
  EXPECT_THAT(update_count, testing::AllOf(testing::Ge(1), testing::Le(8)));
}

}  // namespace
}  // namespace seamfs::simulation::small_disks
