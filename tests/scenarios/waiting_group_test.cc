// Expected failures: a group that waits for lost disks blocks files that do not use it.

#include <sys/stat.h>

#include <set>

#include "scenarios/expected_failure.h"
#include "scenarios/small_disks.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation::small_disks {
namespace {

using Call = wire::NamespaceRequest;

// Three members of group 0 have restarted on empty disks. Each file has one group.
class WaitingGroupTest : public testing::Test {
 protected:
  static constexpr size_t kAdmin = 2;

  static ClusterOptions make_options() {
    ClusterOptions options = make_small_disk_options(9, /*has_stripes=*/true);
    options.client_count = 3;
    options.admin_client_index = kAdmin;
    options.manager.stripes.index_group_count = 1;
    options.manager.replacement_timeout = 1h;
    options.manager.trash_retention = 24h;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(cluster.connect_clients());
    const wire::Group group = cluster.get_map().groups.at(0);
    for (int index = 0; index < 3; ++index) {
      const TargetId id = group.targets(index);
      cluster.stop_server(id);
      cluster.get_disk(id).restore_image({});
      cluster.start_server(id);
    }
    cluster.run_for(20s);
    for (const auto& waiting_group : administrator.list_waiting_groups()) {
      waiting_groups.insert(waiting_group.group());
    }
    ASSERT_TRUE(waiting_groups.contains(0));
  }

  wire::Inode create_entry(InodeId directory, const std::string& name, uint32_t type) {
    Call call;
    call.set_inode(directory);
    call.set_name(name);
    call.mutable_create()->set_mode(type | 0777);
    return execute_call(cluster, 0, call).value().inode();
  }

  // Returns the name of a new file in `directory` whose group does not wait.
  std::string create_available_file(InodeId directory = kRootInode) {
    while (true) {
      SEAMFS_CHECK(file_count < 100, "all new files are in waiting groups");
      const std::string name = std::to_string(file_count++);
      const FileLayout layout = get_file_layout(create_entry(directory, name, S_IFREG));
      SEAMFS_CHECK(layout.group_count == 1);
      if (!waiting_groups.contains(layout.first_group)) return name;
    }
  }

  Status remove_file(const std::string& name) {
    return start_client_call<void>(cluster, 0,
                                   [name](Client& client, auto callback) {
                                     client.remove(kRootInode, name, /*is_directory=*/false,
                                                   std::move(callback));
                                   })
        .wait_for_result();
  }

  SimulatedCluster cluster{make_options()};
  ClusterOperator administrator{cluster};
  std::set<GroupId> waiting_groups;
  int file_count = 0;
};

TEST_F(WaitingGroupTest, DeadClientBlocksNoWriteOfAnotherGroup) {
  const std::string name = create_available_file();
  ScriptedFile writer(cluster, 0, name);
  ScriptedFile successor(cluster, 1, name);
  for (int round = 0; round < 3; ++round) ASSERT_OK(save_range(writer, get_record_range(0)));
  ASSERT_OK(write_range(writer, get_record_range(0), 2));
  cluster.stop_client(0);
  EXPECT_KNOWN_FAILURE(successor.start_write(0, "x").wait_for_result(135s));
}

TEST_F(WaitingGroupTest, CheckedSealOfAnotherGroupsFileEnds) {
  ScriptedFile file(cluster, 0, create_available_file());
  ASSERT_OK(save_range(file, get_record_range(0)));
  Call call;
  call.set_inode(file.get_inode().id());
  call.mutable_set_protection()->set_is_sealed(true);
  call.mutable_set_protection()->set_max_sealed_size(kRecordBytes);
  const int error_code = get_error_code(execute_call(cluster, 0, call));
  ASSERT_TRUE(error_code == 0 || error_code == ETIME) << "error_code=" << error_code;
  EXPECT_KNOWN_FAILURE(error_code == 0);
}

TEST_F(WaitingGroupTest, TrashIsPurgedForWritesOfOtherGroups) {
  for (int index = 0; index < 2; ++index) {
    const std::string name = create_available_file();
    ScriptedFile file(cluster, 0, name);
    ASSERT_OK(save_range(file, {0, 100}));
    ASSERT_OK(file.close());
    ASSERT_OK(remove_file(name));
  }
  const std::string name = create_available_file();
  ScriptedFile file(cluster, 0, name);
  ASSERT_OK(save_batches(file, 0, 64));
  ASSERT_OK(file.close());
  cluster.run_for(5s);
  // No disk keeps any space for writes.
  for (TargetId id = 0; id < cluster.get_server_count(); ++id) {
    const uint64_t used_bytes = kDiskBytes - cluster.get_store(id).get_space().available_bytes;
    cluster.get_disk(id).set_capacity(used_bytes);
  }
  ASSERT_OK(remove_file(name));
  cluster.run_for(60s);
  Call call;
  call.mutable_list_events()->set_is_trash(true);
  EXPECT_KNOWN_FAILURE(execute_call(cluster, 0, call).value().events().empty());
}

}  // namespace
}  // namespace seamfs::simulation::small_disks
