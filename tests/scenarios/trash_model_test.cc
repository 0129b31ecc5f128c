// Random changes of names and trash entries, with failovers and no metadata cache, against a model:
// a file exists exactly while it has a name or a trash entry (M9).

#include <gmock/gmock.h>

#include <random>

#include "scenarios/metadata_recovery_fixture.h"

namespace seamfs::simulation {
namespace {

using Call = wire::NamespaceRequest;

constexpr Duration kRetention = 120s;

class TrashModelTest : public MetadataRecoveryTest, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Entry {
    uint64_t id = 0;
    InodeId inode = 0;
    Duration deletion_time{};
  };

  TrashModelTest() : MetadataRecoveryTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options{
        .seed = GetParam(), .server_count = 4, .client_count = 2, .admin_client_index = 1};
    options.manager.group_count = 2;
    options.manager.trash_retention = kRetention;
    options.manager.cache_bytes = 0;
    return options;
  }

  template <typename Map>
  typename Map::value_type choose_element(const Map& map) {
    return *std::next(map.begin(), random() % map.size());
  }
  std::string make_name() { return std::to_string(++name_count); }

  // Client 1 is the administrator.
  Result<wire::NamespaceReply> send_call(Call call, const std::string& name = {}) {
    call.set_inode(kRootInode);
    call.set_name(name);
    return execute_call(cluster, 1, call);
  }

  void create_file() {
    const std::string name = make_name();
    ScriptedFile file(cluster, 0, name);
    ASSERT_OK(save_range(file, kFileRange));
    ASSERT_OK(file.close());
    inodes.insert(inode_by_name[name] = file.get_inode().id());
  }

  void link_file() {
    const InodeId inode = choose_element(inode_by_name).second;
    const std::string name = make_name();
    ASSERT_OK(start_call<wire::Inode>(&Client::link, inode, kRootInode, name).wait_for_result());
    inode_by_name[name] = inode;
  }

  void unlink_file(bool skips_trash) {
    const auto [name, inode] = choose_element(inode_by_name);
    Call call;
    call.mutable_remove()->set_skips_trash(skips_trash);
    ASSERT_OK(send_call(call, name));
    inode_by_name.erase(name);
    if (!skips_trash) entries["/" + name] = {.inode = inode, .deletion_time = cluster.get_time()};
  }

  void replace_file() {
    const auto [name, inode] = choose_element(inode_by_name);
    const auto [new_name, replaced_inode] = choose_element(inode_by_name);
    if (inode == replaced_inode) return;
    // A new name keeps the paths of the entries unique.
    const std::string final_name = make_name();
    ASSERT_OK(rename_entry(kRootInode, name, kRootInode, new_name));
    entries["/" + new_name] = {.inode = replaced_inode, .deletion_time = cluster.get_time()};
    ASSERT_OK(rename_entry(kRootInode, new_name, kRootInode, final_name));
    inode_by_name.erase(name);
    inode_by_name.erase(new_name);
    inode_by_name[final_name] = inode;
  }

  void remove_trash_entry(bool is_restored) {
    const auto [path, entry] = choose_element(entries);
    const std::string name = make_name();
    Call call;
    is_restored ? call.set_restored_id(entry.id) : call.set_purged_id(entry.id);
    const auto reply = send_call(call, name);
    if (get_error_code(reply) == ENOENT && may_have_expired(entry)) return;
    ASSERT_OK(reply);
    entries.erase(path);
    if (is_restored) inode_by_name[name] = entry.inode;
  }

  void replace_leader() {
    const size_t leader = cluster.find_leader().value();
    cluster.stop_manager(leader);
    cluster.run_for(3s);
    cluster.start_manager(leader);
  }

  bool may_have_expired(const Entry& entry) {
    return cluster.get_time() - entry.deletion_time >= kRetention - 2s;
  }

  // Learns the IDs of new entries, and drops the expired ones.
  void compare_trash() {
    Call call;
    call.mutable_list_events()->set_is_trash(true);
    const auto reply = send_call(call);
    ASSERT_OK(reply);
    std::map<std::string, Entry> listed_entries;
    for (const wire::AuditEvent& event : reply->events()) {
      auto entry = entries.extract(event.path());
      ASSERT_FALSE(entry.empty()) << "unexpected path=" << event.path();
      ASSERT_EQ(event.inode(), entry.mapped().inode);
      entry.mapped().id = event.id();
      listed_entries.insert(std::move(entry));
    }
    for (const auto& [path, entry] : entries) {
      ASSERT_TRUE(may_have_expired(entry)) << "missing path=" << path;
      ++expired_count;
    }
    entries = std::move(listed_entries);
  }

  // The manager measures and deletes files in the background.
  void compare_files() {
    size_t entry_count = 0;
    uint64_t trash_bytes = 0;
    do {
      entry_count = entries.size();
      cluster.run_for(5s);
      trash_bytes = decode_backup(get_backup()).value().head.trash_bytes();
      ASSERT_NO_FATAL_FAILURE(compare_trash());
    } while (entries.size() != entry_count);
    std::map<InodeId, uint32_t> link_counts;
    for (const auto& [name, inode] : inode_by_name) ++link_counts[inode];
    for (const auto& [name, inode] : inode_by_name) {
      const auto file = look_up(kRootInode, name);
      ASSERT_OK(file);
      ASSERT_EQ(file->id(), inode);
      ASSERT_EQ(file->link_count(), link_counts.at(inode));
    }
    std::set<InodeId> trashed_inodes;
    for (const auto& [path, entry] : entries) {
      if (!link_counts.contains(entry.inode)) trashed_inodes.insert(entry.inode);
    }
    ASSERT_EQ(trash_bytes, trashed_inodes.size() * kFileRange.size());
    for (const InodeId inode : inodes) {
      ASSERT_EQ(cluster.get_map().is_deleted(inode),
                !link_counts.contains(inode) && !trashed_inodes.contains(inode))
          << "inode=" << inode;
    }
  }

  void run_step() {
    const uint64_t choice = random() % 100;
    if (inode_by_name.empty() || choice < 4) return create_file();
    if (choice < 36) return link_file();
    if (choice < 62) return unlink_file(/*skips_trash=*/false);
    if (choice < 70) return unlink_file(/*skips_trash=*/true);
    if (choice < 73) return replace_file();
    if (choice < 89 && !entries.empty()) return remove_trash_entry(/*is_restored=*/choice < 81);
    if (choice < 93) return cluster.run_for(std::chrono::milliseconds(random() % 20'000));
    if (choice < 96) return replace_leader();
    compare_files();
  }

  static constexpr ByteRange kFileRange{0, 100};

  std::mt19937_64 random{GetParam()};
  uint64_t name_count = 0;
  uint64_t expired_count = 0;
  std::set<InodeId> inodes;
  std::map<std::string, InodeId> inode_by_name;
  std::map<std::string, Entry> entries;  // By path.
};

TEST_P(TrashModelTest, FileExistsExactlyWhileItHasANameOrAnEntry) {
  for (int step = 0; step < 300; ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    ASSERT_NO_FATAL_FAILURE(run_step());
    ASSERT_NO_FATAL_FAILURE(compare_trash());
  }
  for (const auto& [name, inode] : inode_by_name) {
    ScriptedFile file(cluster, 0, name);
    ASSERT_OK(verify_range(file, kFileRange));
    ASSERT_OK(file.close());
  }
  while (!inode_by_name.empty()) ASSERT_NO_FATAL_FAILURE(unlink_file(random() % 4 == 0));
  cluster.run_for(kRetention + 10s);
  ASSERT_NO_FATAL_FAILURE(compare_files());
  EXPECT_TRUE(entries.empty());
  EXPECT_GT(expired_count, 0);
  for (const auto& [key, value] : cluster.get_metadata().get_contents()) {
    EXPECT_FALSE(key.starts_with(keys::kTrashNeighbors) || key.starts_with(keys::kOpenTrash))
        << key;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrashModelTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace seamfs::simulation
