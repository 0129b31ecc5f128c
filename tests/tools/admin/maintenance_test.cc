#include "tools/admin/maintenance.h"

#include <gmock/gmock.h>

namespace seamfs {
namespace {

TEST(MaintenanceTest, NoServerIsSafeToStopWhileReplicasDiffer) {
  const auto check_status = [](const wire::ClusterStatus& status) {
    Health health = assess_health(status);
    health.is_serving = health.is_fully_replicated = true;
    return check_safe_to_stop(health, "rack-0");
  };
  wire::ClusterStatus status;
  EXPECT_TRUE(check_status(status));
  status.add_inconsistent_inodes(7);
  const Status refusal = check_status(status);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("replicas of some files differ"));
}

}  // namespace
}  // namespace seamfs
