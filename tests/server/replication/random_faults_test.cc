// Checks that slots behave as registers, and that replicas converge, under random faults.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "server/replication/replicated_cluster.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/membership.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr InodeId kRegisterInode = 10;
constexpr uint64_t kSlotBytes = 64;

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed) : options_(draw_options(seed)), cluster_(options_) {
    old_images_.resize(options_.server_count);
  }

  void run() {
    ASSERT_TRUE(run_until_converged());
    issue_operations();
    for (int index = 0; index < 30 && !::testing::Test::HasFailure(); ++index) {
      inject_fault();
      cluster_.simulation.run_for(
          random_.draw_duration(0ms, random_.choose_value({5ms, 300ms, 2000ms})));
    }
    heal_faults();
    if (!run_until_converged() && has_bit_rot_) give_up_corrupt_copies();
    ASSERT_TRUE(run_until_converged()) << cluster_.get_map().make_snapshot().DebugString();
    cluster_.simulation.run_for(has_bit_rot_ ? 5s : 0s);
    is_stopped_ = true;
    cluster_.run_on_server(0, [](auto& process) { process.store->start_scrub(); });
    cluster_.simulation.run_for(10s);
    ASSERT_TRUE(run_until_converged());
    for (const auto& [slot, value] : lower_bounds_) read_slot(slot);
    cluster_.simulation.run_for(1s);
    expect_equal_replicas();
  }

 private:
  using Slot = std::pair<ChunkId, uint64_t>;

  static ReplicatedCluster::Options draw_options(uint64_t seed) {
    simulation::Random random(seed);
    return {.seed = seed,
            .server_count = static_cast<uint32_t>(random.draw_integer(3, 7)),
            .group_count = static_cast<uint32_t>(random.draw_integer(1, 4)),
            .replacement_timeout = random.choose_value({1s, 60s}),
            .max_map_delay = random.choose_value({2ms, 50ms, 700ms}),
            .network = {.max_latency = random.choose_value({300us, 20'000us}),
                        .stall_probability = random.choose_value({0.0, 0.01}),
                        .max_stall = 600ms,
                        .tail_loss_probability = 0.5},
            .tail_limits = {
                .max_bytes = random.choose_value({16 * kKiB, kMiB, kMiB}),
                .max_bytes_for_absent_members = random.choose_value({0UL, 0UL, 8 * kKiB, kMiB})}};
  }

  bool run_until_converged() {
    for (int attempt = 0; attempt < 600 && !cluster_.is_converged(); ++attempt) {
      cluster_.simulation.run_for(100ms);
    }
    return cluster_.is_converged();
  }

  void issue_operations() {
    if (is_stopped_) return;
    const GroupId group = random_.draw_index(options_.group_count);
    const Slot slot{{group, kRegisterInode, random_.draw_index(6)},
                    random_.draw_index(3) * kSlotBytes};
    EXPECT_LE(cluster_.list_serving(group).size(), 1) << "group=" << group;
    if (random_.draw_boolean(0.4)) {
      read_slot(slot);
    } else if (random_.draw_boolean(0.6)) {
      write_slot(slot);
    } else {
      change_other_file(group);
    }
    cluster_.simulation.schedule(random_.draw_duration(0us, random_.choose_value({1ms, 30ms})),
                                 [this] { issue_operations(); });
  }

  void submit_mutation(const Mutation& mutation, const std::function<void(Status)>& callback) {
    for (const ServerId server : cluster_.list_serving(mutation.group)) {
      cluster_.run_on_server(
          server, [&](auto& process) { process.replicator->submit(mutation, callback); });
    }
  }

  void write_slot(const Slot& slot) {
    const uint64_t value = ++last_value_;
    submit_mutation(make_write(slot.first, slot.second, kSlotBytes, value),
                    [this, slot, value](const Status& status) {
                      if (status) lower_bounds_[slot] = std::max(lower_bounds_[slot], value);
                    });
  }

  // A value that was committed or read is never replaced by an older one.
  void read_slot(const Slot& slot) {
    const uint64_t begin = get_chunk_range(slot.first.index).begin + slot.second;
    const auto check_value = [this, slot, bound = lower_bounds_[slot]](Result<ChunkData> data) {
      if (!data) {
        const bool may_be_corrupt = has_bit_rot_ && !is_stopped_;
        EXPECT_TRUE(data.error().code == ECANCELED || may_be_corrupt) << data.error().message;
        return;
      }
      EXPECT_GE(get_first_value(*data), bound) << "group=" << slot.first.group;
      lower_bounds_[slot] = std::max(lower_bounds_[slot], get_first_value(*data));
    };
    for (const ServerId server : cluster_.list_serving(slot.first.group)) {
      cluster_.run_on_server(server, [&](auto& process) {
        process.replicator->read(slot.first, {begin, begin + kSlotBytes}, check_value);
      });
    }
  }

  // Gives the write one reference in each of several chunks.
  void replace_by_references(Mutation& write) {
    const StripeReference reference{.stripe = last_value_, .stored_bytes = 40, .length = 40};
    uint64_t offset = std::exchange(write.extents, {}).front().offset;
    for (uint64_t count = random_.draw_integer(2, 4); count > 0; --count, offset += kChunkBytes) {
      write.extents.push_back({offset, {}, 0, reference});
    }
    write.writers.assign(write.extents.size(), 1);
  }

  void change_other_file(GroupId group) {
    const ChunkId chunk{group, other_inode_ + random_.draw_index(2), random_.draw_index(4)};
    Mutation mutation =
        make_write(chunk, random_.draw_index(500), 8 * random_.draw_integer(1, 30), ++last_value_);
    if (random_.draw_boolean(0.15)) {
      mutation = {.kind = Mutation::Kind::kTruncate,
                  .group = group,
                  .inode = chunk.inode,
                  .truncate_size = mutation.extents[0].offset,
                  .modification_time_ns = mutation.modification_time_ns};
    } else if (random_.draw_boolean(0.4)) {
      replace_by_references(mutation);
    }
    mutation.stored_layout = chunk.inode;
    submit_mutation(mutation, [](const Status&) {});
  }

  void inject_fault() {
    const ServerId id = random_.draw_index(options_.server_count);
    ReplicatedCluster::Server& server = cluster_.get_server(id);
    const std::string name = ReplicatedCluster::get_name(id);
    const std::string other =
        ReplicatedCluster::get_name(random_.draw_index(options_.server_count));
    const uint64_t kind = random_.draw_index(14);
    cluster_.simulation.print_trace("fault: kind={} server={} other={}", kind, name, other);
    if (!server.process) return cluster_.start_server(id);
    switch (kind) {
      case 0:
        return cluster_.stop_server(id, random_.draw_boolean(0.5));
      case 1:
        cluster_.stop_server(id);
        return cluster_.start_server(id);
      case 2:
        return cluster_.set_paused(id, !server.process->is_paused);
      case 3:
        return cluster_.simulation.get_fabric().block_direction(name, other);
      case 4:
        return cluster_.simulation.get_fabric().isolate_node(name);
      case 5:
        return cluster_.simulation.get_fabric().reset_connections(name, other);
      case 6:
        server.reaches_manager = !server.reaches_manager;
        return;
      case 7:
        return has_bit_rot_ ? corrupt_disk() : replace_disk(id);
      case 8:
        return stop_all_servers();
      case 9:
        if (!cluster_.get_map().targets.contains(id)) return;
        return cluster_.change_map([&](ClusterMap& map) {
          map.targets[id].set_is_draining(!map.targets[id].is_draining());
        });
      case 10:
        cluster_.change_map(
            [&](ClusterMap& map) { map.files.delete_inodes({other_inode_, other_inode_ + 1}); });
        ++other_inode_;
        return;
      case 11:
        old_images_[id] = server.disk.get_image();
        return;
      default:
        return heal_faults();
    }
  }

  // One disk at a time may lose data, so the groups must have recovered from the last one.
  void replace_disk(ServerId id) {
    heal_faults();
    ASSERT_TRUE(run_until_converged());
    random_.draw_boolean(0.5) ? stop_all_servers() : cluster_.stop_server(id);
    cluster_.get_server(id).disk.restore_image(old_images_[id]);
  }

  // Only server 0's disk is faulty.
  void corrupt_disk() {
    for (int index = 0; index < 20; ++index) cluster_.get_server(0).disk.corrupt_payload();
  }

  // An in-sync set of two restarted servers waits for the operator if the newer copy is corrupt.
  void give_up_corrupt_copies() {
    for (const auto& [id, group] : ClusterMap(cluster_.get_map()).groups) {
      if (cluster_.get_map().is_fully_replicated(group)) continue;
      EXPECT_EQ(group.in_sync_size(), 2) << "group=" << id;
      EXPECT_EQ(group.primary(), 0) << "group=" << id;
      EXPECT_TRUE(cluster_.accept_complete_copy(id)) << "group=" << id;
    }
  }

  void stop_all_servers() {
    for (ServerId id = 0; id < options_.server_count; ++id) {
      if (cluster_.get_server(id).process) cluster_.stop_server(id, true);
    }
  }

  void heal_faults() {
    cluster_.simulation.get_fabric().heal_partitions();
    for (ServerId id = 0; id < options_.server_count; ++id) {
      cluster_.get_server(id).reaches_manager = true;
      cluster_.get_server(id).process ? cluster_.set_paused(id, false) : cluster_.start_server(id);
    }
  }

  void expect_equal_replicas() {
    for (const auto& [id, group] : ClusterMap(cluster_.get_map()).groups) {
      const std::string expected = cluster_.dump_group(group.primary(), id);
      for (ServerId server = 0; server < options_.server_count; ++server) {
        EXPECT_EQ(cluster_.dump_group(server, id), is_holder(group, server) ? expected : "")
            << "group=" << id << " server=" << server;
      }
    }
  }

  const ReplicatedCluster::Options options_;
  ReplicatedCluster cluster_;
  simulation::Random& random_ = cluster_.simulation.get_random();
  const bool has_bit_rot_ = random_.draw_boolean(0.3);
  std::map<Slot, uint64_t> lower_bounds_;
  std::vector<DiskImage> old_images_;
  InodeId other_inode_ = kRegisterInode + 1;
  uint64_t last_value_ = 0;
  bool is_stopped_ = false;
};

uint64_t get_environment_integer(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

TEST(RandomFaultsTest, CommittedWritesSurviveAndReplicasConverge) {
  const uint64_t first_seed = get_environment_integer("SEAMFS_FIRST_SEED", 1);
  const uint64_t seed_count = get_environment_integer("SEAMFS_SEED_COUNT", 100);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomFaultRun(seed).run();
  }
}

bool does_any_seed_fail_without(const std::string& rule) {
  testing::TestPartResultArray failures;
  const testing::ScopedFakeTestPartResultReporter reporter(&failures);
  test_hooks::disabled_rule = rule;
  for (uint64_t seed = 1; seed <= 2000 && failures.size() == 0; ++seed) RandomFaultRun(seed).run();
  test_hooks::disabled_rule.clear();
  return failures.size() > 0;
}

TEST(RandomFaultsTest, ReplicasDivergeIfOnlyTheFirstChunkOfAnEntryIsResynced) {
  EXPECT_TRUE(does_any_seed_fail_without("R9.split"));
}

TEST(RandomFaultsTest, ReplicasDivergeIfAResyncOmitsTheLayout) {
  EXPECT_TRUE(does_any_seed_fail_without("U2.resync"));
}

}  // namespace
}  // namespace seamfs
