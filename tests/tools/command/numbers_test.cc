#include "tools/command/numbers.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

template <typename T>
std::optional<T> parse_argument(const char* text) {
  CLI::App app;
  T value{};
  app.add_subcommand("run")->add_option("VALUE", value)->delimiter(':')->required();
  require_decimal_numbers(app);
  try {
    app.parse(std::vector<std::string>{text, "run"});  // In reverse order.
    return value;
  } catch (const CLI::ParseError&) {
    return std::nullopt;
  }
}

TEST(NumbersTest, LeadingZerosAreDecimal) {
  using Slice = std::pair<uint32_t, uint32_t>;
  EXPECT_EQ(parse_argument<uint32_t>("010"), 10);
  EXPECT_EQ(parse_argument<int>("-010"), -10);
  EXPECT_EQ(parse_argument<double>("010.5"), 10.5);
  EXPECT_EQ(parse_argument<Slice>("08:010"), Slice(8, 10));
}

TEST(NumbersTest, RefusesOtherNotations) {
  for (const char* text : {"", " 1", "1 ", "0x10", "-1", "1.5", "1e3", "18446744073709551616"}) {
    EXPECT_FALSE(parse_argument<uint64_t>(text)) << text;
  }
  for (const char* text : {"", "true", "0x10", "2147483648"}) {
    EXPECT_FALSE(parse_argument<int>(text)) << text;
  }
  for (const char* text : {"", "nan", "inf", "0x10", "1s"}) {
    EXPECT_FALSE(parse_argument<double>(text)) << text;
  }
}

TEST(NumbersTest, ParsesSizesExactly) {
  EXPECT_EQ(parse_byte_count("03600"), 3600);
  EXPECT_EQ(parse_byte_count("3.5GB"), 3'500'000'000);
  EXPECT_EQ(parse_byte_count("4.35 mb"), 4'350'000);
  EXPECT_EQ(parse_byte_count("1.05KiB"), 1075);
  EXPECT_EQ(parse_byte_count("18446744073709551615"), UINT64_MAX);
  for (const char* text : {"", "GB", "0x10", "-1", "1.5", "1.2.3GB", "1e3", "16EiB", "1XB"}) {
    EXPECT_FALSE(parse_byte_count(text)) << text;
  }
}

}  // namespace
}  // namespace seamfs
