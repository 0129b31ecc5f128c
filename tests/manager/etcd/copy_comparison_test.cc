#include "manager/etcd/copy_comparison.h"

#include <gtest/gtest.h>

#include "manager/etcd/start_decision.h"
#include "shared/protocol/record_checksum.h"

namespace seamfs {
namespace {

std::string add_checksum(std::string value, std::string_view key = "key") {
  append_record_checksum(key, value);
  return value;
}

std::optional<std::string> choose_value(const std::vector<RecordCopy>& copies) {
  return choose_intact_value("key", copies, 3);
}

metadata::Head make_head(uint64_t sequence) {
  metadata::Head head;
  head.set_sequence(sequence);
  head.set_checksum_state(metadata::Head::ALL_RECORDS);
  return head;
}

PeerState make_serving_peer(uint64_t sequence) {
  return {.probe = {.kind = MemberProbe::Kind::kServing, .head = make_head(sequence)}};
}

TEST(RecordChecksumTest, DetectsEveryFlippedBitOfHead) {
  const std::string value = encode_head(make_head(7));
  ASSERT_EQ(decode_head(value)->sequence(), 7);
  for (size_t bit = 0; bit < 8 * value.size(); ++bit) {
    std::string damaged_value = value;
    damaged_value[bit / 8] = static_cast<char>(value[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(decode_head(damaged_value)) << bit;
  }
}

TEST(RecordChecksumTest, IsUnknownFieldForEarlierVersions) {
  metadata::Head head;
  ASSERT_TRUE(head.ParseFromString(encode_head(make_head(7))));
  EXPECT_EQ(head.sequence(), 7);
}

TEST(CopyComparisonTest, ValidCopyOutranksDamagedMajority) {
  const std::string expected = add_checksum("new");
  for (const std::string& damaged :
       {add_checksum("new", "other key"), add_checksum("old"), std::string("x"), std::string()}) {
    EXPECT_EQ(choose_value({{damaged, 4}, {expected, 5}, {damaged, 4}}), expected);
  }
}

TEST(CopyComparisonTest, CopyWithoutChecksumNeedsSecondMember) {
  EXPECT_EQ(choose_value({{"a"}, {"b"}, {"b"}}), "b");
  EXPECT_EQ(choose_value({{"a"}, {"b"}}), std::nullopt);
  EXPECT_EQ(choose_value({{"a"}, {""}}), std::nullopt);
}

TEST(CopyComparisonTest, DeletesCorruptRecordOnlyIfNoMemberCanHaveItIntact) {
  const std::string corrupt = add_checksum("value", "other key");
  EXPECT_EQ(choose_value({{corrupt}, {""}}), std::nullopt);
  EXPECT_EQ(choose_value({{corrupt}, {corrupt}, {corrupt}}), std::nullopt);
  EXPECT_EQ(choose_value({{corrupt}, {""}, {""}}), "");
  EXPECT_EQ(choose_value({{corrupt}, {corrupt}, {""}}), "");
}

TEST(CopyComparisonTest, MemberDiscardsItsDatabaseOnlyIfOthersProveItDamaged) {
  const Result<metadata::Head> corrupt = make_error(EBADMSG, "corrupt");
  EXPECT_TRUE(has_damaged_head(corrupt, {make_serving_peer(5), {}}));
  EXPECT_TRUE(has_damaged_head(make_head(4), {make_serving_peer(5), make_serving_peer(5)}));
  EXPECT_FALSE(has_damaged_head(corrupt, {{}, {}}));
  EXPECT_FALSE(has_damaged_head(make_error(ETIMEDOUT, "timeout"), {make_serving_peer(5), {}}));
  EXPECT_FALSE(has_damaged_head(make_head(4), {make_serving_peer(9), make_serving_peer(4)}));
  EXPECT_FALSE(has_damaged_head(make_head(4), {make_serving_peer(9), {}}));
}

}  // namespace
}  // namespace seamfs
