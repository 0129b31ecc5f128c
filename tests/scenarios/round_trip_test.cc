// The round trips of reads and small calls, and the state that a client keeps to avoid them.

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr Duration kLatency = 1ms;

// The parameter is the number of servers.
class RoundTripTest : public testing::TestWithParam<size_t> {
 protected:
  // Returns the whole round trips that fit into the duration of `call`.
  int64_t count_round_trips(const std::function<void()>& call) {
    const auto start_time = cluster.get_time();
    call();
    const Duration duration = cluster.get_time() - start_time;
    cluster.run_for(10ms);
    return duration / (2 * kLatency);
  }

  SimulatedCluster cluster{{.server_count = GetParam(),
                            .client_count = 2,
                            .network = {.min_latency = kLatency, .max_latency = kLatency},
                            .manager = {.group_count = 24},
                            .disk = {.min_latency = 1us, .max_latency = 1us}}};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile writer{cluster, 0, "survey"};
  ScriptedFile reader{cluster, 1, "survey"};
};

TEST_P(RoundTripTest, FirstHoleTakesThreeAndLaterHolesOne) {
  ASSERT_OK(save_range(writer, get_record_range(100)));
  ASSERT_OK(reader.get_size());
  cluster.run_for(10ms);
  const std::string zeros(kRecordBytes, '\0');
  EXPECT_EQ(count_round_trips([&] { ASSERT_OK(verify_bytes(reader, 0, zeros)); }), 3);
  EXPECT_EQ(count_round_trips([&] { ASSERT_OK(verify_bytes(reader, kMiB, zeros)); }), 1);
}

TEST_P(RoundTripTest, FstatTakesOneAfterInodeExpires) {
  ASSERT_OK(save_range(writer, get_record_range(0)));
  ASSERT_OK(reader.get_size());
  cluster.run_for(1100ms);
  EXPECT_EQ(count_round_trips([&] { EXPECT_EQ(reader.get_size(), kRecordBytes); }), 1);
}

TEST_P(RoundTripTest, SmallFileTakesAtMostFive) {
  cluster.get_metadata().set_faults({.min_latency = 1us, .max_latency = 1us});
  const auto write_file = [&](int index) {
    ScriptedFile file(cluster, 0, std::to_string(index));
    ASSERT_OK(write_range(file, {0, 4 * kKiB}));
    ASSERT_OK(file.close());
  };
  for (int index = 0; index < 100; ++index) write_file(index);  // Connects to the primaries.
  const int64_t count = count_round_trips([&] { write_file(100); });
  RecordProperty("round_trip_count", std::to_string(count));
  EXPECT_LE(count, 5);
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, RoundTripTest, testing::Values(3, 12));

class TailLeaseTest : public ScenarioFixture {
 protected:
  static constexpr uint64_t kSize = 4 * kRecordBytes;

  void SetUp() override {
    for (uint64_t index = 0; index < 4; ++index) {
      ASSERT_OK(save_range(file_a, get_record_range(index)));
      ASSERT_EQ(file_a.read(get_record_range(index + 1)), "");
      cluster.run_for(100ms);
    }
    const auto start_time = cluster.get_time();
    ASSERT_EQ(file_a.read({kSize - 10, kSize + 10}), make_bytes({kSize - 10, kSize}));
    ASSERT_LT(cluster.get_time() - start_time, cluster.get_options().network.min_latency);
  }
};

TEST_F(TailLeaseTest, OnlyWriterReadsEndOfFileWithoutRequests) {
  hold_requests(kNodeA, wire::DataRequest::kRead);
  hold_requests(kNodeA, wire::DataRequest::kSize);
  for (uint64_t index = 4; index < 100; ++index) {
    const ByteRange record = get_record_range(index);
    ASSERT_OK(index % 3 == 0 ? save_range(file_a, record) : write_range(file_a, record));
    ASSERT_EQ(file_a.read({record.end - 1000, record.end + 3096}),
              make_bytes({record.end - 1000, record.end}));
    ASSERT_EQ(file_a.read({record.end, record.end + 4096}), "");
  }
  const uint64_t end = 100 * kRecordBytes;
  ASSERT_OK(file_a.save(end + 5, "a"));
  EXPECT_EQ(file_a.read({end, end + 10}), std::string(5, '\0') + "a");
}

TEST_F(TailLeaseTest, ShowsUnsavedWriteOfOtherNode) {
  ASSERT_OK(file_b.write(kSize - 1, "bb"));
  EXPECT_EQ(file_a.read({kSize - 1, kSize + 10}), "bb");
}

TEST_F(TailLeaseTest, ShowsGrowthInOtherGroup) {
  ASSERT_OK(file_b.save(kSize + kMiB, "b"));
  EXPECT_EQ(file_a.read({kSize, kSize + 10}), std::string(10, '\0'));
}

TEST_F(TailLeaseTest, ShowsTruncation) {
  ASSERT_OK(file_b.truncate(kSize - 5));
  EXPECT_EQ(file_a.read({kSize - 10, kSize + 10}), make_bytes({kSize - 10, kSize - 5}));
}

TEST_F(TailLeaseTest, IdleLeaseIsReleased) {
  cluster.run_for(3s);
  ASSERT_OK(file_b.save(kGiB, "b"));
  EXPECT_EQ(get_statistics(kNodeA).revokes, 0);
}

using EarlierSizeTest = ScenarioFixture;

TEST_F(EarlierSizeTest, TruncatedRangeIsNoHole) {
  ASSERT_OK(save_range(file_a, get_record_range(1)));
  ASSERT_EQ(file_c.read({0, 10}), std::string(10, '\0'));
  ASSERT_OK(file_b.truncate(4));
  EXPECT_EQ(file_c.read({0, 10}), std::string(4, '\0'));
}

}  // namespace
}  // namespace seamfs::simulation
