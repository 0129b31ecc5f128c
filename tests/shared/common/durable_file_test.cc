#include "shared/common/durable_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "shared/common/temporary_directory.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

class DurableFileTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(directory); }

  const fs::path directory = create_temporary_directory();
};

TEST_F(DurableFileTest, ReplacesFileInMissingDirectories) {
  const fs::path path = directory / "outer" / "inner" / "file";
  ASSERT_TRUE(replace_file(path, "previous", 0644));
  ASSERT_TRUE(replace_file(path, "new", 0600));
  std::string contents;
  std::ifstream(path) >> contents;
  EXPECT_EQ(contents, "new");
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(DurableFileTest, FailureLeavesNoTemporaryFile) {
  ASSERT_TRUE(create_synced_directories(directory / "target/"));
  EXPECT_EQ(replace_file(directory / "target", "text", 0644).error().code, EISDIR);
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(directory)), 1);
}

}  // namespace
}  // namespace seamfs
