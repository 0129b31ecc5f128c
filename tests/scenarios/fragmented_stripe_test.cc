// Stripes whose references overwrites have split into thousands of parts (P10).
#include "scenarios/stripe_repair_fixture.h"

namespace seamfs::simulation {
namespace {

class FragmentedStripeTest : public StripeRepairTest {
 protected:
  static constexpr ByteRange kTable{0, 24 * kKiB};
  static constexpr int kMaxMessageExtentCount = 4096;

  void save_table(size_t server_count, Duration grace_time) {
    collection_options.grace_time = grace_time;
    disk_options.store.scrub_interval = 1h;
    disk_options.store.step_extent_count = 4096;
    start_cluster(server_count, /*batch_count=*/0);
    ASSERT_OK(file->save(0, expected));
    address = read_stored_stripes(*cluster).begin()->first;
  }

  // Overwrites every second byte of `range`.
  void update_column(ByteRange range) {
    for (uint64_t offset = range.begin; offset < range.end; offset += 2) {
      expected[offset] = '\0';
      ASSERT_OK(file->write(offset, expected.substr(offset, 1)));
      if (offset % kKiB == 0) ASSERT_OK(file->sync());
    }
    ASSERT_OK(file->sync());
  }

  void observe_messages() {
    cluster->add_message_observer([this](const MessageView& message) {
      for (const auto& request : message.header.fragment_requests().requests()) {
        get_count += request.has_get() ? 1 : 0;
        task_count += request.has_maintain() ? 1 : 0;
        max_extent_count = std::max(max_extent_count, request.replace().extents_size());
      }
      for (const auto& response : message.header.fragment_responses().responses()) {
        max_extent_count = std::max(max_extent_count, response.extents_size());
      }
      for (const auto& item : message.header.peer_message().batch().messages()) {
        if (item.has_entry()) max_extent_count = std::max(max_extent_count, item.writers_size());
      }
    });
  }

  Status verify_table() {
    SEAMFS_RETURN_IF_ERROR(cluster->connect_client(1));
    ScriptedFile reader(*cluster, 1, "survey");
    return verify_bytes(reader, 0, expected);
  }

  [[nodiscard]] bool has_stripe() const { return read_stored_stripes(*cluster).contains(address); }

  std::string expected = make_bytes(kTable);
  stripe::StripeAddress address;
  int get_count = 0;
  int task_count = 0;
  int max_extent_count = 0;
};

TEST_F(FragmentedStripeTest, ReaderFetchesAndDecodesEachStoredExtentOnce) {
  save_table(4, /*grace_time=*/1h);
  update_column(kTable);
  const auto stored = read_stored_stripes(*cluster).at(address);
  observe_messages();
  ASSERT_OK(verify_table());
  EXPECT_LE(get_count, 32);
  const auto data = std::ranges::find(
      stored, 0U, [](const StoredFragment& fragment) { return fragment.shape.index; });
  cluster->stop_server(data->holder);
  test_hooks::path_counts.clear();
  ASSERT_OK(verify_table());
  EXPECT_GE(test_hooks::path_counts["stripe.decoded"], 1);
  EXPECT_LE(test_hooks::path_counts["stripe.decoded"], 8);
}

TEST_F(FragmentedStripeTest, CleanerReplacesReferencesInPages) {
  save_table(4, /*grace_time=*/60s);
  update_column(kTable);
  observe_messages();
  cluster->run_for(100s);
  EXPECT_FALSE(has_stripe());
  EXPECT_LE(max_extent_count, kMaxMessageExtentCount);
  EXPECT_LE(get_count, 32);
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::rewritten_stripe_bytes_total),
            kTable.size() / 2);
  ASSERT_OK(check_replicas(*cluster));
  ASSERT_OK(verify_table());
}

// The task takes over 30 s at this rate.
TEST_F(FragmentedStripeTest, RepairRewritesTheStripeInOneLongTask) {
  disk_options.store.fragmented_extents_per_second = 1500;
  save_table(4, /*grace_time=*/1h);
  update_column(kTable);
  TargetId victim = 0;
  while (std::ranges::count(file->get_group(0).targets(), victim) > 0) ++victim;
  observe_messages();
  cluster->stop_server(victim);
  cluster->run_for(120s);
  EXPECT_FALSE(has_stripe());
  EXPECT_LE(max_extent_count, kMaxMessageExtentCount);
  EXPECT_EQ(task_count, 1);
  ASSERT_OK(verify_table());
}

TEST_F(FragmentedStripeTest, SearchWithoutManifestFindsReferencesAfterTheFirstPage) {
  save_table(5, /*grace_time=*/1h);
  for (uint64_t offset = 0; offset < kTable.end / 2; offset += 512) {
    ASSERT_OK(save_range(*file, {offset, offset + 512}));
  }
  update_column({0, kTable.end / 2});
  const auto stored = read_stored_stripes(*cluster).at(address);
  // Only the first fragment remains, with an invalid manifest.
  ExtentList extents = stored.front().data->extents;
  extents.back() = copy_to_extents(kManifestPosition, std::as_bytes(std::span("x"))).front();
  for (const StoredFragment& fragment : stored) {
    const Mutation mutation = fragments::make_fragment_mutation(
        address, fragment.data->version.epoch, fragment.shape, std::exchange(extents, {}));
    cluster->get_target(fragment.holder).node.get_runtime().run_exclusive([&] {
      cluster->get_store(fragment.holder).append(mutation, [] {});
    });
  }
  cluster->run_for(1s);
  test_hooks::path_counts.clear();
  cluster->start_server(stored.back().holder);
  cluster->run_for(30s);
  EXPECT_GT(test_hooks::path_counts["repair.no_manifest"], 0);
  EXPECT_TRUE(has_stripe());
  EXPECT_EQ(sum_statistic(&wire::TargetStatistics::lost_stripes), 1);
}

}  // namespace
}  // namespace seamfs::simulation
