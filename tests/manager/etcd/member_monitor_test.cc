#include "manager/etcd/member_monitor.h"

#include <absl/strings/escaping.h>

#include "manager/etcd/etcd_fixture.h"

namespace seamfs {
namespace {

class MemberMonitorTest : public EtcdTest {
 protected:
  MemberMonitorTest() { quota_bytes = 4 * kMiB; }

  bool put_large_value(const std::string& key) {
    const Json body = {{"key", absl::Base64Escape(key)},
                       {"value", absl::Base64Escape(std::string(64 * kKiB, 'x'))}};
    return JsonClient(options[0].tls)
        .send_request(options[0].members[0].client_address, "/v3/kv/put", body,
                      std::chrono::seconds(10))
        .has_value();
  }

  bool has_space_alarm() {
    const auto status = EtcdClusterClient(options[0]).read_status(options[0].members[0]);
    return status && status->has_space_alarm;
  }
};

TEST_F(MemberMonitorTest, ReclaimsSpaceAndClearsAlarmAfterRestart) {
  ASSERT_TRUE(wait_until([&] { return !put_large_value("key") && has_space_alarm(); }));
  supervisors = {};
  for (uint32_t index = 0; index < kMemberCount; ++index) start_supervisor(index);
  ASSERT_TRUE(wait_until([&] { return has_space_alarm(); }));

  const MemberMonitor monitors[] = {MemberMonitor(options[0]), MemberMonitor(options[1]),
                                    MemberMonitor(options[2])};
  increment_counter();
  EXPECT_TRUE(wait_until([&] {
    increment_counter();  // etcd releases free pages at a commit.
    const MemberMonitor::Report report = monitors[0].get_report();
    return report.quota_bytes == quota_bytes && report.warnings.empty() && !report.is_full &&
           report.database_bytes < quota_bytes / 8;
  }));
}

TEST_F(MemberMonitorTest, ReportsFullStore) {
  int key_count = 0;
  const MemberMonitor monitors[] = {MemberMonitor(options[0]), MemberMonitor(options[1]),
                                    MemberMonitor(options[2])};
  MemberMonitor::Report report;
  ASSERT_TRUE(wait_until([&] {
    if (key_count < 52) key_count += put_large_value(fmt::format("key{}", key_count));
    report = monitors[0].get_report();
    return report.is_full;
  }));
  ASSERT_FALSE(report.warnings.empty());
  EXPECT_TRUE(report.warnings.back().contains("of its 4 MiB"));
}

}  // namespace
}  // namespace seamfs
