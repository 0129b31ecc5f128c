#include "server/service/leases/lock_table.h"

#include <gtest/gtest.h>

#include <array>

#include "shared/protocol/conversions.h"
#include "simulation/runtime/random.h"

namespace seamfs::server {
namespace {

using Mode = wire::FileLock::Mode;

constexpr uint64_t kByteCount = 24;

struct Owner {
  SessionId session;
  uint64_t id;
  wire::FileLock::Kind kind;
  auto operator<=>(const Owner&) const = default;
};
using LockModel = std::map<Owner, std::array<Mode, kByteCount>>;

bool has_conflict(const LockModel& model, Owner owner, Mode mode, ByteRange range) {
  for (const auto& [other, modes] : model) {
    if (other == owner || other.kind != owner.kind) continue;
    for (uint64_t offset = range.begin; offset < range.end; ++offset) {
      if (std::min(mode, modes.at(offset)) != wire::FileLock::UNLOCKED &&
          std::max(mode, modes.at(offset)) == wire::FileLock::EXCLUSIVE) {
        return true;
      }
    }
  }
  return false;
}

size_t count_runs(const LockModel& model, SessionId session) {
  size_t run_count = 0;
  for (const auto& [owner, modes] : model) {
    Mode previous = wire::FileLock::UNLOCKED;
    for (const Mode mode : modes) {
      if (owner.session == session && mode != previous && mode != wire::FileLock::UNLOCKED) {
        ++run_count;
      }
      previous = mode;
    }
  }
  return run_count;
}

TEST(LockTableTest, MatchesByteModel) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    simulation::Random random(seed);
    LockTable table;
    LockModel model;
    for (int step = 0; step < 200; ++step) {
      const Owner owner{random.draw_integer(1, 2), random.draw_integer(1, 2),
                        random.choose_value({wire::FileLock::POSIX, wire::FileLock::FLOCK})};
      const uint64_t begin = random.draw_index(kByteCount);
      const ByteRange range{begin, random.draw_integer(begin + 1, kByteCount)};
      wire::FileLock lock;
      lock.set_inode(5);
      lock.set_kind(owner.kind);
      lock.set_owner(owner.id);
      lock.set_mode(static_cast<Mode>(random.draw_index(3)));
      encode_range(range, lock.mutable_range());

      const bool expects_conflict = has_conflict(model, owner, lock.mode(), range);
      EXPECT_EQ(table.find_conflict(owner.session, lock) != nullptr, expects_conflict);
      if (random.draw_boolean(0.02)) {
        table.erase_session(owner.session);
        std::erase_if(model, [&](auto& entry) { return entry.first.session == owner.session; });
      } else if (!expects_conflict) {
        table.set(owner.session, lock);
        std::fill_n(model[owner].begin() + range.begin, range.size(), lock.mode());
      }
      EXPECT_EQ(table.get_lock_count(owner.session), count_runs(model, owner.session));
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
  }
}

// A scan of the file's locks for each one would make 10^11 comparisons, and exceed the timeout.
TEST(LockTableTest, RestoresTheRecordLocksOfASurvey) {
  constexpr uint64_t kWriterCount = 400;
  constexpr uint64_t kRowCount = 1000;
  LockTable table;
  wire::FileLock lock;
  lock.set_mode(wire::FileLock::EXCLUSIVE);
  for (SessionId session = 0; session < kWriterCount; ++session) {
    for (uint64_t row = 0; row < kRowCount; ++row) {
      const uint64_t record = row * kWriterCount + session;
      encode_range({record * 47008, (record + 1) * 47008}, lock.mutable_range());
      ASSERT_TRUE(table.list_conflicting_sessions(session, lock).empty());
      table.set(session, lock);
    }
  }
  table.erase_session(1);
  EXPECT_EQ(table.get_lock_count(0), kRowCount);
  encode_range({0, UINT64_MAX}, lock.mutable_range());
  EXPECT_EQ(table.list_conflicting_sessions(0, lock).size(), (kWriterCount - 2) * kRowCount);
}

}  // namespace
}  // namespace seamfs::server
