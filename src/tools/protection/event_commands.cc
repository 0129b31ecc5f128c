#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <set>

#include "client/api/protection.h"
#include "shared/common/escape.h"
#include "shared/common/format_count.h"
#include "shared/protocol/audit_text.h"
#include "tools/command/json_output.h"
#include "tools/protection/commands.h"
#include "tools/protection/restore_command.h"

namespace seamfs {
namespace {

// Shared by the commands, of which one runs.
struct Arguments {
  std::string path = "/";
  uint64_t id = 0;
  std::string new_path;
  std::optional<std::string> time;
  std::optional<std::string> journal_action;
  bool prints_json = false;

  // Returns `path` with a leading slash and no trailing one, or "" for the root.
  [[nodiscard]] std::string get_prefix() const {
    std::string prefix = (std::filesystem::path("/") / path).lexically_normal();
    while (prefix.ends_with('/')) prefix.pop_back();
    return prefix;
  }
};

bool is_selected(const wire::AuditEvent& event, const std::string& prefix, uint64_t id) {
  const auto is_below = [&prefix](const std::string& path) {
    return prefix.empty() || path == prefix || path.starts_with(prefix + "/");
  };
  return (id == 0 || event.id() == id) && (is_below(event.path()) || is_below(event.detail()));
}

Status visit_events(BlockingClient& client, EventSource source, const Arguments& arguments,
                    const std::function<void(const wire::AuditEvent&)>& visit) {
  const std::string prefix = arguments.get_prefix();
  for (uint64_t previous_id = 0;;) {
    const auto events = list_events(client, source, previous_id);
    SEAMFS_RETURN_IF_ERROR(events);
    if (events->empty()) return {};
    for (const wire::AuditEvent& event : *events) {
      if (is_selected(event, prefix, arguments.id)) visit(event);
    }
    previous_id = events->back().id();
  }
}

void print_json(const wire::AuditEvent& event) {
  using Json = nlohmann::ordered_json;
  const wire::Actor& actor = event.actor();
  const Json output = {{"id", event.id()},
                       {"time_ns", event.time_ns()},
                       {"action", event.action()},
                       {"path", event.path()},
                       {"detail", event.detail()},
                       {"inode", event.inode()},
                       {"size", event.has_size() ? Json(event.size()) : Json()},
                       {"node_name", actor.node_name()},
                       {"uid", actor.has_uid() ? Json(actor.uid()) : Json()},
                       {"process_id", actor.process_id()},
                       {"session", actor.session()},
                       {"is_admin", actor.is_admin()}};
  fmt::print("{}\n", format_json(output));
}

void print_text(const wire::AuditEvent& event) {
  fmt::print("{} {:%FT%TZ} {}\n", event.id(), fmt::gmtime(event.time_ns() / 1'000'000'000),
             describe_audit_event(event));
}

Result<std::vector<wire::AuditEvent>> select_deleted_files(BlockingClient& client,
                                                           const Arguments& arguments) {
  if (arguments.path.empty()) return make_error(EINVAL, "PATH is empty; / selects all files");
  std::vector<wire::AuditEvent> events;
  SEAMFS_RETURN_IF_ERROR(visit_events(client, EventSource::kTrash, arguments,
                                      [&](const auto& event) { events.push_back(event); }));
  if (events.empty() && (arguments.id != 0 || !arguments.get_prefix().empty())) {
    return make_error(ENOENT, "{}: no such file in the trash", quote_bytes(arguments.path));
  }
  return events;
}

// The entry of a path above 4,000 bytes starts with "<inode N>", so that no prefix selects it. Its
// ancestors show whether it was in the directory of `selected_events`.
Status check_long_paths(BlockingClient& client, const std::string& prefix,
                        const std::vector<wire::AuditEvent>& selected_events) {
  if (prefix.empty()) return {};
  const auto depth = static_cast<int>(std::ranges::count(prefix, '/'));
  const auto get_directory = [depth](const wire::AuditEvent& event) -> InodeId {
    const auto& ancestors = event.origin().ancestors();
    return depth < ancestors.size() ? ancestors[ancestors.size() - 1 - depth] : 0;
  };
  std::set<InodeId> directories;
  for (const wire::AuditEvent& event : selected_events) directories.insert(get_directory(event));
  directories.erase(0);
  if (directories.empty()) return {};
  std::vector<uint64_t> ids;
  SEAMFS_RETURN_IF_ERROR(visit_events(client, EventSource::kTrash, {}, [&](const auto& event) {
    if (!event.path().starts_with('/') && directories.contains(get_directory(event))) {
      ids.push_back(event.id());
    }
  }));
  if (ids.empty()) return {};
  return make_error(ENAMETOOLONG,
                    "the paths of some files below {} exceed 4,000 bytes, so they stay in the "
                    "trash: select each with the path / and --id {}",
                    quote_bytes(prefix), fmt::join(ids, ", "));
}

Status restore_files(BlockingClient& client, const Arguments& arguments) {
  RestoreOptions options{.path = arguments.get_prefix(), .new_path = arguments.new_path};
  if (arguments.time) {
    const auto time_ns = parse_time_ns(*arguments.time);
    SEAMFS_RETURN_IF_ERROR(time_ns);
    options.time_ns = *time_ns;
  }
  if (arguments.journal_action) options.includes_journals = arguments.journal_action == "restore";
  auto events = select_deleted_files(client, arguments);
  SEAMFS_RETURN_IF_ERROR(events);
  if (arguments.id != 0) {  // That entry is restored even if it is a journal.
    events->front().mutable_origin()->clear_is_auxiliary();
    options.includes_journals = true;
  }
  SEAMFS_RETURN_IF_ERROR(restore_state(client, *events, options));
  return arguments.id != 0 ? Status() : check_long_paths(client, options.path, *events);
}

Status purge_files(BlockingClient& client, const Arguments& arguments) {
  const auto events = select_deleted_files(client, arguments);
  SEAMFS_RETURN_IF_ERROR(events);
  for (const wire::AuditEvent& event : *events) {
    Status status = purge_file(client, event.id());
    if (!status && status.error().code != ENOENT) return status;  // It may have just expired.
  }
  fmt::print("Purged {}.\n", format_count(events->size(), "file"));
  return arguments.id != 0 ? Status() : check_long_paths(client, arguments.get_prefix(), *events);
}

}  // namespace

void add_event_commands(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  const auto add_listing = [&](CLI::App& parent, const char* name, const char* file_name,
                               const char* description, EventSource source) {
    CLI::App& command = add_client_command(
        parent, name, file_name, description, [arguments, source](BlockingClient& client) {
          return visit_events(client, source, *arguments,
                              arguments->prints_json ? print_json : print_text);
        });
    command.add_option("PATH", arguments->path, "Only this file or directory");
    command.add_flag("--json", arguments->prints_json, "Print one JSON object per line");
  };
  add_listing(app, "audit", "ADMIN_FILE", "List who deleted, truncated, renamed or sealed what",
              EventSource::kAuditLog);

  CLI::App& trash =
      *app.add_subcommand("trash", "List, restore or purge deleted files")->require_subcommand(1);
  add_listing(trash, "list", "CLUSTER_FILE", "List the files, oldest first", EventSource::kTrash);
  CLI::App& restore = add_client_command(
      trash, "restore", "CLUSTER_FILE",
      "Restore a file, or a directory as it was before its last deletions",
      [arguments](BlockingClient& client) { return restore_files(client, *arguments); });
  CLI::App& purge = add_client_command(
      trash, "purge", "ADMIN_FILE", "Delete files permanently",
      [arguments](BlockingClient& client) { return purge_files(client, *arguments); });
  for (CLI::App* command : {&restore, &purge}) {
    command->add_option("PATH", arguments->path, "A deleted file, or a directory above it")
        ->required();
    command->add_option("--id", arguments->id, "Only the file with this ID in the list")
        ->check(CLI::PositiveNumber);
  }
  restore.add_option("--to", arguments->new_path, "Use this in place of PATH");
  restore
      .add_option("--time", arguments->time,
                  "Restore the state just before this time, such as 2027-01-10T14:30:00Z")
      ->excludes("--id");
  restore
      .add_option("--journals", arguments->journal_action,
                  "What to do with the files that the command lists as possible journals")
      ->check(CLI::IsMember({"omit", "restore"}))
      ->excludes("--id");
}

}  // namespace seamfs
