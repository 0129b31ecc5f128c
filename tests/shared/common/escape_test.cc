#include "shared/common/escape.h"

#include <gtest/gtest.h>

#include <set>

namespace seamfs {
namespace {

using namespace std::string_view_literals;

TEST(EscapeTest, KeepsPrintableCharacters) {
  EXPECT_EQ(quote_bytes("año 地震 🌍.sgy"), "\"año 地震 🌍.sgy\"");
}

TEST(EscapeTest, EscapesControlCharactersAndDelimiters) {
  EXPECT_EQ(escape_bytes("\n\r\t\"\\\x1b[\x7f\0"sv), R"(\n\r\t\"\\\x1b[\x7f\x00)");
  EXPECT_EQ(escape_bytes("\u009b\u2028\u00a0"), R"(\xc2\x9b\xe2\x80\xa8\xc2\xa0)");
}

TEST(EscapeTest, EscapesEachByteOfInvalidSequences) {
  EXPECT_EQ(escape_bytes("a\xf1o"), R"(a\xf1o)");
  EXPECT_EQ(escape_bytes("\xe2\x82"), R"(\xe2\x82)");                  // Truncated.
  EXPECT_EQ(escape_bytes("\xc0\xaf"), R"(\xc0\xaf)");                  // Overlong.
  EXPECT_EQ(escape_bytes("\xed\xb3\xb1"), R"(\xed\xb3\xb1)");          // A surrogate.
  EXPECT_EQ(escape_bytes("\xf4\x90\x80\x80"), R"(\xf4\x90\x80\x80)");  // Above U+10FFFF.
}

TEST(EscapeTest, PairsOfBytesHaveDistinctEscapesThatMessagesKeep) {
  std::set<std::string> outputs;
  for (int value = 0; value < 1 << 16; ++value) {
    const std::string output =
        quote_bytes(std::string{static_cast<char>(value >> 8), static_cast<char>(value)});
    ASSERT_EQ(escape_message(output), output);
    ASSERT_TRUE(outputs.insert(output).second) << output;
  }
}

TEST(EscapeTest, JsonStringsMapInvalidBytesToSurrogates) {
  EXPECT_EQ(quote_json_bytes("ñ\xf1\n\x1b\"\U000e0001"), R"("ñ\udcf1\n\u001b\"\udb40\udc01")");
}

}  // namespace
}  // namespace seamfs
