#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <deque>

#include "server/store/data_directory.h"
#include "server/store/group_model.h"
#include "server/store/loop_runtime.h"
#include "server/store/open_store.h"
#include "server/store/simulated_store.h"
#include "shared/common/temporary_directory.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr GroupId kGroupCount = 2;
constexpr uint64_t kFarChunk = get_chunk_index(3 * 1024 * kGiB);

auto tie_state(const FileState& file) {
  return std::tie(file.inode, file.data_end, file.size_floor, file.modification_time_ns);
}

// The production store with tiny thresholds, and with the interface of SimulatedStore.
struct FileStore {
  explicit FileStore(uint64_t seed) : simulation(seed) {}
  ~FileStore() {
    store.reset();
    std::filesystem::remove_all(directory);
  }

  void start_opening() {
    store.reset();
    simulation.discard_tasks();
    // The journal must be able to replace the database at any time.
    if (simulation.generate_random() % 6 == 0) std::filesystem::remove_all(directory / "index");
    store =
        open_store(simulation,
                   {.data_directory = directory, .cluster_id = "test", .has_tiny_thresholds = true})
            .value();
    open_status.reset();
    store->open({[this](const Error& error) { failures.push_back(error); },
                 [this](ChunkId chunk) { corrupt_chunks.push_back(chunk); }},
                [this](Status status) { open_status = std::move(status); });
  }

  Status restart() {
    start_opening();
    SEAMFS_CHECK(simulation.run_until([this] { return open_status.has_value(); }));
    return *open_status;
  }

  void run_scrub() {
    store->start_scrub();
    SEAMFS_CHECK(simulation.run_until([this] { return !store->get_statistics().is_scrubbing; }));
  }

  std::filesystem::path directory =
      create_temporary_directory(std::filesystem::temp_directory_path());
  LoopRuntime simulation;
  std::unique_ptr<Store> store;
  std::optional<Status> open_status;
  std::vector<Error> failures;
  std::vector<ChunkId> corrupt_chunks;
};

// Runs random operations and crashes on a LogStore and compares it with a GroupModel.
template <typename Subject>
class PropertyRun {
 public:
  PropertyRun(uint64_t seed, std::vector<uint64_t> chunk_indexes, size_t file_count)
      : subject_(seed), random_(seed), chunk_indexes_(std::move(chunk_indexes)) {
    while (inodes_.size() < file_count) inodes_.push_back(next_inode_++);
  }

  void run_steps(int step_count) {
    ASSERT_TRUE(subject_.restart());
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      if (step == step_count / 2) delete_files_on_full_disk();
      run_step();
    }
    if (testing::Test::HasFailure()) return;
    set_capacity(kGiB);
    verify_store();
    subject_.run_scrub();
    verify_stored_bytes();
    verify_space_is_reclaimed();
    EXPECT_TRUE(subject_.failures.empty());
    EXPECT_TRUE(subject_.corrupt_chunks.empty());
  }

 private:
  static constexpr bool kIsSimulated = std::same_as<Subject, SimulatedStore>;

  struct Group {
    GroupModel visible;
    GroupModel durable;
    Revision durable_revision = 0;
    std::deque<std::optional<Mutation>> pending;  // Absent: delete_group().
  };

  static void apply_change(GroupModel& model, const std::optional<Mutation>& change) {
    if (change) {
      model.apply_mutation(*change);
    } else {
      model = {};
    }
  }

  void set_capacity([[maybe_unused]] uint64_t capacity_bytes) {
    if constexpr (kIsSimulated) subject_.disk.set_capacity(capacity_bytes);
  }

  uint64_t get_blocking_read_count() {
    if constexpr (kIsSimulated) return subject_.disk.get_blocking_read_count();
    return 0;
  }

  DiskId get_disk_id() {
    if constexpr (kIsSimulated) {
      return subject_.disk.get_disk_id();
    } else {
      return store::read_disk_id(subject_.directory).value();
    }
  }

  [[nodiscard]] Store& get_store() const { return *subject_.store; }
  InodeId draw_inode() { return inodes_[random_.draw_index(inodes_.size())]; }
  uint64_t draw_chunk_index() { return chunk_indexes_[random_.draw_index(chunk_indexes_.size())]; }
  ByteRange draw_range(ByteRange window) {
    const uint64_t begin = random_.draw_integer(window.begin, window.end - 1);
    const uint64_t max_size = random_.choose_value<uint64_t>({4, 500, 9000, kMaxExtentBytes});
    return window.intersect({begin, begin + random_.draw_integer(1, max_size)});
  }

  void run_step() {
    const auto group = static_cast<GroupId>(random_.draw_index(kGroupCount));
    const uint64_t choice = random_.draw_index(1000);
    const uint64_t blocking_read_count = get_blocking_read_count();
    if (choice < 600) {
      append_change(group, draw_mutation(group));
    } else if (choice < 750) {
      const uint64_t chunk_index = draw_chunk_index();
      start_read({group, draw_inode(), chunk_index},
                 draw_range(GroupModel::get_window(chunk_index)));
    } else if (choice < 960) {
      if (choice < 800) start_listing(group);
      const auto duration = random_.choose_value<Duration>({100us, 1ms, 5ms, 40ms});
      subject_.simulation.run_for(kIsSimulated ? duration : duration / 8);
    } else if (choice < 970) {
      return verify_metadata(group);
    } else if (choice < 980) {
      set_capacity(random_.choose_value<uint64_t>({0, 4 * kMiB, kGiB}));
    } else if (choice < 986) {
      delete_file();
    } else if (choice < 988) {
      append_change(group, std::nullopt);
    } else {
      return crash_and_recover();
    }
    EXPECT_EQ(get_blocking_read_count(), blocking_read_count) << "choice=" << choice;
  }

  Mutation draw_mutation(GroupId group) {
    Mutation mutation{.group = group,
                      .version = {1, ++sequence_},
                      .inode = draw_inode(),
                      .chunk_index = draw_chunk_index(),
                      .is_cached = random_.draw_boolean(0.3)};
    const uint64_t choice = random_.draw_index(100);
    if (choice < 84) {
      mutation.modification_time_ns = static_cast<int64_t>(random_.draw_index(1000));
      add_extents(mutation, random_.draw_integer(1, 3));
    } else if (choice < 92) {
      mutation.kind = Mutation::Kind::kReplaceChunk;
      add_extents(mutation, random_.draw_index(3));
    } else if (choice < 96) {
      mutation.kind = Mutation::Kind::kTruncate;
      mutation.truncate_size = random_.choose_value<uint64_t>(
          {0, get_chunk_range(mutation.chunk_index).begin,
           draw_range(GroupModel::get_window(mutation.chunk_index)).end});
    } else if (choice < 98) {
      mutation.kind = Mutation::Kind::kSetFileState;
      mutation.size_floor = random_.draw_index(2) * kGiB;
    } else {
      mutation.kind = Mutation::Kind::kSetGroupMetadata;
      mutation.group_metadata = std::to_string(sequence_);
    }
    return mutation;
  }

  void add_extents(Mutation& mutation, size_t extent_count) {
    ByteRange window = GroupModel::get_window(mutation.chunk_index);
    for (; extent_count > 0 && !window.empty(); --extent_count) {
      const ByteRange range = draw_range(window);
      mutation.extents.push_back(
          copy_to_extents(range.begin, generate_bytes(random_.generate(), range.size())).front());
      mutation.writers.push_back(random_.draw_integer(1, 255));
      window.begin = range.end;
    }
  }

  void append_change(GroupId group_id, const std::optional<Mutation>& change) {
    Group& group = groups_[group_id];
    apply_change(group.visible, change);
    group.pending.push_back(change);
    get_store().raise_seen_revision(sequence_);
    Task on_durable = [this, &group, revision = sequence_] {
      apply_change(group.durable, group.pending.front());
      group.pending.pop_front();
      EXPECT_GE(revision, std::exchange(group.durable_revision, revision));
      durable_revision_ = std::max(durable_revision_, revision);
    };
    if (change) {
      get_store().append(*change, std::move(on_durable));
    } else {
      get_store().delete_group(group_id, std::move(on_durable));
    }
  }

  void delete_file() {
    const InodeId inode = std::exchange(inodes_[random_.draw_index(inodes_.size())], next_inode_++);
    deleted_inodes_.insert({inode, inode + 1});
    repeat_deletions();
  }

  // Random steps rarely end the last use of a segment while an allocation fails.
  void delete_files_on_full_disk() {
    set_capacity(0);
    for (int round = 0; round < 6; ++round) {
      for (GroupId group = 0; group < kGroupCount; ++group)
        append_change(group, draw_mutation(group));
      delete_file();
      subject_.simulation.run_for(random_.draw_duration({}, 10ms));
    }
  }

  void repeat_deletions() {
    get_store().delete_files(deleted_inodes_);
    for (Group& group : groups_) group.visible.delete_files(deleted_inodes_);
  }

  void crash_and_recover() {
    const DiskId disk_id = get_disk_id();
    while (random_.draw_boolean(0.3)) {
      subject_.start_opening();
      subject_.simulation.run_for(random_.draw_duration({}, 8ms));
    }
    const Status status = subject_.restart();
    ASSERT_TRUE(status) << status.error().message;
    read_count_ = 0;
    EXPECT_EQ(get_disk_id(), disk_id);
    EXPECT_GE(get_store().get_seen_revision(), durable_revision_);
    for (GroupId group_id = 0; group_id < kGroupCount; ++group_id) {
      Group& group = groups_[group_id];
      // The version identifies the prefix of the pending changes that survived.
      for (; group.durable.version != get_store().get_group_version(group_id);
           group.pending.pop_front()) {
        ASSERT_FALSE(group.pending.empty()) << "group=" << group_id;
        apply_change(group.durable, group.pending.front());
      }
      group.pending.clear();
      group.durable.delete_files(deleted_inodes_);
      group.visible = group.durable;
    }
    repeat_deletions();
    verify_store();
  }

  void start_read(ChunkId chunk, ByteRange range) {
    const GroupModel::Chunk& model =
        groups_[chunk.group].visible.get_chunk(chunk.inode, chunk.index);
    const auto first =
        model.cells.begin() + (range.begin - GroupModel::get_window(chunk.index).begin);
    ++read_count_;
    get_store().read(
        chunk, range,
        [this, range, expected_version = model.version,
         expected_cells = std::vector(first, first + range.size())](const Result<ChunkData>& data) {
          --read_count_;
          ASSERT_TRUE(data) << data.error().message;
          std::vector<Cell> cells(range.size());
          write_cells(data->extents, data->writers, range.begin, cells);
          EXPECT_TRUE(cells == expected_cells) << "offset=" << range.begin;
          EXPECT_TRUE(std::ranges::all_of(data->extents, &Extent::has_valid_checksum));
          EXPECT_EQ(data->version, expected_version);
        });
  }

  // Lists the group as a resync does.
  void start_listing(GroupId group) {
    using Listing = std::vector<std::tuple<InodeId, uint64_t, uint64_t>>;
    const auto actual = std::make_shared<Listing>();
    const auto list_chunks = [this, group, actual] {
      actual->clear();
      for (const FileState& file : get_store().list_files(group, 0, inodes_.size())) {
        for (const ChunkInfo& chunk :
             get_store().list_chunks({group, file.inode, 0}, chunk_indexes_.size())) {
          actual->emplace_back(file.inode, chunk.index, chunk.version.sequence);
        }
      }
    };
    ++read_count_;
    get_store().load_index(list_chunks, [this, group, actual] {
      --read_count_;
      Listing expected;
      for (const auto& [inode, file] : groups_[group].visible.files) {
        for (const auto& [index, chunk] : file.chunks)
          expected.emplace_back(inode, index, chunk.version.sequence);
      }
      EXPECT_EQ(*actual, expected);
    });
  }

  void verify_metadata(GroupId group) {
    const GroupModel& model = groups_[group].visible;
    EXPECT_EQ(get_store().get_group_version(group), model.version);
    EXPECT_EQ(get_store().get_group_metadata(group), model.metadata);
    const std::vector<GroupId> listed_groups = get_store().list_groups();
    EXPECT_EQ(std::ranges::count(listed_groups, group), model.version == Version{} ? 0 : 1);
    InodeId next_inode = 0;
    for (const FileState& expected : model.list_files()) {
      const std::vector<FileState> listed = get_store().list_files(group, next_inode, 1);
      ASSERT_EQ(listed.size(), 1);
      EXPECT_EQ(tie_state(listed.front()), tie_state(expected));
      EXPECT_EQ(tie_state(get_store().get_file_state(group, expected.inode)), tie_state(expected));
      verify_chunk_list(group, expected.inode);
      next_inode = expected.inode + 1;
    }
    EXPECT_TRUE(get_store().list_files(group, next_inode, 1).empty());
  }

  void verify_chunk_list(GroupId group, InodeId inode) {
    const auto& expected_chunks = groups_[group].visible.files.at(inode).chunks;
    const uint64_t first_index = draw_chunk_index() * random_.draw_index(2);
    const size_t max_count = random_.draw_integer(1, chunk_indexes_.size());
    auto expected = expected_chunks.lower_bound(first_index);
    const auto listed = get_store().list_chunks({group, inode, first_index}, max_count);
    ASSERT_EQ(listed.size(),
              std::min<size_t>(max_count, std::distance(expected, expected_chunks.end())));
    for (const ChunkInfo& chunk : listed) {
      const auto& [index, model] = *expected++;
      EXPECT_EQ(chunk.index, index);
      EXPECT_EQ(chunk.version, model.version);
      EXPECT_EQ(get_store().get_chunk_version({group, inode, index}), model.version);
      uint64_t written_bytes = 0;
      for (const WrittenRange& written :
           get_store().list_written_ranges({group, inode, index}, kWholeFile, SIZE_MAX)) {
        const uint64_t position = written.range.begin - GroupModel::get_window(index).begin;
        EXPECT_EQ(model.cells.at(position) >> 8, written.writer);
        written_bytes += written.range.size();
      }
      EXPECT_EQ(written_bytes, model.cells.size() - std::ranges::count(model.cells, 0));
    }
  }

  void verify_store() {
    for (GroupId group = 0; group < kGroupCount; ++group) {
      verify_metadata(group);
      for (const InodeId inode : inodes_) {
        for (const uint64_t index : chunk_indexes_) {
          start_read({group, inode, index}, GroupModel::get_window(index));
        }
      }
    }
    EXPECT_TRUE(subject_.simulation.run_until([this] { return read_count_ == 0; }));
  }

  void verify_stored_bytes() {
    for (GroupId group = 0; group < kGroupCount; ++group) {
      for (const auto& [inode, file] : groups_[group].visible.files) {
        uint64_t expected_bytes = 0;
        for (const auto& [index, chunk] : file.chunks) {
          expected_bytes += chunk.cells.size() - std::ranges::count(chunk.cells, 0);
        }
        const auto get_file = [this, group, id = inode] {
          return get_store().get_file_state(group, id);
        };
        EXPECT_TRUE(
            subject_.simulation.run_until([&] { return get_file().has_exact_stored_bytes; }));
        EXPECT_EQ(get_file().stored_bytes, expected_bytes);
        verify_chunk_digest(get_file(), file);
      }
    }
  }

  // The digest must equal that of a new file with the same chunk versions.
  void verify_chunk_digest(const FileState& state, const GroupModel::File& file) {
    SimulatedStore copy;
    ASSERT_TRUE(copy.restart());
    for (const auto& [index, chunk] : file.chunks) {
      Mutation write = make_write(0, state.inode, index * kChunkBytes, generate_bytes(1, 1));
      write.version = chunk.version;
      ASSERT_TRUE(copy.append_durably(write));
    }
    EXPECT_EQ(state.chunk_digest, copy.store->get_file_state(0, state.inode).chunk_digest);
    EXPECT_EQ(state.chunk_digest == 0, file.chunks.empty());
  }

  void verify_space_is_reclaimed() {
    get_store().delete_files(RangeSet({0, next_inode_}));
    const auto is_empty = [this] {
      const StoreStatistics statistics = get_store().get_statistics();
      return statistics.stored_bytes == 0 && statistics.pending_bytes == 0;
    };
    if constexpr (kIsSimulated) {
      subject_.simulation.run_for(10s);
      EXPECT_EQ(subject_.disk.get_image().segments.size(),
                1 + get_simulated_store_options().spare_segment_count);
      // The checkpoint, the scrub, the groups, and the two rows of the tail segment.
      EXPECT_LE(subject_.disk.get_image().index_rows.size(), 2 + kGroupCount + 2);
    } else {
      subject_.simulation.run_until(is_empty);
    }
    EXPECT_TRUE(is_empty());
  }

  Subject subject_;
  simulation::Random random_;
  std::array<Group, kGroupCount> groups_;
  const std::vector<uint64_t> chunk_indexes_;
  std::vector<InodeId> inodes_;
  InodeId next_inode_ = 2;
  RangeSet deleted_inodes_;
  uint64_t sequence_ = 0;
  Revision durable_revision_ = 0;
  size_t read_count_ = 0;
};

TEST(LogStorePropertyTest, MatchesByteArrayModelAcrossCrashes) {
  const char* seed_count = std::getenv("SEAMFS_STORE_SEED_COUNT");
  for (uint64_t seed = 1; seed <= std::stoull(seed_count ? seed_count : "30"); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    PropertyRun<SimulatedStore>(seed, {0, 1, 2, 5, kFarChunk, kFarChunk + 1}, 3).run_steps(800);
    if (HasFailure()) return;
  }
  for (const char* path :
       {"store.checkpoint", "store.compaction", "store.overwrite_during_compaction",
        "store.torn_tail", "store.torn_payload", "store.disk_full", "store.early_segment_release",
        "store.paged_chunk", "store.new_chunk_run", "store.index_miss",
        "store.write_waits_for_space"}) {
    EXPECT_GT(test_hooks::path_counts[path], 0) << path;
  }
}

TEST(LogStorePropertyTest, MatchesByteArrayModelOnRocksdbAndFiles) {
  std::vector<uint64_t> chunk_indexes{255, 256, 257, kFarChunk, kFarChunk + 1};
  for (uint64_t index = 0; index < 19; ++index) chunk_indexes.push_back(index);
  test_hooks::path_counts.clear();
  for (uint64_t seed = 1; seed <= 2 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    PropertyRun<FileStore>(seed, chunk_indexes, 8).run_steps(2500);
  }
  for (const char* path :
       {"store.checkpoint", "store.compaction", "store.new_chunk_run", "store.index_miss"}) {
    EXPECT_GT(test_hooks::path_counts[path], 0) << path;
  }
  EXPECT_EQ(test_hooks::path_counts["store.wrong_scan"], 0);
}

}  // namespace
}  // namespace seamfs
