#include "client/fuse/lock_registry.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

constexpr LockOwner kOwner{.inode = 2, .id = 7};
constexpr HandleId kClosedHandle = 1;
constexpr HandleId kNewHandle = 2;

// The closed handle has locked byte 0. The new one has the same owner, and requests bytes 0 and 1.
class LockRegistryTest : public testing::Test {
 protected:
  LockRegistryTest() {
    LockRegistry::PendingRequest first_request{kOwner, kClosedHandle, {0, 1}};
    registry.start_request(first_request);
    registry.finish_request(first_request, wire::FileLock::EXCLUSIVE, 1, record_unlock);
    registry.start_request(request);
  }

  void finish_request(wire::FileLock::Mode mode) {
    registry.finish_request(request, mode, 2, record_unlock);
  }
  void release_handle(HandleId handle) {
    registry.release_handle(kOwner.inode, handle, record_unlock);
  }

  LockRegistry registry;
  LockRegistry::PendingRequest request{kOwner, kNewHandle, {0, 2}};
  RangeSet unlocked_bytes;
  const LockRegistry::StartUnlock record_unlock = [this](const LockOwner&, ByteRange range) {
    unlocked_bytes.insert(range);
  };
};

TEST_F(LockRegistryTest, ReleaseAfterARefusalUnlocksTheRequestedBytes) {
  finish_request(wire::FileLock::UNLOCKED);
  EXPECT_TRUE(unlocked_bytes.empty());
  release_handle(kClosedHandle);
  EXPECT_TRUE(unlocked_bytes.contains_value(0));
}

TEST_F(LockRegistryTest, ReleaseStopsAWaitAndItsFailureUnlocksTheRequestedBytes) {
  release_handle(kClosedHandle);
  EXPECT_FALSE(unlocked_bytes.overlaps(request.range));
  EXPECT_TRUE(request.stop_source.stop_requested());
  finish_request(wire::FileLock::UNLOCKED);
  EXPECT_TRUE(unlocked_bytes.contains_value(0));
}

TEST_F(LockRegistryTest, ReleaseBeforeAGrantKeepsTheNewLock) {
  release_handle(kClosedHandle);
  finish_request(wire::FileLock::EXCLUSIVE);
  EXPECT_FALSE(unlocked_bytes.overlaps(request.range));
}

TEST_F(LockRegistryTest, ReleaseAfterAGrantKeepsTheNewLock) {
  finish_request(wire::FileLock::EXCLUSIVE);
  release_handle(kClosedHandle);
  EXPECT_FALSE(unlocked_bytes.overlaps(request.range));
}

TEST_F(LockRegistryTest, GrantAfterTheReleaseOfItsOwnHandleLeavesNoEntry) {
  release_handle(kClosedHandle);
  release_handle(kNewHandle);
  EXPECT_TRUE(unlocked_bytes.contains(request.range));
  finish_request(wire::FileLock::EXCLUSIVE);
  EXPECT_FALSE(registry.find(kOwner));
}

}  // namespace
}  // namespace seamfs
