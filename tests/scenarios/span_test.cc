// Spans, and one commit for each stripe and group (R9).

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 6;
constexpr uint64_t kRecordsPerSync = 8;
constexpr uint64_t kWriterCount = 40;

class SpanCluster {
 public:
  SpanCluster()
      : cluster({.server_count = kServerCount,
                 .client_count = 2,
                 .manager = {.group_count = 6, .stripes = {.spans_per_size = 0}}}) {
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

  SimulatedCluster cluster;
};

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
  EXPECT_EQ(entry_count, 3 * kBatchCount);  // One for each backup.
  ScriptedFile reader(scenario.cluster, 1, "survey");
  ASSERT_OK(SpanCluster::verify_batches(reader, kBatchCount + 1));
}

}  // namespace
}  // namespace seamfs::simulation
