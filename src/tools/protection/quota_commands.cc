#include <algorithm>
#include <charconv>
#include <memory>
#include <string>

#include "client/api/quotas.h"
#include "shared/common/escape.h"
#include "tools/command/json_output.h"
#include "tools/command/numbers.h"
#include "tools/protection/commands.h"

namespace seamfs {
namespace {

constexpr const char* kUnlimitedText = "unlimited";

// Shared by the commands, of which one runs.
struct Arguments {
  std::string path;
  std::optional<std::string> size;
  std::optional<std::string> name_count;
  bool prints_json = false;
};

Result<uint64_t> parse_name_count(const std::string& text) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error == std::errc() && end == text.data() + text.size()) return count;
  return make_error(EINVAL, "--names {} is neither a decimal number nor '{}'", quote_bytes(text),
                    kUnlimitedText);
}

Result<std::optional<uint64_t>> parse_limit(const std::optional<std::string>& text,
                                            Result<uint64_t> (*parse)(const std::string&)) {
  if (!text) return std::nullopt;
  if (*text == kUnlimitedText) return kUnlimited;
  const auto limit = parse(*text);
  SEAMFS_RETURN_IF_ERROR(limit);
  return *limit;
}

void print_table(const std::vector<Quota>& quotas) {
  const auto print_row = [](const auto&... cells) {
    fmt::print("{:>16}  {:>16}  {:>10}  {:>10}  {}\n", cells...);
  };
  print_row("USED_BYTES", "MAX_BYTES", "NAMES", "MAX_NAMES", "PATH");
  for (const Quota& quota : quotas) {
    print_row(quota.used_bytes(),
              quota.has_max_bytes() ? std::to_string(quota.max_bytes()) : kUnlimitedText,
              quota.name_count(),
              quota.has_max_name_count() ? std::to_string(quota.max_name_count()) : kUnlimitedText,
              quote_bytes(quota.path()));
  }
}

void print_json(const Quota& quota) {
  using Json = nlohmann::ordered_json;
  fmt::print("{}\n",
             format_json({{"path", quota.path()},
                          {"used_bytes", quota.used_bytes()},
                          {"max_bytes", quota.has_max_bytes() ? Json(quota.max_bytes()) : Json()},
                          {"name_count", quota.name_count()},
                          {"max_name_count",
                           quota.has_max_name_count() ? Json(quota.max_name_count()) : Json()}}));
}

Status print_quotas(BlockingClient& client, const Arguments& arguments) {
  std::vector<Quota> quotas;
  if (arguments.path.empty()) {
    auto listed = list_quotas(client);
    SEAMFS_RETURN_IF_ERROR(listed);
    quotas = *std::move(listed);
  } else {
    const auto quota = get_quota(client, arguments.path);
    SEAMFS_RETURN_IF_ERROR(quota);
    quotas.push_back(*quota);
  }
  std::ranges::sort(quotas, {}, &Quota::path);
  if (arguments.prints_json) {
    std::ranges::for_each(quotas, print_json);
  } else {
    print_table(quotas);
  }
  return {};
}

Status set_limits(BlockingClient& client, const Arguments& arguments) {
  if (!arguments.size && !arguments.name_count) {
    return make_error(EINVAL, "SIZE or --names is required");
  }
  const auto max_bytes = parse_limit(arguments.size, parse_byte_count);
  const auto max_name_count = parse_limit(arguments.name_count, parse_name_count);
  SEAMFS_RETURN_IF_ERROR(max_bytes);
  SEAMFS_RETURN_IF_ERROR(max_name_count);
  SEAMFS_RETURN_IF_ERROR(set_quota(client, arguments.path, *max_bytes, *max_name_count));
  return print_quotas(client, arguments);
}

}  // namespace

void add_quota_commands(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App& quota = *app.add_subcommand("quota", "Limit the bytes and names in a directory tree")
                         ->require_subcommand(1);
  CLI::App& set = add_client_command(
      quota, "set", "ADMIN_FILE", "Set or change a directory's limits, and count its contents",
      [arguments](BlockingClient& client) { return set_limits(client, *arguments); });
  CLI::App& remove = add_client_command(
      quota, "remove", "ADMIN_FILE", "Remove a directory's quota",
      [arguments](BlockingClient& client) { return remove_quota(client, arguments->path); });
  for (CLI::App* command : {&set, &remove}) {
    command->add_option("PATH", arguments->path, "Relative to the root of the file system")
        ->required();
  }
  set.add_option("SIZE", arguments->size, "Such as 20TB, or 'unlimited'. Default: unchanged");
  set.add_option("--names", arguments->name_count,
                 "The most files, directories and links, or 'unlimited'. Default: unchanged");
  CLI::App& list = add_client_command(
      quota, "list", "CLUSTER_FILE", "List the quotas and their usage",
      [arguments](BlockingClient& client) { return print_quotas(client, *arguments); });
  list.add_option("PATH", arguments->path, "Only the nearest quota at or above this path");
  list.add_flag("--json", arguments->prints_json, "Print one JSON object per line");
}

}  // namespace seamfs
