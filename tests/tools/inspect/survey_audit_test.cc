#include "tools/inspect/survey_audit.h"

#include <gtest/gtest.h>

#include <random>

#include "shared/common/range_set.h"

namespace seamfs {
namespace {

SurveyReport audit_extents(const SurveyLayout& layout, const std::vector<ByteRange>& extents,
                           size_t max_list_length = SIZE_MAX) {
  SurveyAudit audit(layout, max_list_length);
  for (const ByteRange extent : extents) audit.add_extent(extent);
  return audit.finish();
}

uint64_t count_missing_bytes(const RangeSet& written, ByteRange range) {
  uint64_t byte_count = 0;
  for (const ByteRange gap : written.list_gaps(range)) byte_count += gap.size();
  return byte_count;
}

TEST(SurveyAuditTest, MatchesRecordByRecordModel) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const SurveyLayout layout{random() % 20, 1 + random() % 12, 1 + random() % 5, random() % 40};
    RangeSet written;
    for (uint64_t count = random() % 30; count > 0; --count) {
      const uint64_t begin = random() % 400;
      written.insert({begin, begin + 1 + random() % (1 + seed % 80)});
    }

    SurveyReport expected;
    RangeSet missing_records;
    for (uint64_t index = 0; index < layout.record_count; ++index) {
      const uint64_t missing_bytes = count_missing_bytes(
          written, {layout.get_record_offset(index), layout.get_record_offset(index + 1)});
      expected.map += missing_bytes == 0 ? '#' : '.';
      if (missing_bytes == 0) continue;
      ++expected.deficit_by_writer.try_emplace(index % layout.writer_count, 0, index)
            .first->second.incomplete_record_count;
      if (missing_bytes == layout.record_bytes) {
        missing_records.insert({index, index + 1});
      } else {
        expected.partial_records.push_back({index, missing_bytes});
      }
    }

    const SurveyReport report = audit_extents(layout, written.list_ranges());
    EXPECT_EQ(report.missing_header_bytes, count_missing_bytes(written, {0, layout.header_bytes}));
    EXPECT_EQ(report.missing_records, missing_records.list_ranges());
    EXPECT_EQ(report.partial_records, expected.partial_records);
    EXPECT_EQ(report.deficit_by_writer, expected.deficit_by_writer);
    EXPECT_EQ(report.map, expected.map);
  }
}

TEST(SurveyAuditTest, CountsRecordsBeyondListLimit) {
  const SurveyReport report =
      audit_extents({.record_bytes = 10, .record_count = 6}, {{10, 25}, {30, 45}}, 1);
  EXPECT_EQ(report.missing_record_count, 2);
  EXPECT_EQ(report.partial_record_count, 2);
  EXPECT_EQ(report.missing_records.size(), 1);
  EXPECT_TRUE(report.are_lists_truncated);
}

TEST(SurveyAuditTest, SummarizesLargeSurveyInBoundedMap) {
  const SurveyLayout layout{
      .record_bytes = 47'008, .writer_count = 400, .record_count = 51'200'000};
  const SurveyReport report = audit_extents(layout, {{0, layout.get_record_offset(300'000)}});
  EXPECT_EQ(report.map, "#+" + std::string(254, '.'));
  EXPECT_EQ(report.deficit_by_writer.at(7), (WriterDeficit{127'250, 300'007}));
}

TEST(SurveyAuditTest, RequiresHeaderAndOneRecordForCompleteness) {
  EXPECT_TRUE(audit_extents({5, 10, 1, 1}, {{0, 15}}).is_complete);
  EXPECT_FALSE(audit_extents({5, 10, 1, 1}, {{1, 15}}).is_complete);
  EXPECT_FALSE(audit_extents({5, 10, 1, 0}, {{0, 5}}).is_complete);
}

}  // namespace
}  // namespace seamfs
