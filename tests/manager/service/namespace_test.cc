#include <gmock/gmock.h>

#include "manager/service/manager_fixture.h"
#include "manager/service/storage/keys.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using NamespaceTest = ManagerTest;

constexpr uint32_t kDirectory = S_IFDIR | 0755;

TEST_F(NamespaceTest, ReturnsPosixErrors) {
  const InodeId directory = create_inode(kRootInode, "directory", kDirectory);
  const InodeId file = create_inode(directory, "file");

  EXPECT_EQ(get_error_code(make_create(directory, "file")), EEXIST);
  EXPECT_EQ(get_error_code(make_create(file, "child")), ENOTDIR);
  EXPECT_EQ(get_error_code(make_create(999, "child")), ENOENT);
  EXPECT_EQ(get_error_code(make_create(directory, std::string(256, 'x'))), ENAMETOOLONG);
  EXPECT_EQ(get_error_code(make_create(directory, "a/b")), EINVAL);
  EXPECT_EQ(get_error_code(make_create(directory, "..")), EINVAL);
  EXPECT_EQ(get_error_code(make_create(directory, "unknown", S_IFMT)), EINVAL);
  EXPECT_EQ(get_error_code(make_create(directory, "link", S_IFLNK)), ENOENT);
  EXPECT_EQ(get_error_code(make_lookup(directory, "absent")), ENOENT);
  EXPECT_EQ(get_error_code(make_remove(kRootInode, "directory")), EISDIR);
  EXPECT_EQ(get_error_code(make_remove(kRootInode, "directory", true)), ENOTEMPTY);
  EXPECT_EQ(get_error_code(make_remove(directory, "file", true)), ENOTDIR);
  EXPECT_EQ(get_error_code(make_truncate(directory, 0)), EISDIR);
  EXPECT_EQ(get_error_code(make_truncate(file, kMaxFileBytes + 1)), EFBIG);
  EXPECT_EQ(get_error_code(make_get_inode(999)), ESTALE);
}

TEST_F(NamespaceTest, ListsArbitraryBytesInByteOrder) {
  for (const char* name : {"\xff\xfe", "b", "\x01", "a b\n"}) create_inode(kRootInode, name);
  EXPECT_THAT(list_directory(kRootInode), ElementsAre("\x01", "a b\n", "b", "\xff\xfe"));
}

TEST_F(NamespaceTest, RenameRejectsLoopsAndMismatchedTargets) {
  const InodeId outer = create_inode(kRootInode, "outer", kDirectory);
  const InodeId inner = create_inode(outer, "inner", kDirectory);
  create_inode(kRootInode, "file");
  restart_leader();  // The ancestors are no longer cached.

  EXPECT_EQ(get_error_code(make_rename(kRootInode, "outer", inner, "loop")), EINVAL);
  EXPECT_EQ(get_error_code(make_rename(kRootInode, "outer", outer, "loop")), EINVAL);
  EXPECT_EQ(get_error_code(make_rename(outer, "inner", kRootInode, "outer")), ENOTEMPTY);
  EXPECT_EQ(get_error_code(make_rename(outer, "inner", kRootInode, "file")), ENOTDIR);
  EXPECT_EQ(get_error_code(make_rename(kRootInode, "file", outer, "inner")), EISDIR);
  EXPECT_EQ(get_error_code(make_rename(kRootInode, "file", kRootInode, "file")), 0);
  wire::NamespaceRequest no_replace = make_rename(kRootInode, "file", kRootInode, "outer");
  no_replace.mutable_rename()->set_is_no_replace(true);
  EXPECT_EQ(get_error_code(no_replace), EEXIST);
  EXPECT_THAT(list_directory(kRootInode), ElementsAre("file", "outer"));
}

TEST_F(NamespaceTest, RenameOfDirectoryUpdatesParentLinkCountsAndTimes) {
  const InodeId source = create_inode(kRootInode, "source", kDirectory);
  const InodeId moved = create_inode(source, "moved", kDirectory);
  const InodeId replaced = create_inode(kRootInode, "replaced", kDirectory);
  const wire::Inode old_source = call_namespace(make_get_inode(source)).inode();

  call_namespace(make_rename(source, "moved", kRootInode, "replaced"));

  const wire::Inode new_source = call_namespace(make_get_inode(source)).inode();
  EXPECT_EQ(old_source.link_count(), 3);
  EXPECT_EQ(new_source.link_count(), 2);
  EXPECT_GT(new_source.modification_time_ns(), old_source.modification_time_ns());
  EXPECT_EQ(call_namespace(make_lookup(moved, "..")).inode().id(), kRootInode);
  EXPECT_EQ(call_namespace(make_get_inode(kRootInode)).inode().link_count(), 4);
  EXPECT_EQ(get_error_code(make_get_inode(replaced)), ESTALE);
  EXPECT_EQ(get_error_code(make_remove(kRootInode, "source", true)), 0);
}

TEST_F(NamespaceTest, SetgidDirectoryPassesOnItsGroup) {
  wire::NamespaceRequest call = make_create(kRootInode, "shared", kDirectory | S_ISGID);
  call.mutable_create()->set_gid(50);
  const InodeId shared = call_namespace(call).inode().id();

  const wire::Inode child = call_namespace(make_create(shared, "child", kDirectory)).inode();
  const wire::Inode file = call_namespace(make_create(shared, "file")).inode();
  EXPECT_EQ(child.gid(), 50);
  EXPECT_EQ(child.mode(), kDirectory | S_ISGID);
  EXPECT_EQ(file.gid(), 50);
  EXPECT_EQ(file.mode(), S_IFREG | 0644);
}

TEST_F(NamespaceTest, OrphanIsDeletedOnCloseOrSessionEnd) {
  const InodeId released = create_inode(kRootInode, "released");
  const InodeId abandoned = create_inode(kRootInode, "abandoned");
  create_inode(kRootInode, "new");
  wire::ManagerRequest declaration;
  wire::DeclareFiles& files = *declaration.mutable_declare_files();
  files.set_is_first_page(true);
  files.set_is_last_page(true);
  files.add_opened_inodes(abandoned);
  files.add_opened_inodes(released);
  client->send_request(declaration);
  call_namespace(make_remove(kRootInode, "released"));
  call_namespace(make_rename(kRootInode, "new", kRootInode, "abandoned"));
  simulation.run_for(3s);
  restart_leader();
  simulation.run_for(3s);
  EXPECT_EQ(call_namespace(make_get_inode(released)).inode().link_count(), 0);
  EXPECT_FALSE(servers[0]->map.is_deleted(released));

  files.mutable_opened_inodes()->RemoveLast();
  client->send_request(declaration);
  simulation.run_for(2s);
  EXPECT_TRUE(servers[0]->map.is_deleted(released));
  EXPECT_FALSE(servers[0]->map.is_deleted(abandoned));

  client->node.crash();
  ASSERT_TRUE(simulation.run_until([&] { return servers[0]->map.is_deleted(abandoned); }, 125s));
  restart_leader();
  client = &add_client("next");
  EXPECT_EQ(count_keys(keys::kOrphan) + count_keys(keys::kResult), 0);
  EXPECT_EQ(create_inode(kRootInode, "later"), abandoned + 2);
  EXPECT_TRUE(servers[0]->map.is_deleted(released) && servers[0]->map.is_deleted(abandoned));
}

TEST_F(NamespaceTest, ResentCallTakesEffectOnceAcrossFailover) {
  const HoldId hold = simulation.get_fabric().hold_messages([](const MessageView& message) {
    return message.header.manager_response().has_namespace_reply();
  });
  const uint64_t request_id = send_call(*client, make_create(kRootInode, "file"));
  ASSERT_TRUE(simulation.run_until([&] { return simulation.get_fabric().get_held_count(hold); }));
  simulation.get_fabric().reset_connections("client");
  restart_leader();
  simulation.get_fabric().release_messages(hold);

  EXPECT_TRUE(wait_for_response(*client, request_id).namespace_reply().is_created());
}

TEST_F(NamespaceTest, DeposedLeaderAnswersNoLookup) {
  const InodeId old_inode = create_inode(kRootInode, "file");
  const uint32_t old_leader = wait_for_leader();
  for (uint32_t index = 0; index < managers.size(); ++index) {
    const std::string name = managers[index].node->get_name();
    simulation.get_fabric().partition_nodes(index == old_leader ? "writer" : "client", name);
  }
  metadata.set_cut_off(old_leader, true);
  TestPeer& writer = add_client("writer");
  wait_for_response(writer, send_call(writer, make_remove(kRootInode, "file")));

  const uint64_t request_id = send_call(*client, make_lookup(kRootInode, "file"));
  simulation.run_for(500ms);
  ASSERT_FALSE(client->has_response(request_id)) << "old_inode=" << old_inode;
  simulation.get_fabric().heal_partitions();
  EXPECT_EQ(wait_for_response(*client, request_id).error().code(), ENOENT);
}

TEST_F(NamespaceTest, CachedLookupNeedsNoTransaction) {
  create_inode(kRootInode, "file");
  const uint64_t write_count = metadata.get_write_count();
  for (int count = 0; count < 100; ++count) call_namespace(make_lookup(kRootInode, "file"));
  EXPECT_LE(metadata.get_write_count() - write_count, 1);
}

TEST(NamespaceScaleTest, ListsHundredThousandEntriesWithSmallCache) {
  constexpr size_t kFileCount = 100'000;
  constexpr size_t kWindow = 5000;
  ManagerCluster cluster;
  cluster.options.cache_bytes = 64 * kKiB;
  cluster.start_cluster();
  std::vector<std::string> expected_names;
  while (expected_names.size() < kFileCount) {
    std::vector<uint64_t> request_ids;
    for (size_t count = 0; count < kWindow; ++count) {
      expected_names.push_back(fmt::format("{:06}", expected_names.size()));
      request_ids.push_back(
          send_call(*cluster.client, make_create(kRootInode, expected_names.back())));
    }
    for (const uint64_t id : request_ids) {
      ASSERT_FALSE(cluster.wait_for_response(*cluster.client, id).has_error());
    }
  }
  EXPECT_LT(cluster.metadata.get_write_count(), kFileCount / 100);
  EXPECT_LE(cluster.count_keys(keys::kResult), kWindow);
  cluster.restart_leader();
  EXPECT_EQ(cluster.list_directory(kRootInode), expected_names);
}

}  // namespace
}  // namespace seamfs::simulation
