#include <csignal>

#include "manager/etcd/etcd_fixture.h"
#include "manager/etcd/member_process.h"
#include "manager/etcd/position_server.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

class SupervisorTest : public EtcdTest {
 protected:
  // Leaves member `index` stopped, with a disk that lacks an acknowledged write.
  void stop_with_old_disk(uint32_t index) {
    stop_supervisor(index);
    increment_counter();
  }
  void restart_supervisors(std::initializer_list<uint32_t> indexes) {
    supervisors = {};
    for (const uint32_t index : indexes) start_supervisor(index);
  }
};

TEST_F(SupervisorTest, KilledMemberRejoinsWithNewIdentity) {
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    const uint64_t old_id = get_voter_id(index);
    send_signal(index, SIGKILL);
    increment_counter();
    wait_for_all_voters();
    EXPECT_NE(get_voter_id(index), old_id);
  }
}

TEST_F(SupervisorTest, MemberWithEmptyDiskRejoins) {
  stop_supervisor(1);
  fs::remove_all(options[1].data_directory);
  start_supervisor(1);
  wait_for_all_voters();
  stop_supervisor(0);
  increment_counter();
}

TEST_F(SupervisorTest, WaitsWhileAddressIsInUse) {
  stop_supervisor(1);
  auto previous_listener = PositionServer::start(options[1], {});
  ASSERT_TRUE(previous_listener);
  ASSERT_NO_FATAL_FAILURE(start_supervisor(1));
  previous_listener->reset();
  wait_for_all_voters();
}

TEST_F(SupervisorTest, AdoptsRunningMember) {
  stop_supervisor(2);
  MemberProcess process(options[2]);
  ASSERT_TRUE(process.start(options[2].members, /*is_new_cluster=*/false));
  wait_for_all_voters();
  const pid_t pid = read_pid(2);
  const uint64_t id = get_voter_id(2);

  start_supervisor(2);
  increment_counter();
  EXPECT_EQ(read_pid(2), pid);
  EXPECT_EQ(get_voter_id(2), id);
  send_signal(2, SIGKILL);
  EXPECT_TRUE(wait_until([&] { return read_pid(2) != pid && get_voter_id(2) != 0; }));
  EXPECT_FALSE(process.is_running());
}

// Members 0 and 2 acknowledge a write that member 1 misses. Then member 0 gets an older disk.
// Together, 0 and 1 would elect a leader without the write.
TEST_F(SupervisorTest, ColdStartKeepsWriteThatOnlyOneDiskHas) {
  send_signal(0, SIGSTOP);
  fs::copy(options[0].data_directory, directory / "old", fs::copy_options::recursive);
  send_signal(0, SIGCONT);
  stop_with_old_disk(1);
  supervisors = {};
  fs::remove_all(options[0].data_directory);
  fs::rename(directory / "old", options[0].data_directory);
  const auto read_position = [this](uint32_t index) {
    return read_log_position(options.at(index).data_directory, kMemberCount);
  };
  ASSERT_GT(read_position(2), std::max(read_position(0), read_position(1)));
  ASSERT_FALSE(read_position(0).empty());

  restart_supervisors({0, 1, 2});
  wait_for_all_voters();
  expect_counter();
}

TEST_F(SupervisorTest, ColdStartWithOneEmptyDisk) {
  supervisors = {};
  fs::remove_all(options[0].data_directory);
  restart_supervisors({0, 1, 2});
  wait_for_all_voters();
  expect_counter();
}

TEST_F(SupervisorTest, ColdStartWithOneMemberMissing) {
  stop_with_old_disk(1);
  restart_supervisors({1, 2});
  increment_counter();
  start_supervisor(0);
  wait_for_all_voters();
  expect_counter();
}

TEST_F(SupervisorTest, StartsFromRestoredCopyOfOneDatabase) {
  // etcd syncs its database file every 100 ms and when it stops cleanly.
  stop_supervisor(2);
  MemberProcess process(options[2]);
  ASSERT_TRUE(process.start(options[2].members, /*is_new_cluster=*/false));
  wait_for_all_voters();
  send_signal(2, SIGTERM);
  ASSERT_TRUE(wait_until([&] { return !process.is_running(); }));
  supervisors = {};
  fs::copy(options[2].data_directory / "member/snap/db", directory / "copy.db");

  std::string peers;
  for (const EtcdMember& member : options[0].members) {
    peers +=
        fmt::format("{}{}=https://{}", peers.empty() ? "" : ",", member.name, member.peer_address);
  }
  for (const EtcdOptions& member : options) {
    fs::remove_all(member.data_directory);
    const std::string command = fmt::format(
        "etcdctl snapshot restore '{}' --skip-hash-check --data-dir '{}' --name {} "
        "--initial-cluster {} --initial-advertise-peer-urls https://{} >/dev/null 2>&1",
        (directory / "copy.db").string(), member.data_directory.string(),
        member.get_local_member().name, peers, member.get_local_member().peer_address);
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
  }
  restart_supervisors({0, 1, 2});
  wait_for_all_voters();
  expect_counter();
}

}  // namespace
}  // namespace seamfs
