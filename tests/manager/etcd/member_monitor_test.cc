#include "manager/etcd/member_monitor.h"

#include <absl/strings/escaping.h>

#include <asio.hpp>
#include <asio/ssl.hpp>
#include <list>
#include <thread>

#include "manager/etcd/etcd_fixture.h"
#include "shared/common/address.h"

namespace seamfs {
namespace {

class MemberMonitorTest : public EtcdTest {
 protected:
  MemberMonitorTest() { quota_bytes = 4 * kMiB; }

  bool put_large_value(const std::string& key, size_t size = 64 * kKiB) {
    const Json body = {{"key", absl::Base64Escape(key)},
                       {"value", absl::Base64Escape(std::string(size, 'x'))}};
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

// A download of the database that is not read keeps a defragmentation from finishing.
class SlowDefragmentationTest : public MemberMonitorTest {
 protected:
  SlowDefragmentationTest() { quota_bytes = 32 * kMiB; }

  void start_download(const EtcdOptions& member) {
    asio::ssl::context tls(asio::ssl::context::tls_client);
    tls.use_certificate_chain_file(member.tls.certificate);
    tls.use_private_key_file(member.tls.key, asio::ssl::context::pem);
    auto& stream = downloads.emplace_back(context, tls);
    const auto address = parse_address(member.get_local_member().client_address).value();
    stream.next_layer().connect({asio::ip::make_address(address.host), address.port});
    stream.handshake(asio::ssl::stream_base::client);
    asio::write(stream,
                asio::buffer(std::string_view("POST /v3/maintenance/snapshot HTTP/1.1\r\nHost: "
                                              "127.0.0.1\r\nContent-Length: 2\r\n\r\n{}")));
    std::array<char, 1> first_byte{};
    asio::read(stream, asio::buffer(first_byte));
  }

  int64_t count_defragmenting_members() {
    return std::ranges::count_if(options, [](const EtcdOptions& member) {
      std::error_code error;
      return std::ranges::any_of(
          std::filesystem::directory_iterator(member.data_directory / "member/snap", error),
          [](const auto& file) { return file.path().filename().string().starts_with("db.tmp"); });
    });
  }

  asio::io_context context;
  std::list<asio::ssl::stream<asio::ip::tcp::socket>> downloads;
};

TEST_F(SlowDefragmentationTest, NextMemberWaitsForThePreviousOne) {
  ASSERT_TRUE(wait_until([&] { return !put_large_value("key", kMiB) && has_space_alarm(); }));
  // Member 0 is defragmented first, and only the monitor of a leader that serves goes on.
  EtcdClusterClient client(options[0]);
  ASSERT_TRUE(wait_until([&] {
    const auto status = client.read_status(options[0].members[2]);
    if (!status || status->is_leader) return status.has_value();
    for (const EtcdMember& member : options[0].members) {
      std::ignore =
          JsonClient(options[0].tls)
              .send_request(member.client_address, "/v3/maintenance/transfer-leadership",
                            {{"targetID", std::to_string(status->id)}}, std::chrono::seconds(3));
    }
    return false;
  }));
  wait_for_all_voters();
  for (const EtcdOptions& member : options) start_download(member);

  const MemberMonitor monitors[] = {MemberMonitor(options[0]), MemberMonitor(options[1]),
                                    MemberMonitor(options[2])};
  ASSERT_TRUE(wait_until([&] { return count_defragmenting_members() > 0; }));
  std::this_thread::sleep_for(std::chrono::seconds(8));
  EXPECT_LE(count_defragmenting_members(), 1);
  downloads.clear();
  increment_counter();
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
