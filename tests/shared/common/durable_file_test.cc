#include "shared/common/durable_file.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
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

// The limit shortens the first write, as a size above 2 GiB does. Only a second one reports EFBIG.
TEST_F(DurableFileTest, ContinuesAfterAShortWrite) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &limit), 0);
  const rlimit small_limit{2, limit.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &small_limit), 0);
  const Status status = replace_file(directory / "file", "text", 0644);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  std::ignore = std::signal(SIGXFSZ, handler);
  EXPECT_EQ(status.error().code, EFBIG);
}

TEST_F(DurableFileTest, FailureLeavesNoTemporaryFile) {
  ASSERT_TRUE(create_synced_directories(directory / "target/"));
  EXPECT_EQ(replace_file(directory / "target", "text", 0644).error().code, EISDIR);
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(directory)), 1);
}

}  // namespace
}  // namespace seamfs
