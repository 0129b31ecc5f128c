#include "client/data/cache/file_cache.h"

#include <gtest/gtest.h>

#include <cstring>

#include "shared/cluster/file_layout.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::client {
namespace {

using simulation::Random;

constexpr int kAbsent = -1;
constexpr uint64_t kWindowBytes = 96 * kKiB;

// Compares a FileCache with one array per layer, over a window that crosses a chunk boundary.
class CacheModel {
 public:
  CacheModel(MemoryBudget& budget, uint64_t seed, uint64_t boundary)
      : budget_(budget), cache_(budget), random_(seed), base_(boundary - kWindowBytes / 4) {}

  void run_step() {
    switch (random_.draw_index(8)) {
      case 0:
        return begin_flush();
      case 1:
        return finish_flush();
      case 2:
        return insert_clean();
      case 3:
        return erase_clean();
      case 4:
        return check_read();
      default:
        return write();
    }
  }

 private:
  using Layer = std::vector<int16_t>;

  std::span<int16_t> get_span(Layer& layer, ByteRange range) const {
    return std::span(layer).subspan(range.begin - base_, range.size());
  }

  ByteRange draw_range() {
    const uint64_t max_size = random_.choose_value<uint64_t>({1, 16, 700, 5000, 70000});
    const uint64_t end = base_ + kWindowBytes;
    const uint64_t begin = last_end_ > base_ && last_end_ < end && random_.draw_boolean(0.4)
                               ? last_end_
                               : random_.draw_integer(base_, end - 1);
    last_end_ = std::min(begin + random_.draw_integer(1, max_size), end);
    return {begin, last_end_};
  }

  std::vector<CachedExtent> fill_range(Layer& layer, ByteRange range) {
    std::vector<std::byte> bytes;
    uint64_t state = random_.generate();
    for (int16_t& value : get_span(layer, range)) {
      state = state * 6364136223846793005 + 1;
      value = static_cast<int16_t>(state >> 56);
      bytes.push_back(static_cast<std::byte>(value));
    }
    std::vector<CachedExtent> entries;
    for (const Extent& extent : copy_to_extents(range.begin, bytes)) {
      entries.push_back({extent, budget_.make_charge(extent.data.size() + kExtentOverheadBytes)});
    }
    return entries;
  }

  Layer flatten_extents(const ExtentList& extents) const {
    Layer layer(kWindowBytes, kAbsent);
    for (const Extent& extent : extents) {
      const auto values = get_span(layer, extent.get_range());
      EXPECT_EQ(std::ranges::count(values, kAbsent), values.size()) << "extents overlap";
      std::ranges::transform(extent.data.get_bytes(), values.begin(), std::to_integer<int16_t>);
    }
    return layer;
  }

  void write() {
    const ByteRange range = draw_range();
    for (CachedExtent& entry : fill_range(dirty_, range)) cache_.write(std::move(entry));
    std::ranges::fill(get_span(clean_, range), kAbsent);
  }

  void insert_clean() {
    for (CachedExtent& entry : fill_range(clean_, draw_range())) {
      cache_.insert_clean(std::move(entry));
    }
  }

  void erase_clean() {
    const ByteRange range = draw_range();
    cache_.erase_clean(range);
    std::ranges::fill(get_span(clean_, range), kAbsent);
  }

  void begin_flush() {
    const uint64_t chunk_index = get_chunk_index(base_) + random_.draw_index(2);
    const ByteRange chunk = get_chunk_range(chunk_index).intersect({base_, base_ + kWindowBytes});
    Layer expected(kWindowBytes, kAbsent);
    bool is_blocked = false;
    for (size_t index = chunk.begin - base_; index < chunk.end - base_; ++index) {
      expected[index] = dirty_[index];
      is_blocked |= dirty_[index] != kAbsent && in_flight_[index] != kAbsent;
    }
    const ExtentList extents = cache_.begin_flush(chunk_index);
    ASSERT_TRUE(is_blocked ? extents.empty() : flatten_extents(extents) == expected);
    ASSERT_TRUE(std::ranges::is_sorted(extents, {}, &Extent::offset));
    for (const Extent& extent : extents) {
      ASSERT_TRUE(extent.has_valid_checksum());
      ASSERT_LE(extent.data.size(), kMaxExtentBytes);
      const auto values = get_span(dirty_, extent.get_range());
      std::ranges::copy(values, get_span(in_flight_, extent.get_range()).begin());
      std::ranges::fill(values, kAbsent);
    }
    if (!extents.empty()) flushes_.push_back(extents);
  }

  void finish_flush() {
    if (flushes_.empty()) return;
    std::swap(flushes_[random_.draw_index(flushes_.size())], flushes_.back());
    for (const Extent& extent : flushes_.back()) {
      cache_.finish_flush(extent.get_range());
      std::ranges::fill(get_span(in_flight_, extent.get_range()), kAbsent);
    }
    flushes_.pop_back();
  }

  void check_read() {
    const ByteRange range = draw_range();
    Layer expected(kWindowBytes, kAbsent);
    uint64_t unsaved_end = 0;
    uint64_t unsaved_count = 0;
    uint64_t missing_count = 0;
    for (size_t index = 0; index < kWindowBytes; ++index) {
      const int16_t unsaved = dirty_[index] != kAbsent ? dirty_[index] : in_flight_[index];
      if (unsaved != kAbsent) unsaved_end = base_ + index + 1;
      unsaved_count += (dirty_[index] != kAbsent) + (in_flight_[index] != kAbsent);
      if (!range.contains({base_ + index, base_ + index + 1})) continue;
      expected[index] = unsaved != kAbsent ? unsaved : clean_[index];
      missing_count += expected[index] == kAbsent;
    }
    RangeSet missing(range);
    ExtentList extents;
    cache_.read(missing, extents);
    ASSERT_TRUE(flatten_extents(extents) == expected);
    for (const ByteRange gap : missing.list_ranges()) missing_count -= gap.size();
    ASSERT_EQ(missing_count, 0);
    ASSERT_EQ(cache_.get_unsaved_end(), unsaved_end);
    ASSERT_EQ(cache_.get_unsaved_byte_count(), unsaved_count);
  }

  MemoryBudget& budget_;
  FileCache cache_;
  Random random_;
  uint64_t base_;
  uint64_t last_end_ = 0;
  Layer dirty_ = Layer(kWindowBytes, kAbsent);
  Layer in_flight_ = dirty_;
  Layer clean_ = dirty_;
  std::vector<ExtentList> flushes_;
};

class FileCacheTest : public testing::Test {
 protected:
  CachedExtent make_entry(uint64_t offset, size_t size) {
    return {copy_to_extents(offset, std::vector<std::byte>(size)).front(),
            budget.make_charge(size)};
  }

  simulation::Simulation simulation;
  Runtime& runtime = simulation.add_node("client", Role::kClient).get_runtime();
  int flush_count = 0;
  MemoryBudget budget{runtime, 1000, [this] { ++flush_count; }};
};

TEST_F(FileCacheTest, MatchesByteArrayModel) {
  const std::array boundaries{kChunkBytes, 4 * kGiB, 3000 * kGiB, kMaxFileBytes - kChunkBytes};
  for (uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    {
      CacheModel model(budget, seed, boundaries[seed % boundaries.size()]);
      for (int step = 0; step < 400; ++step) ASSERT_NO_FATAL_FAILURE(model.run_step());
    }
    ASSERT_EQ(budget.get_used_bytes(), 0);
  }
}

TEST_F(FileCacheTest, SliceKeepsTheChargeOfItsAllocation) {
  FileCache cache(budget);
  cache.insert_clean(make_entry(0, 900));
  cache.erase_clean({1, 900});
  EXPECT_EQ(budget.get_used_bytes(), 900);
  cache.erase_clean({0, 1});
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

TEST_F(FileCacheTest, MergesAdjacentSingleByteWrites) {
  FileCache cache(budget);
  for (uint64_t offset = 0; offset < 2000; ++offset) cache.write(make_entry(offset, 1));
  EXPECT_EQ(budget.get_used_bytes(), 2000 + kExtentOverheadBytes);
  EXPECT_EQ(cache.begin_flush(0).size(), 1);
}

TEST_F(FileCacheTest, FullBudgetEvictsThenAdmitsWritesInOrder) {
  MemoryBudget::Charge clean = budget.make_charge(400);
  budget.add_evictable([&] { clean.reset(); });
  std::vector<MemoryBudget::Charge> charges;
  for (const uint64_t size : {700, 5000, 10}) {
    budget.wait_for_space(size, [&, size] { charges.push_back(budget.make_charge(size)); });
  }
  EXPECT_EQ(clean, nullptr);
  EXPECT_EQ(flush_count, 1);
  EXPECT_EQ(budget.try_charge(1), nullptr);
  for (const uint64_t expected_bytes : {700, 5000, 10}) {
    EXPECT_EQ(budget.get_used_bytes(), expected_bytes);
    runtime.run_exclusive([&] { charges.clear(); });
  }
}

}  // namespace
}  // namespace seamfs::client
