// Spans, one commit for each stripe and group (R9), and the upgrade that enables them (U1).

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 6;
constexpr uint64_t kRecordsPerSync = 8;
constexpr uint64_t kWriterCount = 40;

class SpanCluster {
 public:
  explicit SpanCluster(FeatureSet initial_features = kSupportedFeatures)
      : cluster({.server_count = kServerCount,
                 .client_count = 2,
                 .manager = {.group_count = 6, .stripes = {.spans_per_size = 0}},
                 .initial_features = initial_features}) {
    SEAMFS_CHECK(cluster.connect_clients().has_value());
  }

  // Each record lies in another chunk.
  static Status save_batch(ScriptedFile& file, uint64_t batch) {
    for (uint64_t index = batch * kRecordsPerSync; index < (batch + 1) * kRecordsPerSync; ++index) {
      SEAMFS_RETURN_IF_ERROR(write_range(file, get_record_range(index * kWriterCount)));
    }
    return file.sync();
  }
  static Status verify_batches(ScriptedFile& file, uint64_t batch_count) {
    for (uint64_t index = 0; index < batch_count * kRecordsPerSync; ++index) {
      SEAMFS_RETURN_IF_ERROR(verify_range(file, get_record_range(index * kWriterCount)));
    }
    return {};
  }

  void upgrade_manager(size_t index) {
    cluster.get_fabric().set_features(get_manager_name(index), kSupportedFeatures);
    cluster.start_manager(index);
    cluster.run_for(3s);
  }
  void restart_server(size_t index, FeatureSet features) {
    cluster.get_fabric().set_features(get_server_name(index), features);
    cluster.start_server(index);
    cluster.run_for(3s);
  }
  [[nodiscard]] bool is_enabled() const { return cluster.get_map().is_enabled(kFormat3Feature); }

  SimulatedCluster cluster;
};

bool has_spans(const ScriptedFile& file) { return file.get_inode().layout().span_shift() != 0; }

TEST(SpanTest, SpansGrowToTheirLimitAndRotateOverTheGroups) {
  const FileLayout layout{.inode = 9, .group_count = 5, .span_shift = 3, .spans_per_size = 2};
  uint64_t offset = 0;
  for (const uint64_t chunk_count : {1, 1, 2, 2, 4, 4, 8, 8, 8, 8}) {
    const ByteRange expected{offset, offset + chunk_count * kChunkBytes};
    EXPECT_EQ(layout.get_span(expected.begin), expected);
    EXPECT_EQ(layout.get_span(expected.end - 1), expected);
    EXPECT_EQ(layout.get_group(expected.end - 1), layout.get_group(offset));
    EXPECT_EQ(layout.get_group(expected.end), (layout.get_group(offset) + 1) % 5);
    offset = expected.end;
  }
  EXPECT_EQ(unpack_layout(pack_layout(layout), {.inode = 9}), layout);
}

TEST(SpanTest, SignatureIsInvalidWithoutTheSpanFields) {
  const FileLayout plain{.inode = 9, .group_count = 5};
  const FileLayout spanned{.inode = 9, .group_count = 5, .span_shift = 3};
  EXPECT_NE(sign_layout(1, plain).signature, sign_layout(1, spanned).signature);
}

TEST(SpanTest, SyncCostsOneFlushOneEntryAndOneRelease) {
  constexpr int kBatchCount = 5;
  int flush_count = 0;
  int release_count = 0;
  int entry_count = 0;
  SpanCluster scenario;
  ScriptedFile writer(scenario.cluster, 0, "survey");
  ASSERT_OK(SpanCluster::save_batch(writer, 0));
  scenario.cluster.run_for(1s);
  scenario.cluster.add_message_observer([&](const MessageView& message) {
    for (const wire::DataRequest& request : message.header.client_batch().requests()) {
      if (request.has_flush()) ++flush_count;
      if (request.has_release()) ++release_count;
    }
    for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
      if (item.has_entry()) ++entry_count;
    }
  });
  for (int batch = 1; batch <= kBatchCount; ++batch)
    ASSERT_OK(SpanCluster::save_batch(writer, batch));
  scenario.cluster.run_for(1s);

  EXPECT_EQ(flush_count, kBatchCount);
  EXPECT_EQ(release_count, kBatchCount);
  EXPECT_EQ(entry_count, 2 * kBatchCount);  // One for each backup.
  ScriptedFile reader(scenario.cluster, 1, "survey");
  ASSERT_OK(SpanCluster::verify_batches(reader, kBatchCount + 1));
}

TEST(UpgradeTest, RollsUnderARunningSurvey) {
  SpanCluster scenario(0);
  SimulatedCluster& cluster = scenario.cluster;
  ScriptedFile old_file(cluster, 0, "old");
  uint64_t batch_count = 0;
  for (size_t index = 0; index < kManagerCount; ++index) {
    ASSERT_OK(SpanCluster::save_batch(old_file, batch_count++));
    scenario.upgrade_manager(index);
  }
  for (size_t index = 0; index < kServerCount; ++index) {
    EXPECT_FALSE(scenario.is_enabled());
    scenario.restart_server(index, kSupportedFeatures);
    ASSERT_OK(SpanCluster::save_batch(old_file, batch_count++));
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }
  ASSERT_TRUE(scenario.is_enabled());

  // While an old client has a session, also after a failover, it can open every new file.
  cluster.get_fabric().set_features(get_client_name(1), kSupportedFeatures);
  ASSERT_OK(cluster.connect_client(1));
  scenario.upgrade_manager(*cluster.find_leader());
  ScriptedFile shared_file(cluster, 1, "shared");
  EXPECT_FALSE(has_spans(shared_file));
  ASSERT_OK(SpanCluster::save_batch(shared_file, 0));
  ScriptedFile shared_reader(cluster, 0, "shared");
  ASSERT_OK(SpanCluster::verify_batches(shared_reader, 1));

  cluster.stop_client(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_map().sessions.size() == 1; }, 300s));
  scenario.upgrade_manager(*cluster.find_leader());
  ScriptedFile new_file(cluster, 1, "new");
  EXPECT_TRUE(has_spans(new_file));
  ASSERT_OK(SpanCluster::save_batch(new_file, 0));
  ScriptedFile old_reader(cluster, 1, "old");
  ASSERT_OK(SpanCluster::verify_batches(old_reader, batch_count));

  ASSERT_OK(cluster.connect_client(0));
  const auto lookup = start_client_call<wire::Inode>(cluster, 0, [](Client& client, auto callback) {
    client.lookup(kRootInode, "new", std::move(callback));
  });
  EXPECT_EQ(get_error_code(lookup.wait_for_result()), EPROTONOSUPPORT);
}

TEST(UpgradeTest, OneOldServerKeepsTheFormatDisabled) {
  const auto is_enabled_early = [] {
    SpanCluster scenario(0);
    for (size_t index = 0; index < kManagerCount; ++index) scenario.upgrade_manager(index);
    for (size_t index = 1; index < kServerCount; ++index)
      scenario.restart_server(index, kSupportedFeatures);
    return scenario.is_enabled();
  };
  EXPECT_FALSE(is_enabled_early());
  const DisabledRule rule("U1");
  EXPECT_TRUE(is_enabled_early());
}

TEST(UpgradeTest, OldServerCannotJoinAfterwards) {
  SpanCluster scenario;
  ASSERT_TRUE(scenario.is_enabled());
  scenario.restart_server(kServerCount, 0);
  EXPECT_FALSE(scenario.cluster.get_map().targets.contains(kServerCount));
  scenario.restart_server(kServerCount, kSupportedFeatures);
  EXPECT_TRUE(scenario.cluster.get_map().targets.contains(kServerCount));
}

}  // namespace
}  // namespace seamfs::simulation
