#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "tools/command/json_output.h"
#include "tools/inspect/commands.h"
#include "tools/inspect/inspected_file.h"

namespace seamfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kGroupFormat = "{:>6} {:>8}  {}\n";

struct LayoutArguments {
  InspectionArguments file;
  std::optional<uint64_t> offset;
};

Json describe_group(const wire::Group& group) {
  std::set<ServerId> servers;
  for (const auto& member : group.in_sync()) servers.insert(get_server_id(member.target()));
  const bool has_primary = group.lease_epoch() != 0;
  return {{"group", group.id()},
          {"primary_server", has_primary ? Json(get_server_id(group.primary())) : Json()},
          {"in_sync_servers", servers}};
}

Result<int> run_layout(const LayoutArguments& arguments) {
  const auto file = InspectedFile::open(arguments.file);
  SEAMFS_RETURN_IF_ERROR(file);
  const auto map = file->client->call(&Client::get_cluster_map);
  SEAMFS_RETURN_IF_ERROR(map);
  Json groups = Json::array();
  for (const auto& [id, group] : map->groups) {
    if (file->layout.contains_group(id)) groups.push_back(describe_group(group));
  }
  const uint64_t offset = arguments.offset.value_or(file->size);
  const ByteRange span = file->layout.get_span(offset);
  const GroupId span_group = file->layout.get_group(offset);
  if (arguments.file.is_json) {
    const Json report{{"span", {{"begin", span.begin}, {"end", span.end}, {"group", span_group}}},
                      {"groups", groups}};
    fmt::print("{}\n", format_json(report));
    return 0;
  }
  fmt::print("Offset {} is in group {}, in the span from {} to {}.\n\n", offset, span_group,
             span.begin, span.end);
  fmt::print(kGroupFormat, "GROUP", "PRIMARY", "IN SYNC");
  for (const Json& group : groups) {
    const Json& primary = group["primary_server"];
    fmt::print(kGroupFormat, group["group"].dump(), primary.is_null() ? "none" : primary.dump(),
               fmt::join(group["in_sync_servers"].get<std::vector<ServerId>>(), " "));
  }
  return 0;
}

}  // namespace

void add_layout_command(CLI::App& app) {
  auto arguments = std::make_shared<LayoutArguments>();
  CLI::App& command = *app.add_subcommand("layout", "Show which servers hold a file's index");
  arguments->file.add_to_command(command);
  command.add_option("--offset", arguments->offset, "The byte to locate; default: the file's end")
      ->check(CLI::Range(uint64_t{0}, kMaxFileBytes));
  set_action(command, [arguments] { return run_layout(*arguments); });
}

}  // namespace seamfs
