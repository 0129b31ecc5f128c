// The three ways in which a page cache fails on interleaved records. Each scenario runs twice:
// as built, and with its fault put back, where it must detect the fault.

#include <numeric>

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

class PageCacheFaultTest : public ScenarioFixture {
 protected:
  // A's write of record 3 extends its cached size while the end of record 0 is dirty. A
  // page cache then flushes that whole page, with zeros in place of B's saved bytes.
  Status run_size_race() {
    SEAMFS_RETURN_IF_ERROR(save_range(file_b, get_record_range(1)));
    SEAMFS_RETURN_IF_ERROR(write_with_dirty_tail(file_a, get_record_range(0)));
    EXPECT_GT(get_statistics(kNodeA).dirty_bytes, 0);
    SEAMFS_RETURN_IF_ERROR(save_range(file_a, get_record_range(3)));
    EXPECT_EQ(file_c.get_size(), 4 * kRecordBytes);
    return verify_range(file_c, {0, 2 * kRecordBytes});
  }

  // In each round, three writers extend the file by two records each, in random order and with
  // random delays, and sync concurrently.
  Status run_random_size_races(int round_count) {
    constexpr uint64_t kRecordsPerRound = 6;
    const std::array writers{&file_a, &file_b, &file_c};
    Random random(1);
    uint64_t size = 0;
    for (int round = 0; round < round_count; ++round) {
      const uint64_t record_bytes =
          random.draw_boolean(0.002) ? kRecordBytes : random.draw_integer(1, 1500);
      std::vector<uint64_t> records(kRecordsPerRound);
      std::iota(records.begin(), records.end(), 0);
      std::vector<PendingCall<void>> calls;
      while (!records.empty()) {
        std::swap(records[random.draw_index(records.size())], records.back());
        ScriptedFile& writer = *writers.at(records.back() % writers.size());
        const uint64_t offset = size + records.back() * record_bytes;
        records.pop_back();
        SEAMFS_RETURN_IF_ERROR(write_range(writer, {offset, offset + record_bytes}));
        if (random.draw_boolean(0.3)) calls.push_back(writer.start_sync());
        cluster.run_for(random.draw_duration(0us, 1500us));
      }
      for (ScriptedFile* writer : writers) calls.push_back(writer->start_sync());
      for (const auto& call : calls) SEAMFS_RETURN_IF_ERROR(call.wait_for_result());

      const ByteRange written{size, size + kRecordsPerRound * record_bytes};
      ScriptedFile& reader = *writers.at(random.draw_index(writers.size()));
      SEAMFS_RETURN_IF_ERROR(verify_range(reader, written));
      if (reader.get_size() != written.end) {
        return make_error(ERANGE, "the size is not {} in round {}", written.end, round);
      }
      size = written.end;
    }
    return verify_in_chunks(file_a, size);
  }

  // A and B write alternate records, each while the other's part of the shared page is dirty.
  uint64_t count_boundary_revokes() {
    constexpr uint64_t kRecordCount = 200;
    const std::array writers{&file_a, &file_b};
    for (uint64_t index = 0; index < kRecordCount; ++index) {
      // The flush of the previous record cannot commit before this write has its lease.
      if (index % 8 == 0) hang_disks_briefly();
      EXPECT_EQ(get_error_code(write_range(*writers.at(index % 2), get_record_range(index))), 0);
    }
    for (ScriptedFile* writer : writers) EXPECT_EQ(get_error_code(writer->sync()), 0);
    const uint64_t revoke_count = get_statistics(kNodeA).revokes + get_statistics(kNodeB).revokes;
    EXPECT_EQ(get_error_code(verify_in_chunks(file_c, kRecordCount * kRecordBytes)), 0);
    return revoke_count;
  }

  // A caches two records, then B rewrites the second, which shares a page with the first.
  Status run_stale_clean_pages(bool is_reopened) {
    SEAMFS_RETURN_IF_ERROR(save_range(file_a, get_record_range(0)));
    SEAMFS_RETURN_IF_ERROR(save_range(file_b, get_record_range(1)));
    SEAMFS_RETURN_IF_ERROR(fill_cache(kNodeA, file_a, {0, 2 * kRecordBytes}));
    SEAMFS_RETURN_IF_ERROR(save_range(file_b, get_record_range(1), 2));
    ScriptedFile handle = is_reopened ? open_file(kNodeA) : file_a;
    return verify_bytes(handle, 0,
                        make_bytes(get_record_range(0)) + make_bytes(get_record_range(1), 2));
  }

 private:
  static Status verify_in_chunks(ScriptedFile& file, uint64_t size) {
    for (uint64_t index = 0; index * kChunkBytes < size; ++index) {
      SEAMFS_RETURN_IF_ERROR(verify_range(file, get_chunk_range(index).intersect({0, size})));
    }
    return {};
  }

  void hang_disks_briefly() {
    const auto set_hung = [this](bool is_hung) {
      for (size_t index = 0; index < cluster.get_server_count(); ++index) {
        cluster.get_disk(index).set_hung(is_hung);
      }
    };
    set_hung(true);
    cluster.schedule(20ms, [set_hung] { set_hung(false); });
  }
};

TEST_F(PageCacheFaultTest, SizeRaceKeepsNeighborBytes) { ASSERT_OK(run_size_race()); }

TEST_F(PageCacheFaultTest, SizeRaceDetectsFlushPaddedToLocalSize) {
  const DisabledRule fault("C2");
  EXPECT_EQ(get_error_code(run_size_race()), EILSEQ);
}

TEST_F(PageCacheFaultTest, RandomSizeRacesKeepAllBytes) {
  ASSERT_OK(run_random_size_races(10'000));
}

TEST_F(PageCacheFaultTest, RandomSizeRacesDetectFlushPaddedToLocalSize) {
  const DisabledRule fault("C2");
  EXPECT_EQ(get_error_code(run_random_size_races(10'000)), EILSEQ);
}

TEST_F(PageCacheFaultTest, BoundaryPingPongCausesNoRevoke) {
  EXPECT_EQ(count_boundary_revokes(), 0);
}

TEST_F(PageCacheFaultTest, BoundaryPingPongDetectsPageLeases) {
  const DisabledRule fault("L1");
  EXPECT_GT(count_boundary_revokes(), 100);
}

TEST_F(PageCacheFaultTest, HoleNextToCachedRecordIsNotCached) {
  ASSERT_OK(save_range(file_a, get_record_range(0)));
  ASSERT_OK(save_range(file_a, get_record_range(2)));
  ASSERT_OK(fill_cache(kNodeA, file_a, {0, 4 * kRecordBytes}));
  ASSERT_OK(save_range(file_b, get_record_range(1)));
  ASSERT_OK(save_range(file_b, get_record_range(3)));
  ASSERT_OK(verify_range(file_a, {0, 4 * kRecordBytes}));
}

// The parameter is true if the last read uses a new handle, and false for the earlier one.
class StaleCleanPagesTest : public PageCacheFaultTest, public testing::WithParamInterface<bool> {};

TEST_P(StaleCleanPagesTest, ReadReturnsNewBytes) { ASSERT_OK(run_stale_clean_pages(GetParam())); }

TEST_P(StaleCleanPagesTest, DetectsBytesKeptWithoutLease) {
  const DisabledRule fault("C4");
  EXPECT_EQ(get_error_code(run_stale_clean_pages(GetParam())), EILSEQ);
}

INSTANTIATE_TEST_SUITE_P(Handles, StaleCleanPagesTest, testing::Bool());

}  // namespace
}  // namespace seamfs::simulation
