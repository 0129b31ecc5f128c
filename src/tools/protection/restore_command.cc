#include "tools/protection/restore_command.h"

#include <absl/time/time.h>

#include <algorithm>

#include "client/api/path_resolver.h"
#include "client/api/restoration.h"
#include "shared/common/escape.h"
#include "tools/protection/tree_state.h"

namespace seamfs {
namespace {

using Entries = std::vector<wire::AuditEvent>;

std::string format_time(int64_t time_ns) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixNanos(time_ns),
                          absl::UTCTimeZone());
}

std::string get_destination(const wire::AuditEvent& entry, const RestoreOptions& options) {
  if (options.new_path.empty()) return entry.path();
  return options.new_path + entry.path().substr(options.path.size());
}

// True if the file may be the journal of a database, although the manager did not recognize it.
bool is_possible_journal(const wire::AuditEvent& entry, const RestoreOptions& options) {
  if (entry.path() == options.path) return false;
  if (entry.has_origin()) return entry.origin().had_writable_file();
  return entry.path().ends_with("-journal") || entry.path().ends_with("-wal");  // From 0.3.0.
}

Status check_journals(const Entries& entries, const RestoreOptions& options) {
  size_t journal_count = 0;
  for (const wire::AuditEvent& entry : entries) {
    if (options.includes_journals || !is_possible_journal(entry, options)) continue;
    fmt::print(stderr, "Possible journal: {}\n", quote_bytes(entry.path()));
    ++journal_count;
  }
  if (journal_count == 0) return {};
  return make_error(EINVAL,
                    "nothing was restored, because {} files may be journals, which would undo the "
                    "commits of a database: repeat with --journals omit or --journals restore",
                    journal_count);
}

struct Selection {
  Entries entries;
  size_t adjacent_count = 0;       // See count_adjacent_deletions().
  std::optional<int64_t> time_ns;  // Of a directory's state.
};

Result<Selection> select_entries(Entries entries, const RestoreOptions& options) {
  if (!options.time_ns && entries.back().path() == options.path) return Selection{{entries.back()}};
  // The main file has kept its later bytes, so an old journal beside it would undo a commit.
  std::erase_if(entries, [&](const wire::AuditEvent& entry) {
    return (entry.origin().is_auxiliary() && entry.path() != options.path) ||
           (options.includes_journals == false && is_possible_journal(entry, options));
  });
  if (entries.empty()) {
    return make_error(ENOENT,
                      "the trash has only auxiliary files below {}, such as journals: restore one "
                      "by its own path",
                      quote_bytes(options.path + "/"));
  }
  // In place, a replacement selects no state, since its successor usually has the path.
  const auto is_replaced = [](const auto& entry) { return entry.action() == "replace"; };
  Entries replaced_entries;
  if (!options.time_ns && options.new_path.empty() && !std::ranges::all_of(entries, is_replaced)) {
    std::ranges::copy_if(entries, std::back_inserter(replaced_entries), is_replaced);
    std::erase_if(entries, is_replaced);
  }
  Selection selection;
  if (options.time_ns) {
    selection.entries = select_tree_state(entries, *options.time_ns);
  } else {
    selection.entries = select_last_removal(entries);
    selection.adjacent_count = count_adjacent_deletions(entries, selection.entries);
  }
  if (selection.entries.empty()) {
    return make_error(ENOENT, "the trash has no file that was in {} just before {}",
                      quote_bytes(options.path),
                      format_time(options.time_ns.value_or(entries.back().time_ns())));
  }
  const int64_t first_time_ns =
      std::ranges::min_element(selection.entries, {}, &wire::AuditEvent::time_ns)->time_ns();
  selection.time_ns = options.time_ns.value_or(first_time_ns);
  // The files that were replaced later belong to that state too.
  FilePathSet paths;
  for (const wire::AuditEvent& entry : selection.entries) paths.insert_path(entry.path());
  for (wire::AuditEvent& entry : select_tree_state(replaced_entries, first_time_ns)) {
    if (paths.insert_path(entry.path())) selection.entries.push_back(std::move(entry));
  }
  SEAMFS_RETURN_IF_ERROR(check_journals(selection.entries, options));
  fmt::print(stderr, "Restoring the state just before {}.\n", format_time(*selection.time_ns));
  return selection;
}

// A part of an old state beside new files of the same names would be a state that never existed.
Status check_destinations(BlockingClient& client, const Selection& selection,
                          const RestoreOptions& options) {
  for (const wire::AuditEvent& entry : selection.entries) {
    const std::string path = get_destination(entry, options);
    const auto destination = resolve_path(client, path, FinalSymlink::kKeep);
    if (!destination && destination.error().code == ENOENT) continue;
    SEAMFS_RETURN_IF_ERROR(destination);
    if (destination->inode) {
      return make_error(EEXIST, "{} exists, so nothing was restored; --to selects another path{}",
                        quote_bytes(path),
                        selection.time_ns ? ", and --time " + format_time(*selection.time_ns) +
                                                " selects this state"
                                          : "");
    }
  }
  return {};
}

}  // namespace

Result<int64_t> parse_time_ns(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) return absl::ToUnixNanos(time);
  return make_error(EINVAL, "--time is {}; expected a time such as 2027-01-10T14:30:00Z",
                    quote_bytes(text));
}

Status restore_state(BlockingClient& client, Entries entries, const RestoreOptions& options) {
  if (entries.empty()) return {};
  const size_t entry_count = entries.size();
  const auto selection = select_entries(std::move(entries), options);
  SEAMFS_RETURN_IF_ERROR(selection);
  const Entries& state = selection->entries;
  SEAMFS_RETURN_IF_ERROR(check_destinations(client, *selection, options));
  size_t failure_count = 0;
  for (const wire::AuditEvent& entry : state) {
    const std::string path = get_destination(entry, options);
    if (const Status status = restore_file(client, entry.id(), path)) {
      fmt::print("Restored {}.\n", quote_bytes(path));
    } else {
      fmt::print(stderr, "Cannot restore id={}: {}\n", entry.id(),
                 escape_message(status.error().message));
      ++failure_count;
    }
  }
  if (entry_count > state.size()) {
    fmt::print(stderr,
               "{} other files stay in the trash: see `seamfs trash list`, and use --time or their "
               "paths.\n",
               entry_count - state.size());
  }
  if (failure_count != 0) {
    return make_error(EIO, "{} of {} files were not restored", failure_count, state.size());
  }
  if (selection->adjacent_count == 0) return {};
  return make_error(EAGAIN,
                    "the restore may be incomplete: other processes deleted {} more files just "
                    "before. If those belong to the same removal, run the command again",
                    selection->adjacent_count);
}

}  // namespace seamfs
