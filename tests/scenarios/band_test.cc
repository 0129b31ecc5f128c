// Bands and columns (B1, B2), and listings.

#include "scenarios/scenario.h"
#include "shared/placement/membership.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {
namespace {

constexpr uint64_t kSurveyStride = 400 * kRecordBytes;
constexpr uint64_t kTerabyte = 1'000'000'000'000;

// Keeps the simulated disks small.
constexpr ByteRange get_short_record(uint64_t offset) { return {offset, offset + 100}; }

FileLayout make_layout(uint32_t group_count, BandStrides strides) {
  return {.inode = 9,
          .group_count = group_count,
          .span_shift = 11,
          .spans_per_size = 4,
          .has_bands = true,
          .band_strides = std::make_shared<BandStrides>(std::move(strides))};
}

TEST(BandLayoutTest, BandsDoubleToTheirLimit) {
  const FileLayout layout = make_layout(8, {});
  uint64_t offset = 0;
  uint64_t index = 0;
  for (const uint64_t size : {1, 1, 2, 4, 8, 16, 32, 32, 32}) {
    const ByteRange expected{offset, offset + size * kGiB};
    for (const uint64_t inner_offset : {expected.begin, expected.end - 1}) {
      EXPECT_EQ(layout.get_band(inner_offset).range, expected);
      EXPECT_EQ(layout.get_band(inner_offset).index, index);
    }
    offset = expected.end;
    ++index;
  }
  EXPECT_EQ(unpack_layout(pack_layout(layout), {.inode = 9}), layout);
  FileLayout without_bands = layout;
  without_bands.has_bands = false;
  EXPECT_NE(sign_layout(1, layout).signature, sign_layout(1, without_bands).signature);
}

TEST(BandLayoutTest, RowUsesAllColumnsAndWriterAtMostTwo) {
  for (const auto& [group_count, column_count] : {std::pair{8U, 8U}, {32U, 17U}}) {
    const FileLayout layout = make_layout(group_count, {{6, kSurveyStride}});
    std::set<GroupId> all_groups;
    for (uint64_t writer = 0; writer < 400; ++writer) {
      std::set<GroupId> groups;
      for (uint64_t row = 0; row < 200; ++row) {
        const uint64_t offset = 32 * kGiB + row * kSurveyStride + writer * kRecordBytes;
        const ByteRange span = layout.get_span(offset);
        ASSERT_TRUE(span.contains(get_chunk_range(get_chunk_index(offset))));
        ASSERT_EQ(layout.get_group(span.begin), layout.get_group(span.end - 1));
        ASSERT_NE(layout.get_group(span.end), layout.get_group(offset));
        groups.insert(layout.get_group(offset));
      }
      EXPECT_LE(groups.size(), 2);
      all_groups.merge(groups);
    }
    EXPECT_EQ(all_groups.size(), column_count);
  }
}

TEST(BandLayoutTest, MessageCarriesOnlyItsBandsAndOthersStayUnknown) {
  const FileLayout layout = make_layout(8, {{1, kSurveyStride}, {2, 0}, {3, kSurveyStride}});
  wire::FileLayout encoded;
  encode_layout(layout, &encoded);
  for (const uint64_t offset : {0UL, kGiB, kGiB + 1, 2 * kGiB})
    encode_band(layout, offset, &encoded);
  const FileLayout decoded = decode_layout(encoded);
  EXPECT_EQ(*decoded.band_strides, (BandStrides{{1, kSurveyStride}, {2, 0}}));
  EXPECT_FALSE(decoded.is_band_known(4 * kGiB));
  EXPECT_EQ(list_groups(decoded, StridedRange::from_range(get_short_record(4 * kGiB))).size(), 8);
}

class BandCluster {
 public:
  explicit BandCluster(size_t server_count = 6, uint32_t group_count = 6,
                       bool proposes_random_strides = false)
      : cluster({.server_count = server_count,
                 .manager = {.group_count = group_count,
                             .stripes = {.min_stripe_bytes = 2 * kKiB, .min_fragment_bytes = kKiB}},
                 .client = {.proposes_random_strides = proposes_random_strides}}) {
    SEAMFS_CHECK(cluster.connect_clients().has_value());
  }

  static Status save_rows(ScriptedFile& file, ByteRange rows, uint64_t version = 1) {
    for (uint64_t row = rows.begin; row < rows.end; ++row) {
      SEAMFS_RETURN_IF_ERROR(write_range(file, get_short_record(row * kSurveyStride), version));
      if (row % 32 == 31) SEAMFS_RETURN_IF_ERROR(file.sync());
    }
    return file.sync();
  }

  // Uses a new client, which knows no band.
  Status verify_records(const std::vector<uint64_t>& offsets, uint64_t version = 1) {
    SEAMFS_RETURN_IF_ERROR(cluster.connect_client(2));
    ScriptedFile reader(cluster, 2, "survey");
    for (const uint64_t offset : offsets) {
      SEAMFS_RETURN_IF_ERROR(verify_range(reader, get_short_record(offset), version));
    }
    return {};
  }

  Status verify_rows(ByteRange rows, uint64_t version = 1) {
    std::vector<uint64_t> offsets;
    for (uint64_t row = rows.begin; row < rows.end; ++row) offsets.push_back(row * kSurveyStride);
    return verify_records(offsets, version);
  }

  void lose_group(GroupId group) {
    const auto targets = cluster.get_map().groups.at(group).targets();
    cluster.run_for(7s);
    for (const TargetId target : targets) cluster.stop_server(target);
    cluster.run_for(60s);
    accept_losses();
  }

  // Returns the stopped servers.
  std::set<TargetId> stop_all_groups() {
    cluster.run_for(7s);
    std::set<TargetId> targets;
    for (const auto& [id, group] : cluster.get_map().groups) {
      targets.insert(group.targets().begin(), group.targets().end());
    }
    for (const TargetId target : targets) cluster.stop_server(target);
    return targets;
  }

  void accept_losses() {
    for (int index = 0; index < 2; ++index) {  // For the group, and then for the stripe set.
      SEAMFS_CHECK(administrator.accept_loss());
      cluster.run_for(30s);
    }
  }

  size_t count_band_tables() {
    size_t count = 0;
    for (const auto& [id, group] : cluster.get_map().groups) {
      for (const TargetId target : group.targets()) {
        cluster.get_target(target).node.get_runtime().run_exclusive(
            [&] { count += cluster.get_store(target).list_files(id, kBandTableFlag, 10).size(); });
      }
    }
    return count;
  }

  SimulatedCluster cluster;
  ClusterOperator administrator{cluster};
};

uint64_t get_wait_count() { return test_hooks::path_counts["client.band_awaited"]; }

TEST(BandTest, SurveyGetsColumnsWithoutManagersAndWithoutWaiting) {
  for (const bool has_rule : {true, false}) {
    const DisabledRule rule(has_rule ? "" : "B2");
    BandCluster scenario;
    ScriptedFile writer(scenario.cluster, 0, "survey");
    for (size_t index = 0; index < kManagerCount; ++index) scenario.cluster.stop_manager(index);
    const uint64_t wait_count = get_wait_count();
    for (uint64_t row = 0; row < 256; row += 4) {
      ASSERT_OK(scenario.save_rows(writer, {row, row + 4}));
      // Four records at 15 MB/s. The shortest lookahead, 14 rows, must outlast five round trips.
      scenario.cluster.run_for(12ms);
    }
    EXPECT_EQ(get_wait_count() == wait_count, has_rule);

    const FileLayout layout = scenario.cluster.get_layout(writer.get_inode());
    for (const uint64_t offset : {kGiB, 2 * kGiB, 4 * kGiB}) {
      EXPECT_EQ(layout.find_stride(offset), kSurveyStride);
    }
    for (size_t index = 0; index < kManagerCount; ++index) scenario.cluster.start_manager(index);
    ASSERT_OK(scenario.verify_rows({0, 256}));
  }
}

TEST(BandTest, StrideThatChangesEveryFewRowsGetsSpans) {
  BandCluster scenario;
  ScriptedFile writer(scenario.cluster, 0, "survey");
  uint64_t offset = 0;
  for (uint64_t row = 0; offset < 5 * kGiB; ++row) {
    ASSERT_OK(save_range(writer, get_short_record(offset)));
    offset += kSurveyStride + (row / 6) * kRecordBytes;
  }
  EXPECT_EQ(*scenario.cluster.get_layout(writer.get_inode()).band_strides,
            (BandStrides{{1, 0}, {2, 0}, {3, 0}}));
}

TEST(BandTest, WriterWithSeveralSlotsInARowGetsSpans) {
  BandCluster scenario;
  ScriptedFile writer(scenario.cluster, 0, "survey");
  for (uint64_t row = 0; row < 256; ++row) {
    for (const uint64_t slot : {0, 70, 190, 330}) {
      ASSERT_OK(write_range(writer, get_short_record(row * kSurveyStride + slot * kRecordBytes)));
    }
    ASSERT_OK(writer.sync());
  }
  EXPECT_EQ(*scenario.cluster.get_layout(writer.get_inode()).band_strides,
            (BandStrides{{1, 0}, {2, 0}, {3, 0}}));
}

TEST(BandTest, LaterBandsFollowANewStride) {
  constexpr uint64_t kNewStride = 300 * kRecordBytes;
  BandCluster scenario;
  ScriptedFile writer(scenario.cluster, 0, "survey");
  ASSERT_OK(scenario.save_rows(writer, {0, 64}));
  for (uint64_t offset = 64 * kSurveyStride; offset < 5 * kGiB; offset += kNewStride) {
    ASSERT_OK(save_range(writer, get_short_record(offset)));
  }
  const FileLayout layout = scenario.cluster.get_layout(writer.get_inode());
  EXPECT_EQ(layout.find_stride(kGiB), kSurveyStride);
  EXPECT_EQ(layout.find_stride(4 * kGiB), kNewStride);
}

TEST(BandTest, ConcurrentProposalsAgree) {
  for (const std::string name : {"", "B1", "B1.version"}) {
    const DisabledRule rule(name);
    BandCluster scenario(6, 6, /*proposes_random_strides=*/true);
    std::array writers{ScriptedFile(scenario.cluster, 0, "survey"),
                       ScriptedFile(scenario.cluster, 1, "survey")};
    std::vector<uint64_t> offsets;
    std::vector<PendingCall<void>> calls;
    for (uint64_t index = 0; index < 80; ++index) {
      const ByteRange range = get_short_record((index / 2 + 1) * 32 * kGiB + index * kChunkBytes);
      offsets.push_back(range.begin);
      calls.push_back(writers.at(index % 2).start_write(range.begin, make_bytes(range)));
      if (index % 2 == 1) scenario.cluster.run_for(200us);
    }
    bool is_right = true;
    for (const auto& call : calls) is_right &= call.wait_for_result().has_value();
    for (ScriptedFile& writer : writers) is_right &= writer.sync().has_value();
    EXPECT_EQ(is_right && scenario.verify_records(offsets), name.empty()) << name;
  }
}

TEST(BandTest, StrideOutlivesATruncateAndEndsWithTheFile) {
  BandCluster scenario;
  ScriptedFile writer(scenario.cluster, 0, "survey");
  ASSERT_OK(scenario.save_rows(writer, {0, 96}));
  ASSERT_OK(writer.truncate(0));
  // This client has no stride to propose. The first one still routes by the band that it knows.
  ScriptedFile other(scenario.cluster, 1, "survey");
  ASSERT_OK(save_range(other, get_short_record(kGiB + 9 * kChunkBytes)));
  ASSERT_OK(verify_range(writer, get_short_record(kGiB + 9 * kChunkBytes)));
  EXPECT_EQ(scenario.cluster.get_layout(other.get_inode()).find_stride(kGiB), kSurveyStride);
  EXPECT_EQ(scenario.count_band_tables(), 6 * kLargeGroupSize);

  ASSERT_OK(writer.close());
  ASSERT_OK(other.close());
  wire::NamespaceRequest request;
  request.set_inode(kRootInode);
  request.set_name("survey");
  request.mutable_remove()->set_skips_trash(true);
  ASSERT_OK(execute_call(scenario.cluster, 0, request));
  scenario.cluster.run_for(30s);
  EXPECT_EQ(scenario.count_band_tables(), 0);
}

TEST(BandTest, CollectorFindsTheReferencesInColumns) {
  BandCluster scenario;
  ScriptedFile writer(scenario.cluster, 0, "survey");
  ASSERT_OK(scenario.save_rows(writer, {0, 128}));
  const auto old_stripes = read_stored_stripes(scenario.cluster);
  ASSERT_GE(old_stripes.size(), 3);
  // One stripe dies, and one that crosses from band 1 to band 2 keeps its rows in band 2.
  ScriptedFile other(scenario.cluster, 1, "survey");
  ASSERT_OK(scenario.save_rows(other, {64, 115}, 2));
  scenario.cluster.run_for(120s);
  const auto stripes = read_stored_stripes(scenario.cluster);
  EXPECT_FALSE(std::ranges::all_of(
      old_stripes, [&](const auto& entry) { return stripes.contains(entry.first); }));
  ASSERT_OK(scenario.verify_rows({0, 64}));
  ASSERT_OK(scenario.verify_rows({64, 115}, 2));
  ASSERT_OK(scenario.verify_rows({115, 128}));
}

// Each group is lost once, and the band is used in between.
TEST(BandTest, StrideOutlivesTheLossOfEachGroup) {
  for (const std::string name : {"", "B1.copies", "B1.loss"}) {
    const DisabledRule rule(name);
    BandCluster scenario(16, 2);
    ScriptedFile writer(scenario.cluster, 0, "survey");
    for (uint64_t row = 0; row < 64; ++row) ASSERT_OK(scenario.save_rows(writer, {row, row + 1}));
    const FileLayout layout = scenario.cluster.get_layout(writer.get_inode());
    const GroupId first_group = layout.get_group(0);
    // The other group has this record by its column, and the first group would by its span.
    FileLayout spans = layout;
    spans.has_bands = false;
    uint64_t offset = kGiB;
    while (layout.get_group(offset) == first_group || spans.get_group(offset) != first_group) {
      offset += kChunkBytes;
    }
    scenario.lose_group(layout.get_group(offset));
    ASSERT_OK(save_range(writer, get_short_record(offset)));
    scenario.lose_group(first_group);
    scenario.administrator.salvage_files();
    const Status status = scenario.verify_records({offset});
    EXPECT_EQ(status.has_value(), name.empty()) << name << (status ? "" : status.error().message);
  }
}

TEST(BandTest, ReadAfterAnAcceptedLossDoesNotOutrankReturnedDisks) {
  for (const std::string name : {"", "B1.data_version"}) {
    const DisabledRule rule(name);
    BandCluster scenario(24, 2);
    ScriptedFile writer(scenario.cluster, 0, "survey");
    for (uint64_t row = 0; row < 64; ++row) ASSERT_OK(scenario.save_rows(writer, {row, row + 1}));
    const std::set<TargetId> targets = scenario.stop_all_groups();
    scenario.cluster.run_for(60s);
    scenario.accept_losses();
    const auto lost_bytes = writer.read(get_short_record(63 * kSurveyStride));
    ASSERT_EQ(lost_bytes ? 0 : lost_bytes.error().code, EIO);

    for (const TargetId target : targets) scenario.cluster.start_server(target);
    scenario.cluster.run_for(30s);
    scenario.accept_losses();
    scenario.administrator.salvage_files();
    const Status status = scenario.verify_rows({0, 64});
    EXPECT_EQ(status.has_value(), name.empty()) << name << (status ? "" : status.error().message);
  }
}

TEST(BandTest, FlushStoresTheStrideThatAllGroupsHaveLost) {
  for (const std::string name : {"", "B1.flush"}) {
    const DisabledRule rule(name);
    BandCluster scenario(24, 2);
    ScriptedFile writer(scenario.cluster, 0, "survey");
    for (uint64_t row = 0; row < 64; ++row) ASSERT_OK(scenario.save_rows(writer, {row, row + 1}));
    const FileLayout layout = scenario.cluster.get_layout(writer.get_inode());
    FileLayout spans = layout;
    spans.has_bands = false;
    uint64_t offset = kGiB;
    while (layout.get_group(offset) == spans.get_group(offset)) offset += kChunkBytes;
    scenario.stop_all_groups();
    const auto write = writer.start_write(offset, make_bytes(get_short_record(offset)));
    scenario.cluster.run_for(60s);
    scenario.accept_losses();
    ASSERT_OK(write.wait_for_result());
    ASSERT_OK(writer.sync());
    scenario.administrator.salvage_files();
    const Status status = scenario.verify_records({offset});
    EXPECT_EQ(status.has_value(), name.empty()) << name << (status ? "" : status.error().message);
  }
}

struct ListingResult {
  std::vector<ByteRange> ranges;
  size_t request_count = 0;
  size_t received_entry_count = 0;
};

ListingResult list_whole_file(SimulatedCluster& cluster, const ScriptedFile& file,
                              bool ignores_writers) {
  const auto result = std::make_shared<ListingResult>();
  cluster.add_message_observer([result](const MessageView& message) {
    result->request_count += std::ranges::count_if(message.header.client_batch().requests(),
                                                   &wire::DataRequest::has_list_extents);
    for (const wire::DataResponse& response : message.header.server_batch().responses()) {
      result->received_entry_count += response.extent_list().entries_size();
    }
  });
  const auto list = ignores_writers ? &Client::list_written_ranges : &Client::list_extents;
  for (ByteRange range = kWholeFile; !range.empty();) {
    const auto start = [=, handle = file.get_handle()](Client& client, auto callback) {
      (client.*list)(handle, range, /*is_coherent=*/false, std::move(callback));
    };
    const ExtentListing listing =
        start_client_call<ExtentListing>(cluster, 0, start).wait_for_result().value();
    for (const auto& entry : listing.entries) {
      result->ranges.push_back({entry.range().begin(), entry.range().end()});
    }
    range.begin = listing.listed_end;
  }
  return *result;
}

TEST(ListingTest, SparseFileCostsOneRequestForEachGroup) {
  BandCluster scenario;
  ScriptedFile first(scenario.cluster, 0, "survey");
  ScriptedFile second(scenario.cluster, 1, "survey");
  std::vector<ByteRange> expected;
  for (uint64_t offset = 0; offset <= 180 * kTerabyte; offset += 20 * kTerabyte) {
    ASSERT_OK(save_range(first, get_short_record(offset)));
    ASSERT_OK(save_range(second, get_short_record(offset + 100)));
    expected.push_back({offset, offset + 200});
  }
  const ListingResult merged = list_whole_file(scenario.cluster, first, true);
  EXPECT_EQ(merged.ranges, expected);
  EXPECT_EQ(merged.request_count, 6);
  EXPECT_EQ(merged.received_entry_count, expected.size());
  EXPECT_EQ(list_whole_file(scenario.cluster, first, false).ranges.size(), 2 * expected.size());
}

TEST(ListingTest, NoGroupListsAChunkTwice) {
  BandCluster scenario(4, 2);
  ScriptedFile file(scenario.cluster, 0, "survey");
  std::vector<ByteRange> expected;
  for (uint64_t chunk = 0; chunk < 3000; ++chunk) {
    expected.push_back({chunk * kChunkBytes, chunk * kChunkBytes + 8});
    ASSERT_OK(write_range(file, expected.back()));
  }
  ASSERT_OK(file.sync());
  const ListingResult listing = list_whole_file(scenario.cluster, file, true);
  EXPECT_EQ(listing.ranges, expected);
  EXPECT_EQ(listing.received_entry_count, expected.size());
}

}  // namespace
}  // namespace seamfs::simulation
