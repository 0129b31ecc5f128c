#include "tools/bench/survey.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "shared/common/temporary_directory.h"
#include "tools/bench/saved_log.h"

namespace seamfs::bench {
namespace {

constexpr uint64_t kRecordBytes = 47008;
constexpr uint64_t kRecordsPerWriter = 40;
constexpr uint64_t kTotalBytes = 3 * kRecordsPerWriter * kRecordBytes;

// Runs surveys in a local directory, which stands in for a mount.
class SurveyTest : public testing::Test {
 protected:
  SurveyTest() {
    options = {.mount_points = {directory},
               .file_name = "survey",
               .writer_count = 3,
               .total_bytes = kTotalBytes,
               .fsync_interval = 8,
               .keeps_files = true};
  }
  ~SurveyTest() override { std::filesystem::remove_all(directory); }

  static Json run_without_faults(const SurveyOptions& settings) {
    Json report = run_survey(settings).value();
    EXPECT_EQ(report["wrong_bytes"], 0);
    EXPECT_EQ(report["errors"], 0);
    return report;
  }
  [[nodiscard]] SurveyOptions get_verify_options() const {
    SurveyOptions settings = options;
    settings.is_verify_only = true;
    return settings;
  }
  void truncate_survey(uint64_t size) const {
    std::filesystem::resize_file(directory / "survey", size);
  }

  std::filesystem::path directory = create_temporary_directory();
  SurveyOptions options;
};

TEST_F(SurveyTest, ChannelsAtRandomSlotsFillTheFile) {
  options.channel_count = 5;
  options.has_random_slots = true;
  run_without_faults(options);
  EXPECT_EQ(std::filesystem::file_size(directory / "survey"),
            options.file_header_bytes + kTotalBytes);
}

TEST_F(SurveyTest, ChangingStrideLeavesNoHole) {
  options.rows_per_stride = 2;
  run_without_faults(options);
  SurveyOptions settings = get_verify_options();
  settings.reads_sequentially = true;
  run_without_faults(settings);
}

TEST_F(SurveyTest, BacklogAndCorrectionsFillTheFile) {
  options.backlog_rows = kRecordsPerWriter / 8;
  options.correction_interval = 3;
  EXPECT_EQ(run_without_faults(options)["saved_bytes"], kTotalBytes + kRecordBytes * 3 * 13);
  options.backlog_rows = 0;
  options.reads_sequentially = true;
  run_without_faults(get_verify_options());
}

TEST_F(SurveyTest, ChangingCrewFillsTheFile) {
  options.writer_count = 20;
  options.record_bytes = 500;
  options.rows_per_crew = 2;
  options.total_bytes = 42 * options.record_bytes * options.writer_count;  // Three cycles.
  run_without_faults(options);
  options.rows_per_crew = 0;
  options.reads_sequentially = true;
  run_without_faults(get_verify_options());
}

TEST_F(SurveyTest, ReadersSortEveryRecordIntoASecondFile) {
  options.sorts_records = true;
  options.keeps_files = false;
  const Json report = run_without_faults(options);
  EXPECT_EQ(report["verified_bytes"], kTotalBytes + 3600);
  EXPECT_EQ(report["raw"]["sorted_bytes"], kTotalBytes);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
  options.keeps_files = true;
  run_without_faults(options);
  EXPECT_EQ(std::filesystem::file_size(directory / "survey.sorted"), kTotalBytes);
}

TEST_F(SurveyTest, WritesAFilePerShotAndRemovesIt) {
  options.is_file_per_shot = true;
  options.file_count = 4;
  options.keeps_files = false;
  run_without_faults(options);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
  options.keeps_files = true;
  run_without_faults(options);
  EXPECT_EQ(std::filesystem::file_size(directory / "survey.3"),
            options.file_header_bytes + kTotalBytes / 4);
}

TEST_F(SurveyTest, VerifiesEveryByteAndRemovesTheFile) {
  options.keeps_files = false;
  const Json report = run_without_faults(options);
  EXPECT_EQ(report["saved_bytes"], kTotalBytes);
  EXPECT_EQ(report["verified_bytes"], kTotalBytes + 3600);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(SurveyTest, SerialReadersVerifyEveryByteOnce) {
  options.keeps_files = false;
  for (const SerialOrder order :
       {SerialOrder::kWriters, SerialOrder::kAdjacentWriters, SerialOrder::kFile}) {
    options.serial_order = order;
    EXPECT_EQ(run_without_faults(options)["verified_bytes"], kTotalBytes + 3600);
  }
}

TEST_F(SurveyTest, CoversFilesWithRandomSizesWithoutGaps) {
  options.has_random_sizes = options.splits_writes = options.rewrites_header = true;
  options.file_count = 2;
  const Json report = run_without_faults(options);
  EXPECT_EQ(report["verified_bytes"], std::filesystem::file_size(directory / "survey.0") +
                                          std::filesystem::file_size(directory / "survey.1"));
  options.reads_sequentially = true;
  EXPECT_EQ(run_without_faults(get_verify_options())["raw"]["stamp_digest"],
            report["raw"]["stamp_digest"]);
}

TEST_F(SurveyTest, ReadersFindTheEndOfATimedRunWithUnevenWriters) {
  options.duration_seconds = 0.1;
  options.speed_ratio = 4;
  options.bytes_per_second = 100'000'000;
  const Json report = run_without_faults(options);
  EXPECT_EQ(report["raw"]["verified_records"], report["raw"]["written_records"]);
  EXPECT_EQ(run_without_faults(get_verify_options())["verified_bytes"], report["verified_bytes"]);
}

TEST_F(SurveyTest, VerifyDetectsAWrongByteAWrongSizeAndAnotherSeed) {
  run_without_faults(options);
  truncate_survey(kTotalBytes + 3601);
  EXPECT_EQ(run_survey(get_verify_options()).value()["errors"], 1);
  truncate_survey(kTotalBytes + 3600);

  std::fstream file(directory / "survey");
  const int byte = file.seekg(1'000'000).get();
  file.seekp(1'000'000).put(static_cast<char>(~byte)).flush();
  EXPECT_EQ(run_survey(get_verify_options()).value()["wrong_bytes"], 1);
  options.seed = 5;
  EXPECT_GT(run_survey(get_verify_options()).value()["wrong_bytes"], kTotalBytes * 9 / 10);
}

TEST_F(SurveyTest, RefusesToOverwriteAFile) {
  std::ofstream(directory / "survey") << "precious";
  EXPECT_EQ(run_survey(options).error().code, EEXIST);
}

TEST_F(SurveyTest, VerifiesOnlyTheRecordsOfTheSavedLog) {
  options.saved_log = directory / "saved";
  run_without_faults(options);
  EXPECT_EQ(read_saved_log(options.saved_log, 3).value(), std::vector(3, kRecordsPerWriter));
  truncate_survey(3600 + kRecordBytes * 3 * 16);
  EXPECT_GT(run_survey(get_verify_options()).value()["wrong_bytes"], 0);
  for (uint32_t writer = 0; writer < 3; ++writer) {
    ASSERT_TRUE(update_saved_log(options.saved_log, writer, 16));
  }
  EXPECT_EQ(run_without_faults(get_verify_options())["raw"]["verified_records"], 3 * 16);
}

TEST_F(SurveyTest, StandbyContinuesFromTheLastFsyncInterval) {
  run_without_faults(options);
  truncate_survey(3600 + kRecordBytes * (3 * 20 + 1) - 5);
  SurveyOptions standby = options;
  standby.writer_slice = {0, 3};
  standby.is_standby = true;
  EXPECT_EQ(run_without_faults(standby)["raw"]["written_records"], 3 * (kRecordsPerWriter - 16));
  run_without_faults(get_verify_options());
}

TEST_F(SurveyTest, ReaderFailsIfAWriterNeverRuns) {
  options.reader_slice = {0, 1};
  options.timeout_seconds = 0.05;
  EXPECT_EQ(run_survey(options).value()["errors"], 1);
}

TEST_F(SurveyTest, MergesTheReportsOfSlices) {
  std::vector<Json> reports;
  for (const IndexRange writers : {IndexRange{0, 1}, IndexRange{1, 3}}) {
    options.writer_slice = writers;
    if (writers.end == 3) options.reader_slice = {0, 2};
    reports.push_back(Json::parse(run_without_faults(options).dump()));
  }
  const auto total = std::make_unique<Measurements>();
  ASSERT_TRUE(merge_reports(reports, *total));
  EXPECT_EQ(total->saved_bytes.get(), kTotalBytes);
  EXPECT_EQ(total->fsync_latency.get_count(), 3 * kRecordsPerWriter / 8);
  EXPECT_EQ(total->write_to_read_latency.get_count(), 3 * kRecordsPerWriter);
  EXPECT_FALSE(merge_reports({Json{{"raw", 1}}}, *total));
}

TEST(ReportTest, ComputesQuantilesAndTheWorstWholeSecond) {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  const auto run = std::make_unique<Measurements>();
  for (uint64_t ms = 1; ms <= 1000; ++ms) run->fsync_latency.record_duration(ms * 1'000'000);
  run->start_time.add(kSecondNs);
  run->first_writer_end_time.add(3 * kSecondNs + 5);
  run->record_bytes(run->saved_timeline, 4'000'000'000, kSecondNs);
  run->record_bytes(run->saved_timeline, 2'000'000'000, 2 * kSecondNs);
  run->record_bytes(run->saved_timeline, 1, 3 * kSecondNs);
  const Json report = create_report(*run);
  EXPECT_NEAR(report["fsync_latency_ms"]["p50"], 508, 8);
  EXPECT_NEAR(report["fsync_latency_ms"]["p99"], 995, 5);
  EXPECT_EQ(report["worst_second_gb"], 2.0);
  EXPECT_EQ(report["steady_gb_per_second"], 3.0);
}

}  // namespace
}  // namespace seamfs::bench
