#include <algorithm>
#include <numeric>

#include "client/data/cluster_fixture.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kSlotBytes = 500;
constexpr size_t kWriterCount = 12;
constexpr size_t kFsyncInterval = 32;

using Slots = std::vector<uint64_t>;

// Costs for each written record.
struct Costs {
  double round_trips = 0;
  double lease_requests = 0;
  double revokes = 0;
};

class IrregularWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.connect_clients());
    for (size_t index = 0; index < kWriterCount; ++index) {
      files.emplace_back(cluster, index, "survey");
    }
    // Holds no message.
    cluster.get_fabric().hold_messages([this](const MessageView& message) {
      for (const auto& request : message.header.client_batch().requests()) {
        if (!request.has_lease()) continue;
        ++lease_request_count;
        const auto& pattern = request.lease().pattern();
        if (pattern.count() > 1) strides.insert(pattern.stride());
      }
      return false;
    });
  }

  // Each writer takes its slots in order, and is up to `max_burst` records ahead of the others.
  Costs write_slots(const std::vector<Slots>& slots, size_t max_burst = kFsyncInterval) {
    std::vector<size_t> order(kWriterCount);
    std::iota(order.begin(), order.end(), 0);
    const size_t max_count = std::ranges::max(slots, {}, &Slots::size).size();
    double record_count = 0;
    for (size_t first = 0; first < max_count; first += max_burst) {
      for (size_t index = 0; index < kWriterCount; ++index) {
        std::swap(order[index], order[random.draw_integer(index, kWriterCount - 1)]);
        const size_t writer = order[index];
        for (size_t next = first; next < std::min(first + max_burst, slots[writer].size());
             ++next) {
          write_record(writer, slots[writer][next]);
          ++record_count;
          if ((next + 1) % kFsyncInterval == 0) {
            EXPECT_TRUE(files[writer].sync());
          }
        }
      }
    }
    Costs costs{.lease_requests = static_cast<double>(lease_request_count) / record_count};
    for (size_t index = 0; index < kWriterCount; ++index) {
      const ClientStatistics statistics = cluster.get_client(index).get_statistics();
      costs.round_trips += static_cast<double>(statistics.lease_round_trips) / record_count;
      costs.revokes += static_cast<double>(statistics.revokes) / record_count;
    }
    RecordProperty("costs", fmt::format("{:.3f} round trips, {:.3f} requests, {:.3f} revokes",
                                        costs.round_trips, costs.lease_requests, costs.revokes));
    // Without a last fsync (P6).
    EXPECT_TRUE(files[0].read({0, expected.size()}) == expected);
    return costs;
  }

  void write_record(size_t writer, uint64_t slot) {
    const std::string record(kSlotBytes, static_cast<char>(random.draw_integer(1, 255)));
    EXPECT_TRUE(files[writer].write(slot * kSlotBytes, record));
    expected.resize(std::max(expected.size(), (slot + 1) * kSlotBytes));
    expected.replace(slot * kSlotBytes, kSlotBytes, record);
  }

  // In each period up to a third of the writers is absent.
  std::vector<Slots> plan_changing_crew(uint64_t period_count, uint64_t min_row_count,
                                        uint64_t max_row_count) {
    std::vector<Slots> slots(kWriterCount);
    uint64_t slot = 0;
    for (uint64_t period = 0; period < period_count; ++period) {
      const size_t absent_count = random.draw_integer(0, kWriterCount / 3);
      const size_t first_absent = random.draw_index(kWriterCount);
      for (uint64_t row = random.draw_integer(min_row_count, max_row_count); row > 0; --row) {
        for (size_t writer = 0; writer < kWriterCount; ++writer) {
          if ((writer + first_absent) % kWriterCount >= absent_count) {
            slots[writer].push_back(slot++);
          }
        }
      }
    }
    return slots;
  }

  // Every writer writes rows from `first_row` on, and one of `late_rows` after a third of them.
  std::vector<Slots> plan_late_rows(uint64_t first_row, const Slots& late_rows,
                                    const RangeSet& missed_rows = {}) {
    std::vector<Slots> slots(kWriterCount);
    for (size_t writer = 0; writer < kWriterCount; ++writer) {
      size_t late_count = 0;
      for (uint64_t row = first_row; late_count < late_rows.size(); ++row) {
        if (missed_rows.contains_value(row)) continue;
        slots[writer].push_back(row * kWriterCount + writer);
        if (row > late_rows[late_count] + 100 && row > first_row + 20 &&
            random.draw_index(3) == 0) {
          slots[writer].push_back(late_rows[late_count++] * kWriterCount + writer);
        }
      }
    }
    return slots;
  }

  SimulatedCluster cluster{{.client_count = kWriterCount, .manager = {.group_count = 6}}};
  std::vector<ScriptedFile> files;
  Random random{7};
  std::string expected;
  uint64_t lease_request_count = 0;
  std::set<uint64_t> strides;
};

TEST_F(IrregularWriteTest, CorrectionsCostOneRequestEachAndAddNoStride) {
  Slots late_rows(300);
  for (uint64_t index = 0; index < late_rows.size(); ++index) {
    late_rows[index] = random.draw_integer(0, 500 + index);
  }
  const Costs costs = write_slots(plan_late_rows(0, late_rows));
  EXPECT_EQ(strides, std::set{kWriterCount * kSlotBytes});
  EXPECT_LT(costs.lease_requests, 0.27);
  EXPECT_EQ(costs.revokes, 0);
}

TEST_F(IrregularWriteTest, EachGapOfABacklogCostsOneRoundTrip) {
  RangeSet missed_rows;
  Slots late_rows;
  for (uint64_t row = 0; row < 1200; ++row) {
    if (row % 200 < 170) continue;
    missed_rows.insert({row, row + 1});
    late_rows.push_back(row);
  }
  const Costs costs = write_slots(plan_late_rows(0, late_rows, missed_rows));
  EXPECT_EQ(strides, std::set{kWriterCount * kSlotBytes});
  EXPECT_LT(costs.round_trips, 0.01);
}

TEST_F(IrregularWriteTest, LearnsABacklogFromBeforeTheFileWasOpened) {
  Slots late_rows(300);
  std::iota(late_rows.begin(), late_rows.end(), 0);
  const Costs costs = write_slots(plan_late_rows(300, late_rows));
  EXPECT_EQ(strides, std::set{kWriterCount * kSlotBytes});
  EXPECT_LT(costs.round_trips, 0.01);
}

TEST_F(IrregularWriteTest, LearnsEachNewStrideOfWritersInStep) {
  const Costs costs = write_slots(plan_changing_crew(20, 30, 70), 1);
  EXPECT_LT(costs.round_trips, 0.2);
  EXPECT_LT(costs.revokes, 0.05);
}

TEST_F(IrregularWriteTest, LearnsEachNewStrideOfWritersThatDriftApart) {
  const Costs costs = write_slots(plan_changing_crew(20, 30, 70));
  EXPECT_LT(costs.round_trips, 0.3);
  EXPECT_LT(costs.revokes, 0.05);
}

TEST_F(IrregularWriteTest, StridesOfAFewRowsCostLittleMoreThanNoPattern) {
  const Costs costs = write_slots(plan_changing_crew(200, 3, 7));
  EXPECT_LT(costs.lease_requests, 1.2);
  EXPECT_LT(costs.revokes, 0.05);
}

TEST_F(IrregularWriteTest, UnusedSpeculationIsReleased) {
  constexpr uint64_t kRowSlotCount = 4;
  for (uint64_t row = 0; row < 20; ++row) write_record(0, 5000 + row * kRowSlotCount);
  for (uint64_t slot = 0; slot < 2200; ++slot) write_record(0, 20'000'000 / kSlotBytes + slot);
  cluster.run_for(std::chrono::milliseconds(100));
  write_record(1, 5000 + 100 * kRowSlotCount);
  EXPECT_EQ(cluster.get_client(0).get_statistics().revokes, 0);
}

TEST_F(IrregularWriteTest, WriteThatEndsAnIdleStreamKeepsItsLease) {
  for (uint64_t slot = 0; slot < 1500; ++slot) write_record(0, slot);
  ASSERT_TRUE(files[0].sync());
  // These slots are under the sequential stream's leases, but too far ahead to continue it.
  for (uint64_t index = 0; index < 2200; ++index) {
    const uint64_t offset = 1600 * kSlotBytes + 2 * index;
    ASSERT_TRUE(files[0].write(offset, "x"));
    expected.resize(offset);
    expected += 'x';
  }
  EXPECT_TRUE(files[0].sync());
  EXPECT_TRUE(files[1].read({0, expected.size()}) == expected);
}

}  // namespace
}  // namespace seamfs::simulation
