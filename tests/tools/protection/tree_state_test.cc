#include "tools/protection/tree_state.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace seamfs {
namespace {

using testing::ElementsAre;
using Entries = std::vector<wire::AuditEvent>;

constexpr int64_t kSecondNs = 1'000'000'000;

// A `link_second` of 0 makes an entry of version 0.3.0.
wire::AuditEvent make_entry(const std::string& path, int64_t link_second, int64_t deletion_second,
                            uint32_t process_id = 1) {
  wire::AuditEvent entry;
  entry.set_id(deletion_second);
  entry.set_path(path);
  entry.set_time_ns(deletion_second * kSecondNs);
  entry.mutable_actor()->set_process_id(process_id);
  if (link_second != 0) entry.mutable_origin()->set_link_time_ns(link_second * kSecondNs);
  return entry;
}

std::vector<uint64_t> list_ids(const Entries& entries) {
  std::vector<uint64_t> ids;
  ids.reserve(entries.size());
  for (const wire::AuditEvent& entry : entries) ids.push_back(entry.id());
  return ids;
}

std::vector<uint64_t> list_default_ids(const Entries& entries) {
  return list_ids(select_tree_state(entries, find_last_series_time_ns(entries)));
}

TEST(TreeStateTest, SeriesExcludesFilesThatWereDeletedBeforeAnotherExisted) {
  EXPECT_THAT(
      list_default_ids({make_entry("a", 1, 2), make_entry("b", 3, 4), make_entry("c", 1, 5)}),
      ElementsAre(4, 5));
}

TEST(TreeStateTest, RemovalIncludesFilesThatWereDeletedBeforeAnotherProcessCreatedOne) {
  const Entries entries = {make_entry("a", 1, 2), make_entry("b", 3, 4), make_entry("c", 1, 5)};
  EXPECT_THAT(list_ids(select_last_removal(entries)), ElementsAre(2, 4, 5));
  EXPECT_EQ(count_adjacent_deletions(entries, select_last_removal(entries)), 0);
}

TEST(TreeStateTest, RemovalContinuesAcrossTheDeletionsOfAnotherProcess) {
  const Entries entries = {make_entry("a", 1, 2), make_entry("status", 1, 3, 2),
                           make_entry("b", 1, 4), make_entry("status", 5, 6)};
  EXPECT_THAT(list_ids(select_last_removal(entries)), ElementsAre(2, 4, 6));
}

TEST(TreeStateTest, RemovalEndsAtTheProcessOwnCreationAndAtARepeatedPath) {
  Entries entries = {make_entry("a", 1, 2), make_entry("b", 3, 4), make_entry("c", 1, 5)};
  entries[1].mutable_origin()->set_is_deleted_by_creator(true);
  EXPECT_THAT(list_ids(select_last_removal(entries)), ElementsAre(4, 5));
  entries = {make_entry("a", 1, 2), make_entry("b", 1, 3), make_entry("b", 4, 5)};
  EXPECT_THAT(list_ids(select_last_removal(entries)), ElementsAre(5));
}

TEST(TreeStateTest, RemovalOmitsAnEarlierFileWithThePathOfADirectory) {
  const Entries entries = {make_entry("/r/out", 1, 2), make_entry("/r/out.log", 1, 4),
                           make_entry("/r/out/0", 3, 5), make_entry("/r/out/a/1", 3, 6)};
  EXPECT_THAT(list_ids(select_last_removal(entries)), ElementsAre(4, 5, 6));
  EXPECT_EQ(count_adjacent_deletions(entries, select_last_removal(entries)), 0);
}

TEST(TreeStateTest, RemovalOmitsAnEarlierDirectoryWithThePathOfAFile) {
  const Entries entries = {make_entry("/r/out/a/0", 1, 2), make_entry("/r/out.log", 1, 4),
                           make_entry("/r/out", 3, 5, 2)};
  EXPECT_THAT(list_ids(select_last_removal(entries)), ElementsAre(5, 4));
  EXPECT_EQ(count_adjacent_deletions(entries, select_last_removal(entries)), 0);
}

TEST(TreeStateTest, EntriesWithoutOriginYieldNoFileBelowAnother) {
  const Entries entries = {make_entry("out", 0, 1), make_entry("out/0", 0, 2)};
  EXPECT_THAT(list_default_ids(entries), ElementsAre(2));
  EXPECT_THAT(list_ids(select_tree_state(entries, kSecondNs)), ElementsAre(1));
}

TEST(TreeStateTest, OmittedDeletionsOfOtherProcessesAreCountedUpToAPause) {
  const Entries entries = {make_entry("a", 1, 2, 1), make_entry("b", 1, 20, 2),
                           make_entry("c", 1, 21, 3), make_entry("d", 22, 23, 4)};
  const Entries selection = select_last_removal(entries);
  EXPECT_THAT(list_ids(selection), ElementsAre(23));
  EXPECT_EQ(count_adjacent_deletions(entries, selection), 2);
}

TEST(TreeStateTest, SeriesEndsAtAPause) {
  EXPECT_THAT(list_default_ids({make_entry("a", 1, 10, 1), make_entry("b", 1, 21, 2),
                                make_entry("c", 1, 31, 3), make_entry("d", 1, 200, 3)}),
              ElementsAre(21, 31, 200));
  EXPECT_THAT(list_default_ids({make_entry("a", 1, 10), make_entry("b", 1, 311)}),
              ElementsAre(311));
}

TEST(TreeStateTest, EntriesWithoutOriginYieldOneFileOfEachPath) {
  const Entries entries = {make_entry("a", 0, 1), make_entry("b", 0, 2), make_entry("b", 0, 3),
                           make_entry("c", 0, 4)};
  EXPECT_THAT(list_default_ids(entries), ElementsAre(3, 4));
  EXPECT_THAT(list_ids(select_tree_state(entries, kSecondNs)), ElementsAre(1, 2, 4));
}

TEST(TreeStateTest, EverySelectionIsAStateOfARandomHistory) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::map<std::string, int64_t> link_seconds;
    std::map<int64_t, std::map<std::string, int64_t>> state_by_time_ns;
    Entries entries;
    for (int64_t second = 1; second < 30 || !link_seconds.empty(); ++second) {
      state_by_time_ns[second * kSecondNs] = link_seconds;
      const std::string path = std::to_string(random() % 5);
      if (const auto file = link_seconds.extract(path)) {
        entries.push_back(make_entry(path, file.mapped(), second));
      } else if (second < 30) {
        link_seconds[path] = second;
      }
    }
    for (const auto& [time_ns, expected_state] : state_by_time_ns) {
      std::map<std::string, int64_t> state;
      for (const wire::AuditEvent& entry : select_tree_state(entries, time_ns)) {
        state[entry.path()] = entry.origin().link_time_ns() / kSecondNs;
      }
      ASSERT_EQ(state, expected_state) << "seed=" << seed;
    }
    ASSERT_THAT(list_default_ids(entries), testing::Contains(entries.back().id()))
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace seamfs
