// More truncates and locks during a client's absence than its entry in the map holds (L13).

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <deque>

#include "manager/service/storage/keys.h"
#include "scenarios/scenario.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

constexpr int kFileCount = 4200;
constexpr ByteRange kRecord = get_record_range(0);

class SuspensionOverflowTest : public testing::Test {
 protected:
  // The next leader does not know the writer's files.
  void SetUp() override {
    std::vector<PendingCall<CreateResult>> creations;
    creations.reserve(kFileCount);
    for (int index = 0; index < kFileCount; ++index) {
      creations.push_back(
          start_client_call<CreateResult>(cluster, 1, [index](Client& client, auto callback) {
            wire::NamespaceRequest::Create request;
            request.set_mode(S_IFREG | 0644);
            client.create(kRootInode, std::to_string(index), request, std::move(callback));
          }));
    }
    for (const auto& creation : creations) files.push_back(creation.wait_for_result()->inode);
    ASSERT_OK(save_range(peer, kRecord, 1));
    ASSERT_OK(write_range(writer, kRecord, 2));
    cluster.get_fabric().isolate_node(get_client_name(0));
    restart_leader();
    cluster.run_for(25s);
  }
  void restart_leader() { cluster.start_manager(cluster.find_leader().value()); }
  void truncate_other_files() {
    std::vector<PendingCall<wire::NamespaceReply>> calls;
    for (const wire::Inode& file : files) {
      wire::NamespaceRequest call;
      call.set_inode(file.id());
      call.mutable_truncate();
      calls.push_back(start_client_call<wire::NamespaceReply>(
          cluster, 1, [call](Client& client, auto callback) {
            client.execute_call(call, std::move(callback));
          }));
    }
    for (const auto& call : calls) ASSERT_OK(call.wait_for_result());
  }
  size_t count_missed_truncations() {
    return std::ranges::count_if(cluster.get_metadata().get_contents(), [](const auto& record) {
      return record.first.starts_with(keys::kMissedTruncation);
    });
  }

  SimulatedCluster cluster{{.client_count = 2}};
  Status connection_status = cluster.connect_clients();
  ScriptedFile writer{cluster, 0, "survey"};
  ScriptedFile peer{cluster, 1, "survey"};
  std::vector<wire::Inode> files;
};

TEST_F(SuspensionOverflowTest, TruncatesOfOtherFilesCostNoRecord) {
  truncate_other_files();
  EXPECT_EQ(count_missed_truncations(), kFileCount);
  cluster.get_fabric().heal_partitions();
  ASSERT_OK(writer.sync());
  ASSERT_OK(verify_range(peer, kRecord, 2));
  cluster.run_for(3s);
  EXPECT_EQ(count_missed_truncations(), 0);
}

TEST_F(SuspensionOverflowTest, TruncateOfItsOwnFileAmongThemStillApplies) {
  truncate_other_files();
  ASSERT_OK(peer.truncate(100));
  restart_leader();
  cluster.run_for(5s);
  cluster.get_fabric().heal_partitions();
  EXPECT_EQ(get_error_code(writer.sync()), EIO);
  EXPECT_EQ(peer.read(kRecord), make_bytes({0, 100}, 2));
}

TEST_F(SuspensionOverflowTest, LocksBeyondTheLimitWaitAndCostNoRecord) {
  // New primaries do not know the writer's locks.
  for (size_t server = 0; server < 3; ++server) cluster.start_server(server);
  cluster.run_for(5s);
  std::deque<ScriptedFile> handles;
  for (const wire::Inode& file : files) handles.emplace_back(cluster, 1, file);
  std::vector<PendingCall<void>> locks;
  locks.reserve(handles.size());
  for (ScriptedFile& handle : handles) {
    locks.push_back(handle.start_lock(wire::FileLock::EXCLUSIVE, kRecord));
  }
  cluster.run_for(30s);
  EXPECT_EQ(std::ranges::count_if(locks, &PendingCall<void>::is_finished), 4095);
  EXPECT_THAT(ClusterOperator(cluster).get_status().problems(),
              testing::Contains(testing::HasSubstr("seamfs evict")));

  cluster.get_fabric().heal_partitions();
  ASSERT_OK(writer.sync());
  ASSERT_OK(verify_range(peer, kRecord, 2));
  for (const auto& lock : locks) ASSERT_OK(lock.wait_for_result());
}

}  // namespace
}  // namespace seamfs::simulation
