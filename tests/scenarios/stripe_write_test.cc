// How many fragments a writer stores, where, and in which order (C5, S7 to S10).

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kBatchBytes = 8 * kRecordBytes;

// One file on a cluster with stripes, which records the puts of clients.
class WriteScenario {
 public:
  WriteScenario(size_t server_count, size_t client_count, uint64_t disk_rate = 0)
      : WriteScenario(make_options(server_count, client_count, disk_rate)) {}

  explicit WriteScenario(const ClusterOptions& options) : cluster(options) {
    SEAMFS_CHECK(cluster.connect_clients().has_value());
    for (size_t index = 0; index < options.client_count; ++index)
      files.emplace_back(cluster, index, "survey");
    cluster.add_message_observer([this](const MessageView& message) {
      if (!message.source.starts_with("client")) return;
      for (const auto& request : message.header.fragment_requests().requests()) {
        if (!request.has_put()) continue;
        stripes.insert(request.stripe());
        holders.emplace(message.destination);
      }
    });
  }

  // Each client saves one batch at the same time. Returns how long that took.
  Duration save_concurrently(uint64_t batch_bytes) {
    const Duration start_time = cluster.get_time();
    for (const auto& sync : start_saves(batch_bytes)) EXPECT_TRUE(sync.wait_for_result());
    return cluster.get_time() - start_time;
  }

  std::vector<PendingCall<void>> start_saves(uint64_t batch_bytes) {
    std::vector<PendingCall<void>> calls;
    for (ScriptedFile& file : files) {
      calls.push_back(file.start_write(end, std::string(batch_bytes, 'x')));
      end += batch_bytes;
    }
    for (size_t index = 0; index < files.size(); ++index) {
      EXPECT_TRUE(calls[index].wait_for_result());
      calls[index] = files[index].start_sync();
    }
    return calls;
  }

  [[nodiscard]] bool is_index_member(TargetId target) const {
    return std::ranges::count(files[0].get_group(end).targets(), target) > 0;
  }

  SimulatedCluster cluster;
  std::vector<ScriptedFile> files;
  uint64_t end = 4 * kGiB;  // Where the spans are long.
  std::set<StripeId> stripes;
  std::multiset<std::string> holders;  // One entry for each put.

  static ClusterOptions make_options(size_t server_count, size_t client_count, uint64_t disk_rate) {
    ClusterOptions options{.server_count = server_count, .client_count = client_count};
    options.manager.group_count = 1;
    options.manager.stripes.is_enabled = true;
    options.disk.write_bytes_per_second = disk_rate;
    options.disk.max_latency = 500us;
    options.disk.store.segment_bytes = 2 * kMiB;
    options.disk.store.checkpoint_bytes = 64 * kMiB;
    options.disk.store.checkpoint_change_count = 10'000;
    options.disk.store.scrub_interval = 1h;
    return options;
  }
};

// Returns the number of stripes for 128 records at 15 MB/s, which another node reads at once.
size_t count_paced_stripes() {
  WriteScenario scenario(6, 2);
  std::optional<PendingCall<std::string>> read;
  ByteRange read_range;
  for (uint64_t index = 0; index < 160; ++index) {
    if (index == 32) scenario.stripes.clear();  // The writer has its leases by now.
    const ByteRange range = get_record_range(2 * index);
    EXPECT_TRUE(write_range(scenario.files[0], range));
    if (!read || read->is_finished()) {
      if (read) {
        EXPECT_EQ(read->wait_for_result(), make_bytes(read_range));
      }
      read = scenario.files[1].start_read(read_range = range);
    }
    if (index % 32 == 31) {
      EXPECT_TRUE(scenario.files[0].sync());
    }
    scenario.cluster.run_for(3100us);
  }
  return scenario.stripes.size();
}

TEST(StripeWriteTest, PacedWriterStoresOneStripePerFsyncBesideAFollowingReader) {
  EXPECT_EQ(count_paced_stripes(), 4);
  const DisabledRule rule("C5.reader");
  EXPECT_NE(count_paced_stripes(), 4);
}

TEST(StripeWriteTest, WriterWithoutASpareForASilentMemberWritesInlineAfterOneTimeout) {
  WriteScenario scenario(4, 1);
  scenario.save_concurrently(kBatchBytes);
  TargetId holder = 0;
  while (scenario.is_index_member(holder)) ++holder;
  scenario.cluster.get_fabric().partition_nodes(get_client_name(0), get_server_name(holder));
  // More stripes than the writer has in flight.
  EXPECT_LT(scenario.save_concurrently(16 * kMiB) / 1ms, 6000);
  EXPECT_LT(scenario.save_concurrently(kBatchBytes) / 1ms, 100);

  scenario.cluster.get_fabric().heal_partitions();
  scenario.cluster.run_for(11s);
  scenario.stripes.clear();
  scenario.save_concurrently(kBatchBytes);
  EXPECT_EQ(scenario.stripes.size(), 1);
}

TEST(StripeWriteTest, WriterThatWaitsForItsReaderKeepsItsRate) {
  const auto measure_duration = [] {
    WriteScenario scenario(6, 2);
    const Duration start_time = scenario.cluster.get_time();
    for (uint64_t index = 0; index < 400; ++index) {
      EXPECT_TRUE(write_range(scenario.files[0], get_record_range(index)));
      EXPECT_TRUE(verify_range(scenario.files[1], get_record_range(index)));
    }
    return scenario.cluster.get_time() - start_time;
  };
  const Duration duration = measure_duration();
  const DisabledRule rule("C5.reader");
  EXPECT_LT(duration / 1ms, measure_duration() / 1ms * 11 / 10);
}

TEST(StripeWriteTest, FragmentsAvoidTheIndexMembersOfALargeCluster) {
  WriteScenario scenario(20, 4);
  for (int round = 0; round < 32; ++round) scenario.save_concurrently(kBatchBytes);
  const size_t mean_count = scenario.holders.size() / 17;
  for (TargetId target = 0; target < 20; ++target) {
    const size_t count = scenario.holders.count(get_server_name(target));
    EXPECT_TRUE(scenario.is_index_member(target) ? count < mean_count / 6 : count > mean_count / 2)
        << "target=" << target << " count=" << count << " mean_count=" << mean_count;
  }
}

TEST(StripeWriteTest, CommitOvertakesQueuedFragments) {
  const auto measure_commit = [] {
    WriteScenario scenario(6, 16, 2'000'000);
    ScriptedFile header(scenario.cluster, 0, "header");
    std::ignore = scenario.start_saves(3 * kMiB);
    scenario.cluster.run_for(3s);
    const Duration start_time = scenario.cluster.get_time();
    EXPECT_TRUE(header.save(0, "header"));
    return scenario.cluster.get_time() - start_time;
  };
  const Duration duration = measure_commit();
  const DisabledRule rule("S8.overtake");
  EXPECT_LT(2 * duration / 1ms, measure_commit() / 1ms);
}

struct BacklogResult {
  double mean_write_count = 0;  // In progress while a disk is busy.
  Duration commit_duration{};
};

// Gives each disk a backlog of about 0.25 s, and saves a few bytes in the middle of it.
BacklogResult measure_backlog(uint64_t disk_rate) {
  ClusterOptions options = WriteScenario::make_options(6, 32, disk_rate);
  options.disk.store.segment_bytes = 8 * kMiB;
  options.disk.store.frame_bytes = store::LogStoreOptions().frame_bytes;
  options.disk.store.max_write_count = store::LogStoreOptions().max_write_count;
  WriteScenario scenario(options);
  ScriptedFile header(scenario.cluster, 0, "header");
  const auto saves = scenario.start_saves(disk_rate / 36);
  scenario.cluster.run_for(130ms);
  const Duration start_time = scenario.cluster.get_time();
  EXPECT_TRUE(header.save(0, "header"));
  const Duration commit_duration = scenario.cluster.get_time() - start_time;
  for (const auto& save : saves) EXPECT_TRUE(save.wait_for_result());
  const auto writes = scenario.cluster.get_store(5).get_statistics().disk_writes;
  const double mean_write_count = 1.0 * writes.latency_sum / writes.busy_time;
  fmt::print("disk_rate={} mean_write_count={:.1f} commit_ms={}\n", disk_rate, mean_write_count,
             commit_duration / 1ms);
  return {mean_write_count, commit_duration};
}

TEST(StripeWriteTest, BacklogDeepensTheQueueOfAFastDisk) {
  const BacklogResult result = measure_backlog(150'000'000);
  EXPECT_LT(result.commit_duration / 1ms, 100);
  const DisabledRule rule("S8.depth");
  EXPECT_GT(result.mean_write_count, 1.15 * measure_backlog(150'000'000).mean_write_count);
}

TEST(StripeWriteTest, BacklogDelaysNoCommitOnASlowDisk) {
  const Duration duration = measure_backlog(50'000'000).commit_duration;
  const DisabledRule rule("S8.depth");
  EXPECT_LE(duration / 1ms, measure_backlog(50'000'000).commit_duration / 1ms);
}

TEST(StripeWriteTest, QueuesOfTenSecondsCauseFewDuplicateWrites) {
  // Returns the time for 64 stripes of 3 + 2 fragments, relative to what six disks need for them.
  const auto measure_slowdown = [] {
    WriteScenario scenario(6, 64, 2'000'000);
    const double slowdown =
        scenario.save_concurrently(30 * kRecordBytes) / 1.0s / (64 * 50 * kRecordBytes / 12e6);
    fmt::print("slowdown={:.2f}\n", slowdown);
    return slowdown;
  };
  EXPECT_LT(measure_slowdown(), 1.2);
  for (const char* name : {"S9.keepalive", "S9.collector"}) {
    const DisabledRule rule(name);
    EXPECT_GT(measure_slowdown(), 1.2) << name;
  }
}

TEST(StripeWriteTest, EarlyAcknowledgementsAddFewWritesToLongQueues) {
  const auto count_written_bytes = [] {
    WriteScenario scenario(12, 64, 1'000'000);
    const Duration duration = scenario.save_concurrently(32 * kRecordBytes);
    scenario.cluster.run_for(15s);
    uint64_t byte_count = 0;
    for (TargetId target = 0; target < 12; ++target) {
      byte_count += scenario.cluster.get_store(target).get_statistics().disk_writes.byte_count;
    }
    fmt::print("duration_ms={} byte_count={}\n", duration / 1ms, byte_count);
    return byte_count;
  };
  EXPECT_LT(count_written_bytes(), 64 * 44 * kRecordBytes * 6 / 5);  // Of 8 + 3 fragments.
}

TEST(StripeWriteTest, SlowHolderDropsThePutsThatSparesHaveStored) {
  const auto count_written_bytes = [] {
    WriteScenario scenario(20, 32);
    TargetId holder = 0;
    while (scenario.is_index_member(holder)) ++holder;
    scenario.cluster.get_disk(holder).set_write_rate(1'000'000);
    scenario.save_concurrently(32 * kRecordBytes);
    scenario.cluster.run_for(5s);
    return scenario.cluster.get_store(holder).get_statistics().disk_writes.byte_count;
  };
  const uint64_t byte_count = count_written_bytes();
  const DisabledRule rule("S9.cancel");
  EXPECT_LT(byte_count * 3 / 2, count_written_bytes());
}

TEST(StripeWriteTest, BulkWriterQueuesItsStripesInItsOwnCache) {
  WriteScenario scenario(6, 1, 500'000);
  std::ignore = scenario.start_saves(16 * kMiB);
  scenario.cluster.run_for(300ms);
  EXPECT_EQ(scenario.stripes.size(), 4);
}

TEST(StripeWriteTest, LastFragmentIsHedgedBeforeItIsLate) {
  const auto measure_slowest_save = [] {
    WriteScenario scenario(20, 1, 2'000'000);
    for (int round = 0; round < 20; ++round) scenario.save_concurrently(12 * kRecordBytes);
    // The acknowledgement waits for one of two late fragments.
    for (TargetId holder = 0, slow_count = 0; slow_count < 2; ++holder) {
      if (scenario.is_index_member(holder)) continue;
      scenario.cluster.get_disk(holder).set_write_rate(50'000);
      ++slow_count;
    }
    Duration duration{};
    for (int round = 0; round < 8; ++round) {
      duration = std::max(duration, scenario.save_concurrently(12 * kRecordBytes));
    }
    fmt::print("max_save_ms={}\n", duration / 1ms);
    return duration;
  };
  const Duration duration = measure_slowest_save();
  const DisabledRule rule("S7.hedge");
  EXPECT_LT(duration / 1ms * 5 / 4, measure_slowest_save() / 1ms);
}

TEST(StripeWriteTest, VerySlowHolderDelaysNoFsyncByTwoSeconds) {
  for (const size_t server_count : {6, 16}) {
    WriteScenario scenario(server_count, 2);
    scenario.save_concurrently(kBatchBytes);
    TargetId holder = 0;
    while (scenario.is_index_member(holder)) ++holder;
    scenario.cluster.get_fabric().set_link_rates(get_server_name(holder), 50'000, 50'000);
    EXPECT_LT(scenario.save_concurrently(6 * kMiB) / 1ms, 2000) << "server_count=" << server_count;
  }
}

TEST(StripeWriteTest, RecordsOfAHotGroupTravelAsStripes) {
  const auto measure_duration = [] {
    WriteScenario scenario(20, 24);
    const TargetId primary = scenario.files[0].get_group(0).primary();
    scenario.cluster.get_fabric().set_link_rates(get_server_name(primary), 10'000'000, 10'000'000);
    Duration duration{};
    for (int round = 0; round < 16; ++round) duration += scenario.save_concurrently(kRecordBytes);
    EXPECT_TRUE(
        verify_bytes(scenario.files[0], 4 * kGiB, std::string(scenario.end - 4 * kGiB, 'x')));
    return duration;
  };
  const Duration duration = measure_duration();
  const DisabledRule rule("S10");
  EXPECT_LT(duration / 1ms * 6 / 5, measure_duration() / 1ms);
}

TEST(StripeWriteTest, WriterThatItsGroupKeepsUpWithSendsNoSmallStripe) {
  WriteScenario scenario(20, 8);
  const TargetId primary = scenario.files[0].get_group(4 * kGiB).primary();
  scenario.cluster.get_fabric().set_link_rates(get_server_name(primary), 40'000'000, 40'000'000);
  for (int round = 0; round < 32; ++round) {
    if (round == 8) scenario.stripes.clear();
    scenario.save_concurrently(kRecordBytes);
    scenario.cluster.run_for(60ms);
  }
  EXPECT_EQ(scenario.stripes.size(), 0);
}

TEST(StripeWriteTest, ConcurrentCommitsShareReplicationMessages) {
  const auto count_messages = [] {
    WriteScenario scenario(6, 32);
    scenario.save_concurrently(3 * kRecordBytes);
    Fabric& fabric = scenario.cluster.get_fabric();
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return std::ranges::any_of(message.header.client_batch().requests(),
                                 &wire::DataRequest::has_flush);
    });
    const auto syncs = scenario.start_saves(3 * kRecordBytes);
    scenario.cluster.run_for(50ms);
    const auto message_count = std::make_shared<int>();
    scenario.cluster.add_message_observer([message_count](const MessageView& message) {
      const auto& messages = message.header.peer_message().batch().messages();
      if (std::ranges::any_of(messages, &wire::GroupMessage::has_entry)) ++*message_count;
    });
    fabric.release_messages(hold);
    const Duration start_time = scenario.cluster.get_time();
    for (const auto& sync : syncs) EXPECT_TRUE(sync.wait_for_result());
    EXPECT_LT(scenario.cluster.get_time() - start_time, 30ms);
    return *message_count;
  };
  const int message_count = count_messages();
  const DisabledRule rule("R1.batch");
  EXPECT_LT(message_count * 3 / 2, count_messages());
}

}  // namespace
}  // namespace seamfs::simulation
