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
  const auto stride = file->client->call(&Client::find_stride, file->handle, offset);
  SEAMFS_RETURN_IF_ERROR(stride);
  FileLayout layout = file->layout;
  const Band band = layout.get_band(offset);
  Json report{{"band",
               {{"begin", band.range.begin},
                {"end", band.range.end},
                {"stride", *stride ? Json(**stride) : Json()}}},
              {"span", Json()},
              {"groups", groups}};
  std::string summary = fmt::format("Offset {} is in the unused band from {} to {}.", offset,
                                    band.range.begin, band.range.end);
  if (*stride) {
    layout.band_strides = std::make_shared<BandStrides>(BandStrides{{band.index, **stride}});
    const ByteRange span = layout.get_span(offset);
    const GroupId group = layout.get_group(offset);
    report["span"] = {{"begin", span.begin}, {"end", span.end}, {"group", group}};
    summary =
        fmt::format("Offset {} is in group {}, in {} from {} to {}.", offset, group,
                    **stride == 0 ? "the span" : fmt::format("a column of stride {},", **stride),
                    span.begin, span.end);
  }
  if (arguments.file.is_json) {
    fmt::print("{}\n", format_json(report));
    return 0;
  }
  fmt::print("{}\n\n", summary);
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
