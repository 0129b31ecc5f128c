#include "server/service/primary.h"
#include "server/service/server_fixture.h"

namespace seamfs::server {
namespace {

using Truncation = wire::Truncation;

// `head` talks to the group of the file's chunk 0, and `tail` to that of chunk 1.
class TruncationTest : public ServerFixture {
 protected:
  static constexpr uint32_t kGroupCount = 2;
  static inline const FileLayout kLayout{kInode, kGroupCount};

  TruncationTest() : ServerFixture(kGroupCount) {}

  void publish_phase(Truncation::Phase phase, uint64_t size, bool is_grow_only = false) {
    wire::MapUpdate update;
    Truncation& truncation = *update.add_truncations();
    truncation.set_id(truncation_id);
    truncation.set_inode(kInode);
    encode_layout(kLayout, truncation.mutable_layout());
    truncation.set_size(size);
    truncation.set_phase(phase);
    truncation.set_is_grow_only(is_grow_only);
    manager.publish(std::move(update));
    simulation.run_for(100ms);
  }
  void truncate(uint64_t size, bool is_grow_only = false) {
    manager.truncation_progress.clear();
    ++truncation_id;
    for (const auto phase : {Truncation::FREEZING, Truncation::APPLYING}) {
      publish_phase(phase, size, is_grow_only);
      EXPECT_EQ(manager.truncation_progress[phase].size(), kGroupCount);
    }
    publish_phase(Truncation::DONE, size);
  }
  static wire::SizeReply query_size(ProtocolClient& client) {
    return client.get_response(client.query_size()).size();
  }
  uint64_t get_file_size() { return std::max(query_size(head).size(), query_size(tail).size()); }

  uint64_t truncation_id = 1;
  const GroupId head_group = kLayout.get_group(0);
  const GroupId tail_group = kLayout.get_group(kChunkBytes);
  ProtocolClient& head = connect_client(head_group);
  ProtocolClient& tail = connect_client(tail_group);
};

TEST_F(TruncationTest, FreezeRevokesLeasesAcceptsFlushesAndHoldsTheRest) {
  head.acquire({0, 10});
  publish_phase(Truncation::FREEZING, 2);
  EXPECT_EQ(manager.truncation_progress[Truncation::FREEZING], std::set{tail_group});
  const uint64_t lease = head.acquire({20, 30});
  const uint64_t read = head.read({0, 10});
  const uint64_t size = head.query_size();
  EXPECT_EQ(head.get_error(head.flush(0, "abcd")), 0);
  head.reply_to_callback(0);
  EXPECT_EQ(manager.truncation_progress[Truncation::FREEZING].size(), kGroupCount);

  publish_phase(Truncation::APPLYING, 2);
  for (const uint64_t id : {lease, read, size}) EXPECT_EQ(head.get_error(id), kPending);
  publish_phase(Truncation::DONE, 2);
  EXPECT_EQ(head.get_error(lease), 0);
  EXPECT_EQ(head.get_bytes(read), "ab");
  EXPECT_EQ(head.get_response(size).size().size(), 2);
}

class WideTruncationTest : public ServerFixture {
 protected:
  static constexpr uint32_t kGroupCount = kReplicaCount * (Primary::kMaxGroupsPerProgress + 1);

  WideTruncationTest() : ServerFixture(kGroupCount) {}
};

TEST_F(WideTruncationTest, ProgressOfManyGroupsIsSplit) {
  wire::MapUpdate update;
  Truncation& truncation = *update.add_truncations();
  truncation.set_inode(kInode);
  encode_layout({kInode, kGroupCount}, truncation.mutable_layout());
  truncation.set_phase(Truncation::FREEZING);
  manager.publish(std::move(update));
  simulation.run_for(1s);
  EXPECT_EQ(manager.truncation_progress[Truncation::FREEZING].size(), kGroupCount);
  EXPECT_LE(manager.max_groups_per_progress, Primary::kMaxGroupsPerProgress);
}

TEST_F(TruncationTest, ShrinksAndExtends) {
  tail.save(kChunkBytes, "abcd");
  truncate(kChunkBytes + 2);
  EXPECT_EQ(get_file_size(), kChunkBytes + 2);
  truncate(5);
  EXPECT_EQ(get_file_size(), 5);
  truncate(3 * kChunkBytes);
  EXPECT_EQ(get_file_size(), 3 * kChunkBytes);
  EXPECT_EQ(tail.get_bytes(tail.read(get_chunk_range(1))), "");
}

TEST_F(TruncationTest, GrowOnlyDropsNothing) {
  head.save(0, "abcd");
  tail.save(kChunkBytes, "efgh");
  truncate(2, true);
  EXPECT_EQ(head.get_bytes(head.read({0, 10})), "abcd");
  EXPECT_EQ(get_file_size(), kChunkBytes + 4);
  truncate(2 * kChunkBytes, true);
  EXPECT_EQ(get_file_size(), 2 * kChunkBytes);
}

TEST_F(TruncationTest, AdvancesModificationTimeAndSkipsUnchangedGroup) {
  head.save(0, "abcd");
  const wire::SizeReply before = query_size(head);
  truncate(4);
  EXPECT_GT(query_size(head).modification_time_ns(), before.modification_time_ns());
  EXPECT_EQ(query_size(tail).modification_time_ns(), 0);
  EXPECT_GT(query_size(tail).thaw_revision(), before.revision());
}

TEST_F(TruncationTest, DeletionFailsWaitingAndLaterRequestsAndFreesData) {
  ProtocolClient& other = connect_client(head_group);
  head.acquire({0, 10});
  head.flush(0, "abcd");
  head.send(make_lock_request(wire::FileLock::EXCLUSIVE, {0, 1}, false));
  const std::vector<uint64_t> waiting{
      other.acquire({0, 10}), other.read({0, 10}),
      other.send(make_read_request({0, 10}, wire::ReadRequest::WAIT)),
      other.send(make_lock_request(wire::FileLock::SHARED, {0, 1}, true))};

  wire::MapUpdate update;
  encode_range({kInode, kInode + 1}, update.add_deleted_inodes());
  manager.publish(update);
  simulation.run_for(20s);
  for (const uint64_t id : waiting) EXPECT_EQ(other.get_error(id), ESTALE);
  EXPECT_EQ(head.get_error(head.flush(0, "abcd")), ESTALE);
  EXPECT_EQ(head.get_error(head.query_size()), ESTALE);
  EXPECT_TRUE(manager.unresponsive_sessions.empty());
  for (const auto& [id, heartbeat] : manager.last_heartbeats) {
    EXPECT_EQ(heartbeat.targets(0).statistics().stored_bytes(), 0);
  }
}

}  // namespace
}  // namespace seamfs::server
