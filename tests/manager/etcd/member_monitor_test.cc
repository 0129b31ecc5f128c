#include "manager/etcd/member_monitor.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include "manager/etcd/etcd_fixture.h"

namespace seamfs {
namespace {

class MemberMonitorTest : public EtcdTest {
 protected:
  MemberMonitorTest() { quota_bytes = 4 * kMiB; }

  Result<Json> send_request(std::string_view path, const Json& body) {
    return JsonClient(options[0].tls)
        .send_request(options[0].members[0].client_address, path, body, std::chrono::seconds(10));
  }

  bool put_large_value(const std::string& key, size_t size = 64 * kKiB) {
    const Json body = {{"key", absl::Base64Escape(key)},
                       {"value", absl::Base64Escape(std::string(size, 'x'))}};
    return send_request("/v3/kv/put", body).has_value();
  }

  bool has_space_alarm() {
    const auto status = EtcdClusterClient(options[0]).read_status(options[0].members[0]);
    return status && status->has_space_alarm;
  }
};

TEST_F(MemberMonitorTest, FreePagesAreReusedAndCauseNoAlarmOrDefragmentation) {
  const auto list_database_inodes = [&] {
    std::vector<ino_t> inodes;
    for (const EtcdOptions& member : options) {
      struct stat attributes{};
      EXPECT_EQ(stat((member.data_directory / "member/snap/db").c_str(), &attributes), 0);
      inodes.push_back(attributes.st_ino);
    }
    return inodes;
  };
  const std::vector<ino_t> initial_inodes = list_database_inodes();
  const MemberMonitor monitors[] = {MemberMonitor(options[0]), MemberMonitor(options[1]),
                                    MemberMonitor(options[2])};
  // The history of one key grows beyond the quota, and is then compacted.
  const auto write_history = [&] {
    for (uint64_t size = 0; size < 2 * quota_bytes; size += 256 * kKiB) {
      ASSERT_TRUE(wait_until([&] { return put_large_value("key", 256 * kKiB); }));
    }
    ASSERT_TRUE(wait_until([&] {
      const auto status = send_request("/v3/maintenance/status", Json::object());
      return status &&
             send_request("/v3/kv/compaction",
                          {{"revision", status->at("header").at("revision")}, {"physical", true}});
    }));
    ASSERT_TRUE(wait_until([&] {
      increment_counter();  // etcd releases free pages at a commit.
      const MemberMonitor::Report report = monitors[0].get_report();
      return report.database_bytes > quota_bytes && report.warnings.empty() && !report.is_full;
    }));
  };
  for (int round = 0; round < 4; ++round) ASSERT_NO_FATAL_FAILURE(write_history());
  EXPECT_LT(monitors[0].get_report().database_bytes, 5 * quota_bytes);
  EXPECT_FALSE(has_space_alarm());
  EXPECT_EQ(list_database_inodes(), initial_inodes);  // A defragmentation replaces the file.
}

// A handshake reads the key file, so the second round succeeds only on the first one's connections.
TEST_F(MemberMonitorTest, ProbesOfAllMembersKeepTheirConnections) {
  EtcdOptions client_options = options[0];
  client_options.tls.key = directory / "probe.key";
  EXPECT_TRUE(wait_until([&] {
    std::filesystem::copy_file(options[0].tls.key, client_options.tls.key);
    EtcdClusterClient client(client_options);
    const auto is_member_serving = [&client](const EtcdMember& member) {
      return client.probe_member(member).kind == MemberProbe::Kind::kServing;
    };
    const bool is_connected = std::ranges::all_of(client_options.members, is_member_serving);
    std::filesystem::remove(client_options.tls.key);
    return is_connected && std::ranges::all_of(client_options.members, is_member_serving);
  }));
}

TEST_F(MemberMonitorTest, ClearsAStoredSpaceAlarm) {
  ASSERT_TRUE(wait_until([&] {
    const auto status = EtcdClusterClient(options[0]).read_status(options[0].members[1]);
    return status &&
           send_request("/v3/maintenance/alarm", {{"action", "ACTIVATE"},
                                                  {"alarm", "NOSPACE"},
                                                  {"memberID", std::to_string(status->id)}});
  }));
  ASSERT_TRUE(wait_until([&] { return has_space_alarm(); }));
  const MemberMonitor monitor(options[0]);
  EXPECT_TRUE(wait_until([&] { return put_large_value("key") && !has_space_alarm(); }));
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
