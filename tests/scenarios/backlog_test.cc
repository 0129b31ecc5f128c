// Predicted leases of backlogs and changing strides, beside failovers and truncates (P2, P5, P6).
#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kWriterCount = 4;
constexpr uint64_t kSlotBytes = 500;
constexpr uint64_t kGapRowCount = 80;

class BacklogTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.connect_clients());
    for (size_t index = 0; index <= kWriterCount; ++index) {
      files.emplace_back(cluster, index, "survey");
    }
    test_hooks::path_counts.clear();
  }

  void write_slot(size_t writer, uint64_t slot) {
    const std::string record(kSlotBytes, static_cast<char>(random.draw_integer(1, 255)));
    ASSERT_OK(files[writer].write(slot * kSlotBytes, record));
    expected.resize(std::max(expected.size(), (slot + 1) * kSlotBytes));
    expected.replace(slot * kSlotBytes, kSlotBytes, record);
  }
  void write_row(uint64_t row) {
    for (size_t writer = 0; writer < kWriterCount; ++writer) {
      write_slot(writer, row * kWriterCount + writer);
    }
  }
  // No writer has to sync before another node sees its bytes (P6).
  void verify_file() {
    ScriptedFile& reader = files[random.draw_index(files.size())];
    ASSERT_OK(verify_bytes(reader, 0, expected));
    ASSERT_EQ(reader.read({expected.size(), expected.size() + kChunkBytes}), "");
  }

  void inject_event() {
    const uint64_t slot = random.draw_index(expected.size() / kSlotBytes + 200);
    switch (random.draw_index(5)) {
      case 0: {
        const TargetId primary = files[0].get_group(slot * kSlotBytes).primary();
        cluster.stop_server(primary, random.choose_value({StopMode::kCrash, StopMode::kPowerLoss}));
        write_slot(random.draw_index(kWriterCount), slot);
        cluster.start_server(primary);
        cluster.run_for(1s);
        ASSERT_TRUE(cluster.wait_for_full_replication());
        break;
      }
      case 1:
        expected.resize(slot * kSlotBytes + random.draw_index(kSlotBytes));
        ASSERT_OK(files[random.draw_index(files.size())].truncate(expected.size()));
        break;
      case 2:
        return verify_file();
      default:  // It revokes a future slot, or one of a backlog.
        write_slot(kWriterCount, slot);
    }
  }

  // --gtest_random_seed=N adds N to the seeds.
  const uint64_t seed = GetParam() + GTEST_FLAG_GET(random_seed);
  SimulatedCluster cluster{
      {.seed = seed, .client_count = kWriterCount + 1, .manager = {.group_count = 3}}};
  Random random{seed};
  std::vector<ScriptedFile> files;
  std::string expected;
};

TEST_P(BacklogTest, LateWritesKeepTheirOrderWithFailoversTruncatesAndRevokes) {
  uint64_t row = 0;
  for (int round = 0; round < 4; ++round) {
    for (const uint64_t end = row + 30; row < end; ++row) write_row(row);
    const uint64_t first_late_row = std::exchange(row, row + kGapRowCount);
    for (const uint64_t end = row + 70; row < end; ++row) write_row(row);
    // The writers release the slots of the gap.
    for (ScriptedFile& file : files) ASSERT_OK(file.sync());
    cluster.run_for(1s);
    for (uint64_t index = 0; index < kGapRowCount; ++index) {
      write_row(first_late_row + index);
      if (index % 2 == 0) write_row(row++);
      if (random.draw_boolean(0.06)) inject_event();
      if (HasFatalFailure()) return;
    }
    ASSERT_NO_FATAL_FAILURE(verify_file());
  }
  EXPECT_GT(test_hooks::path_counts["client.backlog_leased"], 0);
}

TEST_P(BacklogTest, WritersWithMoreStridesThanThePrimaryAcceptsKeepTheirOrder) {
  std::vector<StridedRange> hints;
  for (uint64_t index = 0; index < 80; ++index) {
    hints.push_back({index * kSlotBytes, kSlotBytes, (100 + index) * kSlotBytes, 20});
    const size_t writer = index % kWriterCount;
    cluster.get_client_node(writer).get_runtime().run_exclusive(
        [&] { cluster.get_client(writer).hint_writes(files[writer].get_handle(), hints.back()); });
  }
  for (uint64_t row = 0; row < 20; ++row) {
    for (size_t index = 0; index < hints.size(); ++index) {
      write_slot(index % kWriterCount, hints[index].get_slot(row).begin / kSlotBytes);
      if (row > 0 && random.draw_boolean(0.01)) inject_event();
      if (HasFatalFailure()) return;
    }
  }
  verify_file();
  EXPECT_GT(test_hooks::path_counts["server.stride_refused"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BacklogTest, testing::Range(1, 3));

}  // namespace
}  // namespace seamfs::simulation
