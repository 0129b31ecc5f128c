#include "shared/common/survey_layout.h"

#include <gmock/gmock.h>

namespace seamfs {
namespace {

TEST(SurveyLayoutTest, ParsesWhatItFormats) {
  SurveyLayout layout{.header_bytes = 3600, .record_bytes = 47'008, .writer_count = 400};
  EXPECT_EQ(format_survey_layout(layout), "record_size=47008 header_size=3600 writers=400");
  EXPECT_EQ(parse_survey_layout(format_survey_layout(layout)).value(), layout);
  layout.record_count = 1'000'000;
  EXPECT_EQ(parse_survey_layout(format_survey_layout(layout)).value(), layout);
}

TEST(SurveyLayoutTest, IgnoresUnknownKeysAndWhitespace) {
  EXPECT_EQ(parse_survey_layout(" vessel=a writers=2  record_size=8\n").value(),
            (SurveyLayout{.record_bytes = 8, .writer_count = 2}));
}

TEST(SurveyLayoutTest, NamesTheInvalidValue) {
  for (const auto& [value, cause] : std::vector<std::pair<std::string, std::string>>{
           {"", "record_size=0"},
           {"record_size", "key=value"},
           {"record_size=", "decimal"},
           {"record_size=-1", "decimal"},
           {"record_size=8k", "decimal"},
           {"record_size=99999999999999999999", "decimal"},
           {"record_size=8 writers=0", "writers=0"},
           {"record_size=8 header_size=9999999999999999999", "header_size="},
           {"record_size=8 records=999999999999999999", "records="}}) {
    const auto layout = parse_survey_layout(value);
    ASSERT_FALSE(layout) << value;
    EXPECT_THAT(layout.error().message, testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace seamfs
