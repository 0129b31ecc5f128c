#include <gtest/gtest-spi.h>

#include <asio.hpp>
#include <csignal>
#include <fstream>
#include <thread>

#include "manager/etcd/data_directory.h"
#include "manager/etcd/etcd_fixture.h"
#include "manager/etcd/member_process.h"
#include "manager/etcd/summary_server.h"
#include "manager/etcd/transaction_client.h"
#include "manager/service/storage/keys.h"
#include "shared/common/address.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

// Forwards each TCP connection to `destination` one second after it has accepted it.
class DelayProxy {
 public:
  explicit DelayProxy(const std::string& destination)
      : destination_(asio::ip::make_address(parse_address(destination)->host),
                     parse_address(destination)->port),
        acceptor_(context_, {destination_.address(), 0}),
        address_(fmt::format("{}:{}", destination_.address().to_string(),
                             acceptor_.local_endpoint().port())) {
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~DelayProxy() { context_.stop(); }

  [[nodiscard]] const std::string& get_address() const { return address_; }

 private:
  using Socket = std::shared_ptr<asio::ip::tcp::socket>;

  asio::awaitable<void> accept_connections() {
    while (true) {
      const auto client = std::make_shared<asio::ip::tcp::socket>(context_);
      co_await acceptor_.async_accept(*client, asio::use_awaitable);
      asio::co_spawn(context_, forward_connection(client), asio::detached);
    }
  }
  asio::awaitable<void> forward_connection(Socket client) {
    asio::steady_timer timer(context_, std::chrono::seconds(1));
    co_await timer.async_wait(asio::use_awaitable);
    const auto server = std::make_shared<asio::ip::tcp::socket>(context_);
    co_await server->async_connect(destination_, asio::use_awaitable);
    asio::co_spawn(context_, copy_bytes(client, server), asio::detached);
    co_await copy_bytes(server, client);
  }
  static asio::awaitable<void> copy_bytes(Socket source, Socket destination) {
    std::array<char, 4096> bytes{};
    while (true) {
      const size_t size =
          co_await source->async_read_some(asio::buffer(bytes), asio::use_awaitable);
      co_await asio::async_write(*destination, asio::buffer(bytes, size), asio::use_awaitable);
    }
  }

  const asio::ip::tcp::endpoint destination_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  const std::string address_;
  std::jthread thread_;
};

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
  DataSummary read_summary(uint32_t index) {
    return EtcdDirectory(options.at(index)).read_summary();
  }
  void send_until_accepted(std::string_view path, const Json& body) {
    JsonClient client(options[0].tls);
    ASSERT_TRUE(wait_until([&] {
      return client
          .send_request(options[0].members[0].client_address, path, body, std::chrono::seconds(30))
          .has_value();
    }));
  }
  // Copies `path` to "old". An attempt fails if the supervisor renames its temporary file
  // meanwhile.
  void copy_from_member_0(const fs::path& path) {
    send_signal(0, SIGSTOP);
    EXPECT_TRUE(wait_until([&] {
      fs::remove_all(directory / "old");
      std::error_code error;
      fs::copy(path, directory / "old", fs::copy_options::recursive, error);
      return !error;
    }));
    send_signal(0, SIGCONT);
  }
  // Members 0 and 1 commit changes that member 2 misses. Then all stop, and `path`, which belongs
  // to member 0, is replaced by an earlier copy.
  void leave_changes_only_on_member_1(const fs::path& path, int change_count = 1) {
    copy_from_member_0(path);
    stop_with_old_disk(2);
    for (int index = 0; index < change_count; ++index) increment_counter();
    supervisors = {};
    fs::remove_all(path);
    fs::rename(directory / "old", path);
  }
  // The member computes for this long before it answers, as with a large database.
  void set_load_time(uint32_t index, int time_s) {
    const fs::path program = directory / fmt::format("slow-etcd-{}", index);
    std::ofstream(program) << fmt::format(
        "#!/bin/bash\nwhile ((SECONDS < {})); do :; done\nexec etcd \"$@\"\n", time_s);
    fs::permissions(program, fs::perms::owner_all);
    options.at(index).executable = program;
  }
  // Leaves member 1 running, as after a crash of its manager. A new supervisor adopts it.
  void end_supervision_of_member_1() {
    stop_supervisor(1);
    unsupervised_process.emplace(options[1]);
    ASSERT_TRUE(unsupervised_process->start(options[1].members, /*is_new_cluster=*/false));
    wait_for_all_voters();
  }
  // Members 0 and 2 form a quorum without the last changes, and commit as a manager does that
  // does not serve.
  void start_old_quorum_beside_paused_member_1(bool is_refused) {
    end_supervision_of_member_1();
    leave_changes_only_on_member_1(options[0].data_directory / "member", /*change_count=*/60);
    send_signal(1, SIGSTOP);
    restart_supervisors({0, 2});
    for (int index = 0; index < 20; ++index) ASSERT_LT(advance_sequence(1, is_refused), counter);
  }
  // Returns the head's revision, which does not change.
  Revision advance_sequence(uint64_t step, bool is_refused) {
    const KeyValue guard = execute_transaction({.reads = {{keys::kHead}}}).at(0).at(0);
    metadata::Head head = decode_head(guard.value).value();
    head.set_sequence(head.sequence() + step);
    head.set_is_refused(is_refused);
    execute_transaction({.guard = guard, .puts = {{keys::kHead, head.SerializeAsString()}}});
    return head.revision();
  }
  bool has_two_members() {
    const auto members = EtcdClusterClient(options[0]).list_current_members();
    return members && members->size() == 2;
  }
  void expect_counter_after_resuming_member_1() {
    send_signal(1, SIGCONT);
    std::this_thread::sleep_for(std::chrono::seconds(2));  // Raft acts before the supervisor.
    unsupervised_process->is_running();                    // Reaps a process that has exited.
    start_supervisor(1);
    EtcdClusterClient client(options[0]);
    for (const EtcdMember& member : options[0].members) {
      ASSERT_TRUE(wait_until([&] {
        const auto head = client.read_head(member);
        return head && std::cmp_equal(head->revision(), counter);
      }));
    }
  }
  void TearDown() override {
    supervisors = {};
    if (unsupervised_process) unsupervised_process->stop();
    EtcdTest::TearDown();
  }

  std::optional<MemberProcess> unsupervised_process;
};

TEST_F(SupervisorTest, KilledMemberRejoinsAndDeletesItsRedundantCopy) {
  for (uint32_t index = 0; index < kMemberCount; ++index) {
    send_signal(index, SIGKILL);
    increment_counter();
    wait_for_all_voters();
    EXPECT_TRUE(wait_until([&] {  // member/ and identity.
      return std::distance(fs::directory_iterator(options.at(index).data_directory), {}) == 2;
    }));
  }
}

TEST_F(SupervisorTest, RecoversIfADiskIsLostWhileAnotherMemberRejoins) {
  stop_supervisor(0);
  ASSERT_TRUE(
      wait_until([&] { return EtcdClusterClient(options[0]).prepare_rejoin().has_value(); }));
  ASSERT_TRUE(EtcdDirectory(options[0]).move_data_aside());
  increment_counter();
  stop_supervisor(1);
  fs::remove_all(options[1].data_directory);
  start_supervisor(0);
  start_supervisor(1);
  wait_for_all_voters();
  expect_counter();
}

TEST_F(SupervisorTest, RestoredDirectoryWaitsForLateMember) {
  leave_changes_only_on_member_1(options[0].data_directory);
  EXPECT_EQ(read_summary(1).log.last_revision, counter);
  EXPECT_EQ(read_summary(1).log.committed_revision, counter - 1);
  restart_supervisors({0, 2});
  std::this_thread::sleep_for(std::chrono::seconds(4));
  EXPECT_EQ(read_pid(0) + read_pid(2), 0);
  start_supervisor(1);
  wait_for_all_voters();
  expect_counter();
}

// The data directory keeps its identity, as after the rollback of a block device.
TEST_F(SupervisorTest, ClusterWithOldDataYieldsToLateMember) {
  leave_changes_only_on_member_1(options[0].data_directory / "member");
  restart_supervisors({0, 2});
  ASSERT_TRUE(wait_until([&] { return is_serving(0); }));
  start_supervisor(1);
  ASSERT_TRUE(wait_until([&] { return is_serving(1); }));
  wait_for_all_voters();
  expect_counter();
}

TEST_F(SupervisorTest, ClusterWithOldDataYieldsToPausedMember) {
  ASSERT_NO_FATAL_FAILURE(start_old_quorum_beside_paused_member_1(/*is_refused=*/false));
  expect_counter_after_resuming_member_1();
}

TEST_F(SupervisorTest, RefusedClusterSendsNoSnapshotToPausedMember) {
  ASSERT_NO_FATAL_FAILURE(start_old_quorum_beside_paused_member_1(/*is_refused=*/true));
  // At its second snapshot, the leader discards the first 5,000 entries.
  std::vector<std::jthread> writers;
  writers.reserve(32);
  for (int index = 0; index < 32; ++index) {
    writers.emplace_back([this] {
      TransactionClient client(options[0].members[0], options[0].tls);
      for (int count = 0; count < 330; ++count) {
        ASSERT_TRUE(wait_until([&] {
          return client
              .send_transaction({.guard = {"absent", ""}, .puts = {{"key", "value"}}},
                                std::chrono::seconds(10))
              .has_value();
        }));
      }
    });
  }
  writers.clear();
  EXPECT_TRUE(wait_until([&] { return has_two_members(); }));
  expect_counter_after_resuming_member_1();
}

TEST_F(SupervisorTest, MissingMemberIsRemovedAfterManyUnverifiedCommitsAndRejoins) {
  stop_with_old_disk(1);
  restart_supervisors({0, 2});
  ASSERT_TRUE(wait_until([&] {
    advance_sequence(100, /*is_refused=*/false);
    return has_two_members();
  }));
  start_supervisor(1);
  wait_for_all_voters();
  stop_supervisor(0);
  EXPECT_EQ(advance_sequence(1, /*is_refused=*/false), counter);
}

// A known issue, which is expected to fail. See journal/bugs/metadata/paused-etcd-member.md.
TEST_F(SupervisorTest, RemovedMemberReplacesAnotherOne) {
  stop_with_old_disk(1);
  restart_supervisors({0, 2});
  ASSERT_TRUE(wait_until([&] {
    advance_sequence(100, /*is_refused=*/false);
    return has_two_members();
  }));
  stop_supervisor(0);
  start_supervisor(1);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(20);
  bool has_quorum = false;
  wait_until([&] {
    has_quorum = is_serving(1);
    return has_quorum || std::chrono::steady_clock::now() > deadline;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_quorum), "has_quorum");
}

TEST_F(SupervisorTest, EntriesOfAnotherHistoryDoNotChangeTheRevisionOfALog) {
  increment_counter();
  increment_counter();
  metadata::Head head;
  head.set_sequence(100);
  for (const Revision revision : {1, 50}) {
    head.set_revision(revision);
    const KeyValue guard{keys::kHead, head.SerializeAsString()};
    head.set_sequence(head.sequence() + 1);
    execute_transaction({.guard = guard, .puts = {{keys::kHead, head.SerializeAsString()}}});
  }
  wait_for_all_voters();
  stop_supervisor(0);
  EXPECT_EQ(read_summary(0).log.last_revision, counter);
}

TEST_F(SupervisorTest, ForcedQuorumKeepsTheOnlyRemainingCopy) {
  wait_for_all_voters();
  supervisors = {};
  for (const uint32_t index : {1, 2}) fs::remove_all(options.at(index).data_directory);
  restart_supervisors({0, 1, 2});
  ASSERT_TRUE(wait_until([&] {
    for (const auto& supervisor : supervisors) supervisor->force_quorum();
    return is_serving(0);
  }));
  wait_for_all_voters();
  expect_counter();
}

// Version 0.1.0 can leave this state.
TEST_F(SupervisorTest, LearnerBecomesVoterAfterColdStart) {
  const auto status = EtcdClusterClient(options[2]).read_status(options[2].get_local_member());
  ASSERT_TRUE(status);
  stop_with_old_disk(2);
  // etcd refuses membership changes until the members have been connected for 5 s.
  send_until_accepted("/v3/cluster/member/remove", {{"ID", std::to_string(status->id)}});
  send_until_accepted(
      "/v3/cluster/member/add",
      {{"peerURLs", Json::array({"https://" + options[2].get_local_member().peer_address})},
       {"isLearner", true}});
  restart_supervisors({0, 1, 2});
  wait_for_all_voters();
  stop_supervisor(0);
  increment_counter();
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
  auto previous_listener = SummaryServer::start(options[1], {});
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

  start_supervisor(2);
  increment_counter();
  EXPECT_EQ(read_pid(2), pid);
  send_signal(2, SIGKILL);
  EXPECT_TRUE(wait_until([&] { return read_pid(2) != pid && is_serving(2); }));
  EXPECT_FALSE(process.is_running());
}

// The two stopped members lack a write that only the running one has.
TEST_F(SupervisorTest, ColdStartBesideUnsupervisedMemberKeepsItsWrite) {
  end_supervision_of_member_1();
  leave_changes_only_on_member_1(options[0].data_directory / "member");
  restart_supervisors({0, 2});
  wait_for_all_voters();
  expect_counter();
}

// Members 0 and 2 acknowledge a write that member 1 misses. Then member 0 gets an older disk.
// Together, 0 and 1 would elect a leader without the write.
TEST_F(SupervisorTest, ColdStartKeepsWriteThatOnlyOneDiskHas) {
  copy_from_member_0(options[0].data_directory);
  stop_with_old_disk(1);
  supervisors = {};
  fs::remove_all(options[0].data_directory);
  fs::rename(directory / "old", options[0].data_directory);
  const auto read_position = [this](uint32_t index) { return read_summary(index).log.position; };
  ASSERT_GT(read_position(2), std::max(read_position(0), read_position(1)));
  ASSERT_FALSE(read_position(0).empty());

  restart_supervisors({0, 1, 2});
  wait_for_all_voters();
  expect_counter();
}

// The delay exceeds every fixed timeout of a start.
TEST_F(SupervisorTest, ColdStartWaitsWhileMembersLoad) {
  supervisors = {};
  for (const uint32_t index : {0, 1}) set_load_time(index, 16);
  restart_supervisors({0, 1});
  ASSERT_TRUE(wait_until([&] { return is_serving(0); }));
  expect_counter();
}

TEST_F(SupervisorTest, EmptyMemberStartsBesideOneThatLoadsSlowly) {
  wait_for_all_voters();
  supervisors = {};
  set_load_time(0, 6);
  ASSERT_TRUE(EtcdDirectory(options[1]).move_data_aside());
  restart_supervisors({0, 1});
  ASSERT_TRUE(wait_until([&] { return is_serving(1); }));
  expect_counter();
}

// Member 1 answers its peers, and its process reads as much as one that transfers a database.
TEST_F(SupervisorTest, MemberWithoutQuorumRunsWhileItTransfersData) {
  supervisors = {};
  const fs::path program = directory / "busy-etcd";
  std::ofstream(program) << "#!/bin/bash\nsetpriv --pdeathsig KILL etcd \"$@\" &\n"
                            "while head -c 8M /dev/zero >/dev/null; do sleep 0.1; done\n";
  fs::permissions(program, fs::perms::owner_all);
  options[1].executable = program;
  options[0].executable = "false";
  restart_supervisors({0, 1});
  ASSERT_TRUE(wait_until([&] { return read_pid(1) != 0; }));
  const pid_t pid = read_pid(1);
  std::this_thread::sleep_for(std::chrono::seconds(15));
  EXPECT_EQ(read_pid(1), pid);
}

TEST_F(SupervisorTest, MemberStartsBesideAPeerWithSlowSummaries) {
  wait_for_all_voters();
  supervisors = {};
  const DelayProxy proxy(options[0].members[1].client_address);
  options[0].members[1].client_address = proxy.get_address();
  restart_supervisors({0, 1});
  EXPECT_TRUE(wait_until([&] { return is_serving(0); }));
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

TEST_F(SupervisorTest, EmptyMemberStartsBesideAPausedOne) {
  end_supervision_of_member_1();
  stop_with_old_disk(0);
  supervisors = {};
  send_signal(1, SIGSTOP);
  ASSERT_TRUE(EtcdDirectory(options[0]).move_data_aside());
  restart_supervisors({0, 2});
  ASSERT_TRUE(wait_until([this] { return is_serving(0); }));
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
