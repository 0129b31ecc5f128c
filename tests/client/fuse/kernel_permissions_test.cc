#include "client/fuse/kernel/kernel_permissions.h"

#include <gtest/gtest.h>

namespace seamfs {
namespace {

constexpr Permissions kPrivate{0600, 1, 1};
constexpr Permissions kPublic{0666, 1, 1};
constexpr pid_t kThreadId = 7;

class KernelPermissionsTest : public testing::Test {
 protected:
  KernelPermissionsTest() { record.record_reply(kPrivate); }

  KernelPermissions record;
};

TEST_F(KernelPermissionsTest, RestoredValuesNeedACheck) {
  EXPECT_TRUE(record.is_confirmed(kPrivate));
  record.record_reply(kPublic);
  EXPECT_FALSE(record.is_confirmed(kPublic));
  record.record_reply(kPrivate);
  EXPECT_FALSE(record.is_confirmed(kPrivate));
  record.finish_check(record.start_check(kPrivate));
  EXPECT_TRUE(record.is_confirmed(kPrivate));
}

TEST_F(KernelPermissionsTest, OlderReplyVoidsARunningCheck) {
  const auto sequence = record.start_check(kPublic);
  record.record_reply(kPrivate);
  record.record_reply(kPublic);
  record.finish_check(sequence);
  EXPECT_FALSE(record.is_confirmed(kPublic));
}

TEST_F(KernelPermissionsTest, OnlyItsOwnThreadConfirmsAForcedReply) {
  record.record_forced_reply(kPublic, kThreadId);
  record.record_request(kThreadId + 1);
  EXPECT_FALSE(record.is_confirmed(kPublic));
  record.record_request(kThreadId);
  EXPECT_TRUE(record.is_confirmed(kPublic));
}

TEST_F(KernelPermissionsTest, PendingForcedReplyWithOlderValuesPreventsConfirmation) {
  record.record_forced_reply(kPrivate, kThreadId);
  EXPECT_TRUE(record.needs_locked_request(kPublic));
  const auto sequence = record.start_check(kPublic);
  record.finish_check(sequence);
  EXPECT_FALSE(record.is_confirmed(kPublic));
  record.record_locked_request();
  record.finish_check(sequence);
  EXPECT_FALSE(record.is_confirmed(kPublic));
  record.finish_check(record.start_check(kPublic));
  EXPECT_TRUE(record.is_confirmed(kPublic));
}

}  // namespace
}  // namespace seamfs
