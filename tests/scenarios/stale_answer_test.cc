// Rules against stale answers whose absence few random seeds expose (L3, L6, R2, R3, M1).
#include <gmock/gmock.h>

#include "scenarios/scenario.h"
#include "simulation/runner/leadership_checker.h"

namespace seamfs::simulation {
namespace {

using testing::HasSubstr;

constexpr ByteRange kRange{0, 4 * kKiB};

ClusterOptions make_options(uint64_t seed) {
  ClusterOptions options{.seed = seed, .server_count = 4, .client_count = 2};
  options.manager.group_count = 1;
  options.manager.stripes.is_enabled = false;
  options.disk.index_miss_percent = 0;
  options.disk.store.payload_cache_bytes = kKiB;
  options.disk.store.read_cache_bytes = kKiB;
  return options;
}

std::string get_error_message(const Status& status) { return status ? "" : status.error().message; }

// Each method runs one interleaving in which client 0 could get a stale answer.
class StaleAnswerScenario {
 public:
  explicit StaleAnswerScenario(uint64_t seed) : cluster_(make_options(seed)) {}

  Status overwrite_during_disk_read() {
    ScriptedFile writer(cluster_, 1, "survey");
    SEAMFS_RETURN_IF_ERROR(save_range(writer, kRange));
    SEAMFS_RETURN_IF_ERROR(writer.close());
    writer = ScriptedFile(cluster_, 1, "survey");
    SEAMFS_RETURN_IF_ERROR(verify_range(file_, kRange));
    cluster_.run_for(1s);
    // The repeated read asks for a lease.
    SimulatedDisk& disk = cluster_.get_disk(get_primary());
    disk.set_latency_factor(1000);
    const auto read = file_.start_read(kRange);
    cluster_.run_for(1ms);
    disk.set_latency_factor(1);
    SEAMFS_RETURN_IF_ERROR(save_range(writer, kRange, 2));
    SEAMFS_RETURN_IF_ERROR(writer.close());
    SEAMFS_RETURN_IF_ERROR(read.wait_for_result());
    return verify_range(file_, kRange, 2);
  }

  Status overwrite_cache_of_isolated_client() {
    ScriptedFile writer(cluster_, 1, "survey");
    SEAMFS_RETURN_IF_ERROR(save_range(writer, kRange));
    for (int count = 0; count < 4; ++count) {
      cluster_.run_for(200ms);
      SEAMFS_RETURN_IF_ERROR(verify_range(file_, kRange));
    }
    cluster_.get_fabric().isolate_node(get_client_name(0));
    SEAMFS_RETURN_IF_ERROR(save_range(writer, kRange, 2));
    cluster_.schedule(1s, [this] { cluster_.get_fabric().heal_partitions(); });
    return verify_range(file_, kRange, 2);
  }

  // Neither the primary nor client 0 learns of the handover.
  Status read_from_replaced_primary() {
    ScriptedFile other_file(cluster_, 1, "other");
    SEAMFS_RETURN_IF_ERROR(save_range(file_, kRange));
    SEAMFS_RETURN_IF_ERROR(save_range(other_file, kRange));
    cluster_.run_for(1s);
    const TargetId old_primary = get_primary();
    for (size_t index = 0; index < kManagerCount; ++index) {
      for (const std::string& name : {get_server_name(old_primary), get_client_name(0)}) {
        cluster_.get_fabric().partition_nodes(name, get_manager_name(index));
      }
    }
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      if (index == old_primary) continue;
      cluster_.get_fabric().partition_nodes(get_client_name(0), get_server_name(index));
    }
    if (!cluster_.run_until([&] { return get_primary() != old_primary; })) {
      return make_error(ETIME, "the primary is not replaced");
    }
    cluster_.run_for(20ms);
    SEAMFS_RETURN_IF_ERROR(other_file.read({kRange.end, 2 * kRange.end}));
    std::ignore = file_.start_read({kRange.end, 2 * kRange.end}).wait_for_result(1s);
    return leadership_.get_status();
  }

  Status look_up_at_replaced_manager() {
    const size_t old_leader = cluster_.find_leader().value();
    // The lookup must be the manager's first event, because any other one starts a transaction.
    cluster_.get_fabric().hold_messages([old_leader](const MessageView& message) {
      return message.destination == get_manager_name(old_leader) &&
             message.source != get_client_name(0);
    });
    cluster_.get_client_node(0).pause();
    cluster_.run_for(50ms);
    cluster_.get_manager_node(old_leader).pause();
    cluster_.run_for(2500ms);
    cluster_.get_client_node(0).resume();
    const auto look_up = [](Client& client, Callback<wire::Inode> callback) {
      client.refresh_inode(kRootInode, std::move(callback));
    };
    const auto lookup = start_client_call<wire::Inode>(cluster_, 0, look_up);
    cluster_.run_for(1ms);
    cluster_.get_manager_node(old_leader).resume();
    std::ignore = lookup.wait_for_result(1s);
    return leadership_.get_status();
  }

 private:
  [[nodiscard]] TargetId get_primary() const { return file_.get_group(0).primary(); }

  SimulatedCluster cluster_;
  LeadershipChecker leadership_{cluster_};
  const Status connection_status_ = cluster_.connect_clients();
  ScriptedFile file_{cluster_, 0, "survey"};
};

// Returns the first failure. The delays of half of the seeds or more produce the interleaving.
Status run_seeds(Status (StaleAnswerScenario::*run_scenario)()) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StaleAnswerScenario scenario(seed);
    SEAMFS_RETURN_IF_ERROR((scenario.*run_scenario)());
  }
  return {};
}

TEST(StaleAnswerTest, ReadThatAFlushHasPassedGetsNoLease) {
  ASSERT_OK(run_seeds(&StaleAnswerScenario::overwrite_during_disk_read));
  const DisabledRule rule("L3.version");
  EXPECT_EQ(get_error_code(run_seeds(&StaleAnswerScenario::overwrite_during_disk_read)), EILSEQ);
}

TEST(StaleAnswerTest, ClientWithoutARenewalDoesNotUseItsCache) {
  ASSERT_OK(run_seeds(&StaleAnswerScenario::overwrite_cache_of_isolated_client));
  const DisabledRule rule("L6");
  EXPECT_EQ(get_error_code(run_seeds(&StaleAnswerScenario::overwrite_cache_of_isolated_client)),
            EILSEQ);
}

TEST(StaleAnswerTest, ReplacedPrimaryStopsBeforeItsSuccessorAnswers) {
  ASSERT_OK(run_seeds(&StaleAnswerScenario::read_from_replaced_primary));
  for (const char* name : {"R2", "R3"}) {
    const DisabledRule rule(name);
    EXPECT_THAT(get_error_message(run_seeds(&StaleAnswerScenario::read_from_replaced_primary)),
                HasSubstr("a replaced primary answered"))
        << name;
  }
}

TEST(StaleAnswerTest, ResumedManagerDoesNotAnswerFromItsCache) {
  ASSERT_OK(run_seeds(&StaleAnswerScenario::look_up_at_replaced_manager));
  const DisabledRule rule("M1");
  EXPECT_THAT(get_error_message(run_seeds(&StaleAnswerScenario::look_up_at_replaced_manager)),
              HasSubstr("a replaced manager answered"));
}

}  // namespace
}  // namespace seamfs::simulation
