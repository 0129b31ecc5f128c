#include "server/service/leases/lease_table.h"

#include <gtest/gtest.h>

#include "shared/common/byte_model.h"

namespace seamfs::server {
namespace {

constexpr SessionId kSessionCount = 4;
constexpr InodeId kInodeCount = 2;

// Applies each operation to a LeaseTable and to one bitmap per lease.
class LeaseTableChecker {
 public:
  explicit LeaseTableChecker(uint64_t seed) : generator_(seed) {}

  void apply_random_change() {
    const uint64_t choice = generator_.draw_integer(0, 99);
    if (choice < 45) {
      insert_lease();
    } else if (choice < 96) {
      release_range();
    } else if (const Access access = draw_access(); choice < 99) {
      table_.erase_session(access.session);
      std::erase_if(model_, [&](auto& entry) { return entry.first.session == access.session; });
    } else {
      table_.erase_files(RangeSet({access.inode, access.inode + 1}));
      std::erase_if(model_, [&](auto& entry) { return entry.second.inode == access.inode; });
    }
    std::erase_if(model_, [](auto& entry) { return !entry.second.bytes.find_first(kWholeFile); });
  }

  void check_random_queries() {
    const Access access = draw_access();
    const ByteRange range = generator_.draw_range();
    const StridedRange pattern = generator_.draw_pattern();
    ByteModel writable(generator_.get_base());
    ByteModel conflicting(generator_.get_base());
    std::vector<uint64_t> expected_ids;
    bool has_leases = false;
    for (const auto& [key, lease] : model_) {
      if (lease.inode != access.inode) continue;
      has_leases = true;
      if (key.session == access.session) {
        if (lease.is_write) writable.merge(lease.bytes);
      } else if (lease.is_write || access.is_write) {
        conflicting.merge(lease.bytes);
        if (lease.bytes.find_first(range)) expected_ids.push_back(key.id);
      }
    }

    std::vector<uint64_t> ids;
    for (const Lease* lease : table_.list_conflicts(access, range)) ids.push_back(lease->key.id);
    EXPECT_EQ(ids, expected_ids);
    EXPECT_EQ(table_.has_leases(access.inode), has_leases);
    EXPECT_EQ(table_.find_first_conflict(access, pattern, range),
              conflicting.intersect({generator_.get_base(), pattern}).find_first_offset(range));
    if (!range.empty()) {
      EXPECT_EQ(table_.is_writable(access.session, access.inode, range), writable.contains(range));
    }
  }

 private:
  struct ModelLease {
    InodeId inode;
    bool is_write;
    ByteModel bytes;
  };

  Access draw_access() {
    return {generator_.draw_integer(1, kSessionCount), generator_.draw_integer(1, kInodeCount),
            generator_.draw_boolean(0.7)};
  }

  void insert_lease() {
    const Access access = draw_access();
    const LeaseKey key{access.session, ++last_id_};
    const StridedRange pattern = generator_.draw_pattern();
    const ByteRange window = generator_.draw_boolean(0.7) ? kWholeFile : generator_.draw_range();
    ByteModel bytes(generator_.get_base(), pattern);
    bytes.assign({0, window.begin}, false);
    bytes.assign({window.end, kMaxFileBytes}, false);
    table_.insert({key, access.inode, access.is_write, {pattern, RangeSet(window)}});
    model_.emplace(key, ModelLease{access.inode, access.is_write, bytes});
  }

  void release_range() {
    if (model_.empty()) return;
    auto& [key, lease] = *std::next(model_.begin(), generator_.draw_index(model_.size()));
    const ByteRange range = generator_.draw_range();
    table_.release(key, range);
    lease.bytes.assign(range, false);
  }

  RangeGenerator generator_;
  LeaseTable table_;
  std::map<LeaseKey, ModelLease> model_;
  uint64_t last_id_ = 0;
};

TEST(LeaseTableTest, MatchesByteModel) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    LeaseTableChecker checker(seed);
    for (int step = 0; step < 100; ++step) {
      checker.apply_random_change();
      for (int query = 0; query < 4; ++query) checker.check_random_queries();
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
  }
}

TEST(LeaseTableTest, CountsWindowsOfEachSession) {
  LeaseTable table;
  table.insert({{1, 1}, 5, true, {StridedRange::from_range({0, 100}), RangeSet({0, 100})}});
  table.release({1, 1}, {40, 60});
  EXPECT_EQ(table.get_window_count(1), 2);
  EXPECT_EQ(table.get_window_count(2), 0);
  table.release({1, 1}, kWholeFile);
  EXPECT_EQ(table.get_window_count(1), 0);
}

TEST(LeaseIndexTest, VisitsOneOfManyInterleavedWriters) {
  constexpr uint64_t kWriterCount = 1000;
  constexpr uint64_t kRecordBytes = 47'008;
  std::vector<Lease> leases;
  for (uint64_t writer = 0; writer < kWriterCount; ++writer) {
    const StridedRange pattern{writer * kRecordBytes, kRecordBytes, kWriterCount * kRecordBytes,
                               100'000};
    leases.push_back({{writer + 1, 1}, 5, true, {pattern, RangeSet(kWholeFile)}});
  }
  LeaseIndex index;
  for (const Lease& lease : leases) index.insert(lease);

  for (const Lease& lease : leases) {
    const StridedRange& pattern = lease.region.pattern;
    for (const StridedRange& query :
         {pattern, StridedRange::from_range(pattern.get_slot(60'000))}) {
      std::vector<const Lease*> visited;
      index.visit_candidates(query, kWholeFile, [&](const Lease& hit) {
        visited.push_back(&hit);
        return true;
      });
      ASSERT_EQ(visited, std::vector{&lease});
    }
  }
}

}  // namespace
}  // namespace seamfs::server
