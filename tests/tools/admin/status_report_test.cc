#include "tools/admin/status_report.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tools/admin/message_groups.h"

namespace seamfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(StatusReportTest, GroupsMessagesThatDifferInTheirValues) {
  EXPECT_THAT(
      group_messages(
          {R"(The disk 00000000000000ab of server-3 ("/a (1") is lost. Groups: 1-3, 7.)",
           R"(writer "b\"" is dead)", "server 1 is slow", R"(writer "a 1" is dead)",
           R"(The disk f0000000000000c1 of server-4 ("/b") is lost. Groups: 2.)",
           R"(The disk 1000000000000000 of server-10 ("") is lost. Groups: 4 and 9 more.)",
           R"(writer "c" is dead)", "server 2 is slow"}),
      ElementsAre(testing::StartsWith("[3 times: servers 3-4, 10] The disk 00000000000000ab"),
                  R"([3 times: "a 1", "b\"", "c"] writer "b\"" is dead)", "server 1 is slow",
                  "server 2 is slow"));
}

TEST(StatusReportTest, FitsOneScreenOn250Servers) {
  wire::ClusterStatus status;
  for (ServerId server = 0; server < 250; ++server) {
    for (uint32_t disk = 0; disk < 4; ++disk) {
      const TargetId id = make_target_id(server, disk);
      wire::Target& target = *status.mutable_map()->add_targets();
      target.set_id(id);
      target.set_server(server);
      target.set_address(fmt::format("host-{}.example:7000", server));
      target.set_is_up(server % 3 != 0);
      (*status.mutable_target_directories())[id] = fmt::format("/disk{}", disk);
      (*status.mutable_target_statistics())[id].set_capacity_bytes(server % 3 == 1 ? kGiB : 0);
    }
    status.add_problems(fmt::format("server {} sends no heartbeats", server));
    status.add_warnings(fmt::format("writer \"node-{}\" of inode 5 is dead", server));
  }
  const std::string text = format_status_text(status, /*shows_all=*/false);
  size_t row_count = 0;
  for (size_t begin = 0; begin < text.size(); begin = text.find('\n', begin) + 1) {
    row_count += (text.find('\n', begin) - begin) / 80 + 1;
  }
  EXPECT_LE(row_count, 24) << text;
  EXPECT_THAT(text, HasSubstr("[84 times: servers 0, 3, 6, 9, 12, 15 and 78 more] server-0"));
  for (const std::string& full : {format_status_text(status, true), format_status_json(status)}) {
    EXPECT_THAT(full, HasSubstr("server-249 (host-249.example:7000) is down"));
  }
}

TEST(StatusReportTest, ManyKindsOfProblemsHideNoSeverity) {
  wire::ClusterStatus status;
  for (size_t length = 1; length < 30; ++length) status.add_problems(std::string(length, 'x'));
  status.add_warnings("the first warning");
  const std::string text = format_status_text(status, /*shows_all=*/false);
  EXPECT_THAT(text, HasSubstr("Problem: 17 more;"));
  EXPECT_THAT(text, HasSubstr("Warning: the first warning"));
}

}  // namespace
}  // namespace seamfs
