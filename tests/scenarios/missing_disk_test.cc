// A group recovers on two old disks, and the disk with its last write returns later (R7, S6).
#include <gmock/gmock.h>

#include "scenarios/stripe_repair_fixture.h"
#include "shared/placement/evidence.h"
#include "tools/admin/loss_report.h"

namespace seamfs::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MissingDiskTest : public StripeRepairTest {
 protected:
  // Appends `byte_count` bytes, which afterwards only the stopped `missing_target` has. That server
  // takes part in the recovery if it has a `substitute` for its disk.
  void recover_without_last_write(uint64_t byte_count = 100,
                                  const DiskImage* substitute = nullptr) {
    const auto targets = file->get_group(0).targets();
    running_targets = {targets[0], targets[1]};
    missing_target = targets[2];
    cluster->run_for(7s);
    const std::array images{cluster->get_disk(targets[0]).get_image(),
                            cluster->get_disk(targets[1]).get_image()};
    const HoldId hold = cluster->get_fabric().hold_messages([](const MessageView& message) {
      return message.header.manager_request().has_group_report();
    });
    ASSERT_OK(save_range(*file, {file_size, file_size + byte_count}));
    file_size += byte_count;
    cluster->run_for(400ms);
    for (const TargetId target : targets) cluster->stop_server(target);
    for (size_t index = 0; index < kManagerCount; ++index) cluster->start_manager(index);
    cluster->get_fabric().release_messages(hold);
    original_disk = cluster->get_disk(missing_target).get_image();
    if (substitute != nullptr) swap_disk(missing_target, *substitute);
    for (const int index : {0, 1}) swap_disk(targets[index], images.at(index));
    cluster->run_for(5s);
  }

  // The stripe is then too wide, and its epoch precedes the gap.
  void start_with_old_stripe(uint32_t server_count = 4) {
    start_cluster(server_count, /*batch_count=*/1, /*data_count=*/server_count - 2);
    for (const TargetId target :
         std::set(file->get_group(0).targets().begin(), file->get_group(0).targets().end())) {
      cluster->start_server(target);
    }
    ASSERT_TRUE(cluster->wait_for_full_replication());
    ASSERT_OK(save_range(*file, {0, 10}));
  }

  void permit_rewrites() {
    ASSERT_TRUE(
        cluster->run_until([this] { return get_map().targets.at(missing_target).is_out(); }, 60s));
    cluster->run_for(20s);
    ASSERT_TRUE(
        administrator->get_status().degraded_stripe_sets().at(0).progress().awaits_absent_disk());
    ASSERT_TRUE(administrator->accept_loss());
    cluster->run_for(60s);
    ASSERT_THAT(administrator->get_status().degraded_stripe_sets(), IsEmpty());
  }

  wire::WaitingGroup start_missing_server() {
    cluster->start_server(missing_target);
    cluster->run_for(10s);
    const std::vector<wire::WaitingGroup> groups = administrator->list_waiting_groups();
    EXPECT_EQ(groups.size(), 1);
    return groups.empty() ? wire::WaitingGroup() : groups.front();
  }

  std::vector<std::string> list_problems() {
    Health health;
    assess_losses(administrator->get_status(), health);
    return health.problems;
  }

  void expect_restored_file() {
    const wire::WaitingGroup waiting = start_missing_server();
    EXPECT_EQ(waiting.best_target(), missing_target);
    EXPECT_THAT(waiting.discarded_targets(), IsEmpty());
    EXPECT_THAT(list_problems(), Contains(HasSubstr("keep the saved data that only it has")));
    ASSERT_TRUE(administrator->accept_loss());
    ASSERT_TRUE(cluster->wait_for_full_replication());
    ASSERT_OK(verify_file());
  }

  const ClusterMap& get_map() { return cluster->get_map(); }

  std::vector<TargetId> running_targets;
  TargetId missing_target = 0;
  DiskImage original_disk;  // Of `missing_target`.
};

// The parameter is true if the old image is present during the recovery.
class OldImageTest : public MissingDiskTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster(4, /*batch_count=*/1);
    cluster->run_for(1s);
    const DiskImage old_image = cluster->get_disk(file->get_group(0).targets(2)).get_image();
    ASSERT_OK(save_range(*file, {0, 10}));
    ASSERT_NO_FATAL_FAILURE(
        recover_without_last_write(kBatchBytes, GetParam() ? &old_image : nullptr));
    if (!GetParam()) swap_disk(missing_target, old_image);
    ASSERT_TRUE(cluster->wait_for_full_replication());
  }

  void restore_original_disk() {
    cluster->stop_server(missing_target);
    cluster->get_disk(missing_target).restore_image(original_disk);
  }
};

INSTANTIATE_TEST_SUITE_P(Presence, OldImageTest, testing::Bool());

TEST_P(OldImageTest, StripesStayForTheOriginalDisk) {
  cluster->run_for(600s);
  restore_original_disk();
  expect_restored_file();
}

TEST_P(OldImageTest, OriginalDiskStopsTheGroupAfterManyRecoveries) {
  for (uint64_t index = 0; index < 20; ++index) {
    ASSERT_OK(save_range(*file, {index, index + 1}));
    cluster->run_for(1s);
    for (size_t server = 0; server < 4; ++server) cluster->start_server(server);
    cluster->run_for(3s);
  }
  restore_original_disk();
  EXPECT_THAT(start_missing_server().discarded_targets(), ElementsAre(missing_target));
}

TEST_P(OldImageTest, AcceptLossEndsTheRetention) {
  const auto is_retained = [this] {
    const wire::Group group = file->get_group(0);
    return std::ranges::any_of(group.gaps(), std::bind_front(retains_stripes, group));
  };
  cluster->run_for(5s);
  EXPECT_TRUE(is_retained());
  ASSERT_TRUE(administrator->accept_loss());
  cluster->run_for(1s);
  EXPECT_FALSE(is_retained());
}

TEST_F(MissingDiskTest, DryRunOfAcceptLossWaitsForAPrimaryWithAnOldDisk) {
  start_cluster(3, /*batch_count=*/0);
  ASSERT_OK(save_range(*file, {0, 10}));
  cluster->run_for(1s);
  const std::array images{cluster->get_disk(0).get_image(), cluster->get_disk(1).get_image()};
  ASSERT_OK(save_range(*file, {10, 20}));
  cluster->run_for(7s);
  cluster->stop_server(2);
  cluster->run_for(7s);
  const HoldId hold = cluster->get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_request().has_group_report();
  });
  const Revision revision = get_map().revision;
  for (const size_t index : {0, 1}) cluster->stop_server(index);
  for (const size_t index : {0, 1}) swap_disk(index, images.at(index));
  ASSERT_TRUE(cluster->run_until([&] {
    return std::ranges::all_of(get_map().groups, [revision](const auto& entry) {
      return entry.second.lease_epoch() > revision;
    });
  }));
  EXPECT_THAT(find_pending_assessment(administrator->get_status()),
              testing::Optional(HasSubstr("not all servers have described")));
  cluster->get_fabric().release_messages(hold);
  cluster->run_for(2s);
  EXPECT_THAT(administrator->list_waiting_groups(), testing::Not(IsEmpty()));
  EXPECT_FALSE(administrator->get_status().has_unassessed_group());
}

TEST_F(MissingDiskTest, DiskThatReturnsAfterManyRecoveriesStopsTheGroup) {
  start_cluster(3, /*batch_count=*/0);
  ASSERT_NO_FATAL_FAILURE(recover_without_last_write());
  for (uint64_t index = 0; index < 20; ++index) {
    ASSERT_OK(save_range(*file, {1000 + index, 1001 + index}));
    cluster->run_for(1s);
    for (const TargetId target : running_targets) cluster->start_server(target);
    cluster->run_for(3s);
  }
  EXPECT_EQ(file->get_group(0).gaps_size(), 16);
  EXPECT_THAT(start_missing_server().discarded_targets(), ElementsAre(missing_target));
  EXPECT_THAT(list_problems(), Contains(HasSubstr("ERASE the saved data that only disk 0")));
}

TEST_F(MissingDiskTest, PermittedRewritesDoNotSupersedeTheDisk) {
  ASSERT_NO_FATAL_FAILURE(start_with_old_stripe());
  ASSERT_NO_FATAL_FAILURE(recover_without_last_write());
  ASSERT_NO_FATAL_FAILURE(permit_rewrites());
  cluster->run_for(120s);
  expect_restored_file();
}

TEST_F(MissingDiskTest, AbandonedDiskDoesNotWinWithReferencesToDeletedStripes) {
  ASSERT_NO_FATAL_FAILURE(start_with_old_stripe());
  const stripe::StripeAddress address = read_stored_stripes(*cluster).begin()->first;
  ASSERT_NO_FATAL_FAILURE(recover_without_last_write());
  ASSERT_NO_FATAL_FAILURE(permit_rewrites());
  ASSERT_TRUE(administrator->accept_loss());
  ASSERT_TRUE(
      cluster->run_until([&] { return !read_stored_stripes(*cluster).contains(address); }, 600s));
  EXPECT_THAT(start_missing_server().discarded_targets(), ElementsAre(missing_target));
  ASSERT_TRUE(administrator->accept_loss());
  ASSERT_TRUE(cluster->wait_for_full_replication());
  administrator->salvage_files();
  EXPECT_EQ(get_error_code(verify_file()), EIO);
  file_size = kBatchBytes;
  ASSERT_OK(verify_file());
}

TEST_F(MissingDiskTest, ConversionOfInlineBytesDoesNotSupersedeTheDisk) {
  ASSERT_NO_FATAL_FAILURE(start_with_old_stripe(/*server_count=*/5));
  for (int count = 0; count < 8; ++count, file_size += 800) {
    ASSERT_OK(save_range(*file, {file_size, file_size + 800}));
  }
  ASSERT_NO_FATAL_FAILURE(recover_without_last_write());
  test_hooks::path_counts.clear();
  ASSERT_NO_FATAL_FAILURE(permit_rewrites());
  ASSERT_GT(test_hooks::path_counts["collection.inline_bytes_converted"], 0);
  expect_restored_file();
}

TEST_F(MissingDiskTest, AcceptLossBeforeRepairWaitsPermitsNoRewrite) {
  ASSERT_NO_FATAL_FAILURE(start_with_old_stripe());
  ASSERT_NO_FATAL_FAILURE(recover_without_last_write());
  ASSERT_TRUE(administrator->accept_loss());
  ASSERT_NO_FATAL_FAILURE(permit_rewrites());
  expect_restored_file();
}

TEST_F(MissingDiskTest, FirstWriteReleasesTheRewrittenStripes) {
  ASSERT_NO_FATAL_FAILURE(start_with_old_stripe());
  const stripe::StripeAddress address = read_stored_stripes(*cluster).begin()->first;
  ASSERT_NO_FATAL_FAILURE(recover_without_last_write());
  ASSERT_NO_FATAL_FAILURE(permit_rewrites());
  ASSERT_TRUE(read_stored_stripes(*cluster).contains(address));
  ASSERT_OK(save_range(*file, {file_size, file_size + 10}));
  EXPECT_TRUE(
      cluster->run_until([&] { return !read_stored_stripes(*cluster).contains(address); }, 600s));
}

}  // namespace
}  // namespace seamfs::simulation
