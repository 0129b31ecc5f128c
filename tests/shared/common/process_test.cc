#include "shared/common/process.h"

#include "shared/common/daemon_process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <fstream>

#include "shared/common/temporary_directory.h"

namespace seamfs {
namespace {

class ProcessTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory); }

  const std::filesystem::path directory = create_temporary_directory();
};

TEST_F(ProcessTest, DaemonGetsFilteredEnvironmentAndWorkingDirectory) {
  setenv("SEAMFS_EXCLUDED_VALUE", "excluded", 1);
  setenv("SEAMFS_INHERITED_VALUE", "inherited", 1);
  const auto process_id = spawn_daemon(
      {.arguments = {"sh", "-c", "echo $SEAMFS_EXCLUDED_VALUE $SEAMFS_INHERITED_VALUE $(pwd) >&2"},
       .log_file = directory / "log",
       .working_directory = "/",
       .excluded_variable_prefix = "SEAMFS_EXCLUDED_"});
  ASSERT_TRUE(process_id) << process_id.error().message;
  ASSERT_EQ(waitpid(*process_id, nullptr, 0), *process_id);

  std::string line;
  std::getline(std::ifstream(directory / "log"), line);
  EXPECT_EQ(line, "inherited /");
  EXPECT_THAT(read_process_arguments(*process_id), testing::IsEmpty());
}

TEST_F(ProcessTest, MissingProgramIsAnError) {
  const auto process_id =
      spawn_daemon({.arguments = {directory / "missing"}, .log_file = directory / "log"});
  ASSERT_FALSE(process_id);
  EXPECT_EQ(process_id.error().code, ENOENT);
}

}  // namespace
}  // namespace seamfs
