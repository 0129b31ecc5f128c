#include "manager/etcd/data_directory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "shared/common/temporary_directory.h"

namespace seamfs {
namespace {

TEST(EtcdDirectoryTest, DirectoryOfAnotherMemberIsDetected) {
  const std::filesystem::path directory = create_temporary_directory();
  EtcdOptions options{.members = std::vector<EtcdMember>(3),
                      .data_directory = directory / "etcd-0"};
  ASSERT_TRUE(EtcdDirectory(options).record_identity());
  ASSERT_FALSE(EtcdDirectory(options).read_summary().is_restored);

  options.member_index = 1;
  options.data_directory = directory / "etcd-1";
  std::filesystem::rename(directory / "etcd-0", options.data_directory);
  EtcdDirectory foreign_directory(options);
  const bool is_detected =
      foreign_directory.read_summary().is_restored || !foreign_directory.record_identity();
  EXPECT_TRUE(is_detected);
  EXPECT_FALSE(foreign_directory.check_member_index());
  std::filesystem::remove_all(directory);
}

TEST(EtcdDirectoryTest, UnreadableLogIsNotDeletedAsEmpty) {
  for (const bool is_damaged : {false, true}) {
    const std::filesystem::path directory = create_temporary_directory();
    EtcdDirectory etcd_directory(
        {.members = std::vector<EtcdMember>(3), .data_directory = directory});
    ASSERT_TRUE(etcd_directory.move_data_aside());
    ASSERT_TRUE(etcd_directory.prepare_empty_start({1, 2}));
    if (is_damaged) {
      std::fstream log(std::filesystem::directory_iterator(directory / "member/wal")->path());
      log.seekp(8).put('\xff');  // In the first record.
    }
    ASSERT_TRUE(etcd_directory.move_data_aside());
    EXPECT_EQ(std::filesystem::exists(directory / "member.kept-1"), is_damaged);
    std::filesystem::remove_all(directory);
  }
}

}  // namespace
}  // namespace seamfs
