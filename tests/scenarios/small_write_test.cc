// Small flushes: how primaries combine them (S12), and convert them afterwards (S6).

#include "scenarios/scenario.h"
#include "simulation/runner/replica_checker.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

// The survey's record and the stripe limits, all divided by 32.
constexpr uint64_t kSmallRecordBytes = kRecordBytes / 32;
constexpr uint64_t kBaseOffset = 4 * kGiB;  // Where the spans are long.
constexpr Duration kConversionDelay = 2s;
constexpr size_t kWriterCount = 24;

class SmallWriteTest : public testing::Test {
 protected:
  static ClusterOptions make_options(size_t server_count) {
    ClusterOptions options{.server_count = server_count, .client_count = kWriterCount + 1};
    options.manager.group_count = 1;
    options.manager.stripes.min_stripe_bytes /= 32;
    options.manager.stripes.min_fragment_bytes /= 32;
    options.server.collection = {.grace_time = 500ms, .conversion_delay = kConversionDelay};
    options.disk.max_latency = 500us;
    return options;
  }

  void start_cluster(const ClusterOptions& options) {
    cluster = std::make_unique<SimulatedCluster>(options);
    ASSERT_OK(cluster->connect_clients());
    for (size_t index = 0; index <= kWriterCount; ++index) {
      files.emplace_back(*cluster, index, "survey");
    }
    cluster->add_message_observer([this](const MessageView& message) {
      for (const auto& request : message.header.fragment_requests().requests()) {
        if (!request.has_put()) continue;
        put_ids.emplace(message.source, message.destination, request.request_id());
        stripe_ids.insert(request.stripe());
      }
    });
    cluster->run_for(kConversionDelay + 1s);  // The primary has scanned its group.
  }

  // Every writer saves `record_count` adjacent records, one writer after the other.
  void save_row_in_turn(uint64_t record_count = 1) {
    for (size_t writer = 0; writer < kWriterCount; ++writer) {
      const uint64_t begin = std::exchange(end, end + record_count * kSmallRecordBytes);
      ASSERT_OK(save_range(files[writer], {begin, end}));
    }
  }

  // The first `writer_count` writers each save one record, at the same instant.
  std::vector<PendingCall<void>> start_shot(size_t writer_count = kWriterCount) {
    Fabric& fabric = cluster->get_fabric();
    std::vector<PendingCall<void>> calls;
    for (size_t writer = 0; writer < writer_count; ++writer) {
      const uint64_t begin = std::exchange(end, end + kSmallRecordBytes);
      calls.push_back(files[writer].start_write(begin, make_bytes({begin, end})));
    }
    const HoldId hold = fabric.hold_messages([](const MessageView& message) {
      return std::ranges::any_of(message.header.client_batch().requests(),
                                 &wire::DataRequest::has_flush);
    });
    for (size_t writer = 0; writer < writer_count; ++writer) {
      EXPECT_TRUE(calls[writer].wait_for_result());
      calls[writer] = files[writer].start_sync();
    }
    cluster->run_for(5ms);
    fabric.release_messages(hold);
    return calls;
  }

  void save_shot(size_t writer_count = kWriterCount) {
    for (const auto& sync : start_shot(writer_count)) ASSERT_OK(sync.wait_for_result());
  }

  // The fragments become durable, and their writers do not learn of it.
  HoldId hold_put_responses() {
    return cluster->get_fabric().hold_messages([this](const MessageView& message) {
      return std::ranges::any_of(
          message.header.fragment_responses().responses(), [&](const auto& response) {
            return !response.has_list() && !response.has_shape() && !response.has_maintenance() &&
                   put_ids.contains({message.destination, message.source, response.request_id()});
          });
    });
  }
  [[nodiscard]] bool wait_until_held(HoldId hold) const {
    return cluster->run_until([&] { return cluster->get_fabric().get_held_count(hold) > 0; }, 10s);
  }

  // Returns a writer of the first shot whose flush is in the first stripe.
  size_t find_combined_writer() {
    const StoredFragment fragment = read_stored_stripes(*cluster).begin()->second.front();
    const auto manifest = stripe::parse_manifest(fragment.data.value().extents.back().data);
    return (manifest.value().offsets(0) - kBaseOffset) / kSmallRecordBytes;
  }
  static ByteRange get_shot_record(size_t writer) {
    const uint64_t begin = kBaseOffset + writer * kSmallRecordBytes;
    return {begin, begin + kSmallRecordBytes};
  }
  // Returns false if the primary had stopped waiting for the stripe.
  bool release_combined_stripe(HoldId hold) {
    const uint64_t old_count = test_hooks::path_counts["server.flushes_combined"];
    cluster->get_fabric().release_messages(hold);
    cluster->run_for(100ms);
    return test_hooks::path_counts["server.flushes_combined"] > old_count;
  }

  [[nodiscard]] const wire::Group& get_group() const { return files[0].get_group(kBaseOffset); }

  // `range` is in the first chunk.
  uint64_t count_inline_bytes(ByteRange range) {
    const TargetId primary = get_group().primary();
    const ChunkId chunk{get_group().id(), files[0].get_inode().id(), get_chunk_index(kBaseOffset)};
    Store& store = cluster->get_store(primary);
    PendingCall<ChunkData> read(*cluster);
    cluster->get_target(primary).node.get_runtime().run_exclusive(
        [&] { store.read(chunk, range, read.make_callback()); });
    return seamfs::count_inline_bytes(read.wait_for_result().value().extents);
  }

  // Returns the bytes of replicas and fragments, without manifests, for each byte of the file.
  double compute_stored_ratio() {
    uint64_t byte_count = get_group().targets_size() * count_inline_bytes({kBaseOffset, end});
    for (const auto& [address, fragments] : read_stored_stripes(*cluster)) {
      for (const StoredFragment& fragment : fragments) {
        const ExtentList& extents = fragment.data.value().extents;
        byte_count += count_bytes(extents) - extents.back().get_length();
      }
    }
    return static_cast<double>(byte_count) / static_cast<double>(end - kBaseOffset);
  }

  Status verify_file() { return verify_range(files.back(), {kBaseOffset, end}); }

  std::set<std::tuple<std::string, std::string, uint64_t>> put_ids;
  std::set<StripeId> stripe_ids;
  std::unique_ptr<SimulatedCluster> cluster;
  std::vector<ScriptedFile> files;  // The last one only reads.
  uint64_t end = kBaseOffset;
};

TEST_F(SmallWriteTest, InlineRecordsAreConvertedBehindTheirWriters) {
  start_cluster(make_options(16));
  std::vector<uint64_t> ends;
  for (int row = 0; row < 12; ++row) {
    save_row_in_turn();
    ASSERT_OK(verify_file());
    ends.push_back(end);
    cluster->run_for(400ms);
  }
  EXPECT_EQ(count_inline_bytes({kBaseOffset, ends[4]}), 0);
  EXPECT_EQ(count_inline_bytes({ends[9], end}), end - ends[9]);
  cluster->run_for(2 * kConversionDelay);
  EXPECT_LT(compute_stored_ratio(), 1.35);
  ASSERT_OK(verify_file());
  ASSERT_OK(check_replicas(*cluster));
}

TEST_F(SmallWriteTest, NarrowStripesAreMerged) {
  start_cluster(make_options(16));
  save_row_in_turn(/*record_count=*/3);
  EXPECT_GE(compute_stored_ratio(), 2);
  cluster->run_for(3 * kConversionDelay);
  EXPECT_LT(compute_stored_ratio(), 1.35);
  ASSERT_OK(verify_file());
  ASSERT_OK(check_replicas(*cluster));
}

TEST_F(SmallWriteTest, WideStripesAreNotRewritten) {
  start_cluster(make_options(16));
  save_row_in_turn(/*record_count=*/12);
  const size_t stripe_count = stripe_ids.size();
  cluster->run_for(3 * kConversionDelay);
  EXPECT_EQ(stripe_ids.size(), stripe_count);
}

TEST_F(SmallWriteTest, BytesThatAreRewrittenOftenStayInline) {
  start_cluster(make_options(6));
  for (int round = 0; round < 8; ++round) {
    end = kBaseOffset;
    save_row_in_turn();
    cluster->run_for(kConversionDelay / 4);
  }
  EXPECT_EQ(stripe_ids.size(), 0);
}

TEST_F(SmallWriteTest, NewPrimaryConvertsTheBytesOfItsPredecessor) {
  start_cluster(make_options(6));
  save_row_in_turn();
  cluster->start_server(get_group().primary());
  cluster->run_for(5 * kConversionDelay);
  EXPECT_EQ(count_inline_bytes({kBaseOffset, end}), 0);
  ASSERT_OK(verify_file());
}

TEST_F(SmallWriteTest, ConversionUndoesNoOverwriteOrTruncate) {
  start_cluster(make_options(6));
  save_row_in_turn();
  const HoldId hold = hold_put_responses();
  ASSERT_TRUE(wait_until_held(hold));
  const ByteRange overwritten{kBaseOffset + 1000, kBaseOffset + 2000};
  const uint64_t size = end - 5000;
  const ByteRange appended{size + 1000, size + 2000};
  ASSERT_OK(save_range(files[1], overwritten, 2));
  ASSERT_OK(files[2].truncate(size));
  ASSERT_OK(save_range(files[3], appended, 2));
  cluster->get_fabric().release_messages(hold);
  cluster->run_for(100ms);
  EXPECT_EQ(count_inline_bytes({kBaseOffset, end}), overwritten.size() + appended.size());
  EXPECT_EQ(files.back().get_size(), appended.end);
  ASSERT_OK(verify_bytes(files.back(), kBaseOffset,
                         make_bytes({kBaseOffset, overwritten.begin}) + make_bytes(overwritten, 2) +
                             make_bytes({overwritten.end, size}) +
                             std::string(appended.begin - size, '\0') + make_bytes(appended, 2)));
}

TEST_F(SmallWriteTest, ConversionCommitsNoCollectedStripe) {
  ClusterOptions options = make_options(6);
  options.server.collection.grace_time = 20ms;
  options.server.collection.check_interval = 10ms;
  start_cluster(options);
  save_row_in_turn();
  const HoldId hold = hold_put_responses();
  ASSERT_TRUE(wait_until_held(hold));
  cluster->run_for(1s);
  ASSERT_TRUE(read_stored_stripes(*cluster).empty());
  cluster->get_fabric().release_messages(hold);
  cluster->run_for(100ms);
  ASSERT_OK(verify_file());
  cluster->run_for(5 * kConversionDelay);
  EXPECT_EQ(count_inline_bytes({kBaseOffset, end}), 0);
  ASSERT_OK(verify_file());
}

TEST_F(SmallWriteTest, SimultaneousRecordsShareStripes) {
  start_cluster(make_options(16));
  for (int shot = 0; shot < 12; ++shot) save_shot();
  EXPECT_LT(count_inline_bytes({kBaseOffset, end}), (end - kBaseOffset) / 4);
  ASSERT_OK(verify_file());
  cluster->run_for(2 * kConversionDelay);
  EXPECT_LT(compute_stored_ratio(), 1.4);
  ASSERT_OK(verify_file());
  ASSERT_OK(check_replicas(*cluster));
}

// Writers that meet at a barrier after each fsync lose any time for which their batch waits.
TEST_F(SmallWriteTest, PauseBeforeAShotDoesNotLengthenItsSync) {
  start_cluster(make_options(16));
  const auto measure_shots = [this](Duration pause) {
    Duration total{};
    for (int shot = 0; shot < 8; ++shot) {
      cluster->run_for(pause);
      const Duration start_time = cluster->get_time();
      save_shot();
      total += cluster->get_time() - start_time;
    }
    return total;
  };
  measure_shots(0ms);
  const Duration without_pauses = measure_shots(0ms);
  EXPECT_LT(measure_shots(50ms) / 1us, without_pauses / 1us * 5 / 4);
}

TEST_F(SmallWriteTest, WriteOnceFileIsCombinedAndConverted) {
  start_cluster(make_options(6));
  wire::NamespaceRequest request;
  request.set_inode(files[0].get_inode().id());
  request.mutable_set_protection()->set_is_protected(true);
  request.mutable_set_protection()->set_is_write_once(true);
  ASSERT_OK(execute_call(*cluster, 0, request));
  for (int shot = 0; shot < 3; ++shot) save_shot();
  EXPECT_GT(stripe_ids.size(), 0);
  cluster->run_for(2 * kConversionDelay);
  EXPECT_EQ(count_inline_bytes({kBaseOffset, end}), 0);
  EXPECT_EQ(get_error_code(save_range(files[1], {kBaseOffset, kBaseOffset + 1000}, 2)), EPERM);
  ASSERT_OK(verify_file());
}

TEST_F(SmallWriteTest, CombinedFlushesOfAWriteOnceFileAreRepeatedAfterAFailover) {
  start_cluster(make_options(6));
  wire::NamespaceRequest request;
  request.set_inode(files[0].get_inode().id());
  request.mutable_set_protection()->set_is_protected(true);
  request.mutable_set_protection()->set_is_write_once(true);
  ASSERT_OK(execute_call(*cluster, 0, request));
  for (Duration delay = 0ms; delay < 8ms; delay += 1ms) {
    save_shot();
    const auto syncs = start_shot();
    cluster->run_for(delay);
    const TargetId primary = get_group().primary();
    cluster->stop_server(primary);
    for (const auto& sync : syncs) ASSERT_OK(sync.wait_for_result());
    cluster->start_server(primary);
    cluster->run_for(1s);
    ASSERT_TRUE(cluster->wait_for_full_replication());
    end -= kWriterCount * kSmallRecordBytes;  // The next shot is a repeat.
  }
  save_shot();
  EXPECT_EQ(get_error_code(save_range(files[1], {kBaseOffset, end}, 2)), EPERM);
  cluster->run_for(2 * kConversionDelay);
  ASSERT_OK(verify_file());
}

TEST_F(SmallWriteTest, FewWritersAreNotCombined) {
  start_cluster(make_options(6));
  for (int shot = 0; shot < 12; ++shot) save_shot(/*writer_count=*/8);
  EXPECT_EQ(stripe_ids.size(), 0);
}

TEST_F(SmallWriteTest, CombinedFlushesGoInlineIfTheirStripeStalls) {
  start_cluster(make_options(6));
  const HoldId hold = hold_put_responses();
  for (const auto& sync : start_shot()) ASSERT_OK(sync.wait_for_result(1s));
  EXPECT_GT(cluster->get_fabric().get_held_count(hold), 0);
  ASSERT_OK(verify_file());
}

TEST_F(SmallWriteTest, CombinedFlushesGoInlineIfTheirStripeIsCollected) {
  ClusterOptions options = make_options(6);
  options.server.collection.grace_time = 20ms;
  options.server.collection.check_interval = 10ms;
  start_cluster(options);
  const HoldId hold = hold_put_responses();
  const auto syncs = start_shot();
  cluster->run_for(400ms);
  ASSERT_GT(stripe_ids.size(), 0);
  ASSERT_TRUE(read_stored_stripes(*cluster).empty());
  cluster->get_fabric().release_messages(hold);
  for (const auto& sync : syncs) ASSERT_OK(sync.wait_for_result());
  ASSERT_OK(verify_file());
}

TEST_F(SmallWriteTest, CombinedFlushesSurviveAFailover) {
  start_cluster(make_options(6));
  const HoldId hold = hold_put_responses();
  const auto syncs = start_shot();
  ASSERT_TRUE(wait_until_held(hold));
  cluster->start_server(get_group().primary());
  cluster->get_fabric().release_messages(hold);
  for (const auto& sync : syncs) ASSERT_OK(sync.wait_for_result());
  ASSERT_OK(verify_file());
}

TEST_F(SmallWriteTest, ReadOverwriteAndTruncateFollowACombinedFlush) {
  start_cluster(make_options(6));
  const HoldId hold = hold_put_responses();
  const auto syncs = start_shot();
  ASSERT_TRUE(wait_until_held(hold));
  const uint64_t size = end - 3 * kSmallRecordBytes;
  const ByteRange overwritten{kBaseOffset, kBaseOffset + 8 * kSmallRecordBytes};
  const ByteRange unchanged{overwritten.end, size};
  const auto read = files.back().start_read(unchanged);
  const auto overwrite = files[0].start_write(overwritten.begin, make_bytes(overwritten, 2));
  const auto truncate = files[1].start_truncate(size);
  cluster->run_for(100ms);
  cluster->get_fabric().release_messages(hold);
  EXPECT_EQ(read.wait_for_result().value(), make_bytes(unchanged));
  ASSERT_OK(overwrite.wait_for_result());
  ASSERT_OK(files[0].sync());
  ASSERT_OK(truncate.wait_for_result());
  for (const auto& sync : syncs) ASSERT_OK(sync.wait_for_result());
  EXPECT_EQ(files.back().get_size(), size);
  ASSERT_OK(
      verify_bytes(files.back(), kBaseOffset, make_bytes(overwritten, 2) + make_bytes(unchanged)));
}

TEST_F(SmallWriteTest, CombinedFlushOfAnOldConnectionUndoesNoOverwrite) {
  start_cluster(make_options(6));
  const HoldId hold = hold_put_responses();
  const auto syncs = start_shot();
  ASSERT_TRUE(wait_until_held(hold));
  const size_t writer = find_combined_writer();
  const ByteRange record = get_shot_record(writer);
  cluster->get_fabric().reset_connections(get_client_name(writer),
                                          get_server_name(get_group().primary()));
  ASSERT_OK(syncs[writer].wait_for_result());
  ASSERT_OK(save_range(files[writer], record, 2));
  EXPECT_TRUE(release_combined_stripe(hold));
  ASSERT_OK(verify_range(files.back(), record, 2));
}

TEST_F(SmallWriteTest, CombinedFlushOfAnEvictedSessionIsNotApplied) {
  start_cluster(make_options(6));
  const HoldId hold = hold_put_responses();
  const auto syncs = start_shot();
  ASSERT_TRUE(wait_until_held(hold));
  const size_t writer = find_combined_writer();
  const ByteRange record = get_shot_record(writer);
  wire::ManagerRequest request;
  request.mutable_evict_session()->set_session(cluster->get_client(writer).get_session_id());
  cluster->send_admin_request(std::move(request));
  cluster->run_for(100ms);
  EXPECT_TRUE(release_combined_stripe(hold));
  EXPECT_FALSE(syncs[writer].wait_for_result());
  cluster->run_for(20s);
  const std::string bytes = files.back().read(record).value();
  EXPECT_EQ(bytes, std::string(bytes.size(), '\0'));
}

TEST_F(SmallWriteTest, DeletionDuringAConversionLeavesNoFragment) {
  start_cluster(make_options(6));
  save_row_in_turn();
  for (ScriptedFile& file : files) ASSERT_OK(file.close());
  const HoldId hold = hold_put_responses();
  ASSERT_TRUE(wait_until_held(hold));
  wire::NamespaceRequest request;
  request.set_inode(kRootInode);
  request.set_name("survey");
  request.mutable_remove()->set_skips_trash(true);
  ASSERT_OK(execute_call(*cluster, 0, request));
  const InodeId inode = files[0].get_inode().id();
  ASSERT_TRUE(cluster->run_until([&] { return cluster->get_map().is_deleted(inode); }));
  cluster->get_fabric().release_messages(hold);
  cluster->run_for(5 * kConversionDelay);
  EXPECT_TRUE(read_stored_stripes(*cluster).empty());
  ASSERT_OK(check_replicas(*cluster));
}

TEST_F(SmallWriteTest, SealedFileIsConverted) {
  start_cluster(make_options(6));
  save_row_in_turn();
  wire::NamespaceRequest request;
  request.set_inode(files[0].get_inode().id());
  request.mutable_set_protection()->set_is_sealed(true);
  ASSERT_OK(execute_call(*cluster, 0, request));
  cluster->run_for(2 * kConversionDelay);
  EXPECT_EQ(count_inline_bytes({kBaseOffset, end}), 0);
  EXPECT_EQ(files.back().get_size(), end);
  ASSERT_OK(verify_file());
}

// The parameter is the time from the conversion's first put to the fault, in units of 400 us.
class ConversionFaultTest : public SmallWriteTest, public testing::WithParamInterface<int> {
 protected:
  // The sources are narrow stripes and inline bytes, in several chunks.
  void run_until_fault_time() {
    start_cluster(make_options(8));
    begin = end = kBaseOffset + kChunkBytes - 40 * kSmallRecordBytes;
    save_row_in_turn(/*record_count=*/3);
    save_row_in_turn();
    const size_t stripe_count = stripe_ids.size();
    ASSERT_TRUE(cluster->run_until([&] { return stripe_ids.size() > stripe_count; }, 10s));
    cluster->run_for(GetParam() * 400us);
  }

  void verify_recovery() {
    ASSERT_TRUE(cluster->wait_for_full_replication());
    cluster->run_for(5 * kConversionDelay);
    ASSERT_OK(verify_range(files.back(), {begin, end}));
    ASSERT_OK(check_replicas(*cluster));
  }

  uint64_t begin = 0;
};

TEST_P(ConversionFaultTest, PowerLossOfAllServersLosesNoByte) {
  run_until_fault_time();
  for (size_t index = 0; index < 8; ++index) cluster->stop_server(index, StopMode::kPowerLoss);
  for (size_t index = 0; index < 8; ++index) cluster->start_server(index);
  verify_recovery();
}

TEST_P(ConversionFaultTest, AbsentPrimaryAndBlankBackupLoseNoByte) {
  run_until_fault_time();
  const TargetId primary = get_group().primary();
  const TargetId backup = get_group().targets(get_group().targets(0) == primary ? 1 : 0);
  cluster->stop_server(primary, StopMode::kPowerLoss);
  cluster->stop_server(backup, StopMode::kPowerLoss);
  cluster->get_disk(backup).restore_image({});
  cluster->start_server(backup);
  cluster->run_for(5 * kConversionDelay);
  cluster->start_server(primary);
  verify_recovery();
}

INSTANTIATE_TEST_SUITE_P(Delay, ConversionFaultTest, testing::Range(0, 8));

}  // namespace
}  // namespace seamfs::simulation
