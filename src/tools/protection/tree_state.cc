#include "tools/protection/tree_state.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <string_view>

#include "shared/common/result.h"

namespace seamfs {
namespace {

// As between the processes of `find -exec rm`.
constexpr auto kMaxPause = std::chrono::seconds(10);
// One `rm -r` may wait for an absent manager.
constexpr auto kMaxPauseInProcess = std::chrono::minutes(5);

using ProcessId = std::pair<uint64_t, uint32_t>;  // With its session.

// The latest consecutive deletions of one process.
struct Removal {
  const wire::AuditEvent* first = nullptr;
  int64_t last_creation_time_ns = 0;  // Of the files that the process has created itself.
  FilePathSet paths;
};

ProcessId get_process(const wire::AuditEvent& entry) {
  return {entry.actor().session(), entry.actor().process_id()};
}

bool are_in_one_series(const wire::AuditEvent& earlier, const wire::AuditEvent& later) {
  const bool is_same_process = get_process(earlier) == get_process(later);
  const std::chrono::nanoseconds pause(later.time_ns() - earlier.time_ns());
  return pause <= (is_same_process ? kMaxPauseInProcess : kMaxPause);
}

}  // namespace

bool FilePathSet::insert_path(const std::string& path) {
  for (size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    if (paths_.contains(std::string_view(path).substr(0, end))) return false;
  }
  const std::string prefix = path + '/';
  const auto descendant = paths_.lower_bound(prefix);
  if (descendant != paths_.end() && descendant->starts_with(prefix)) return false;
  return paths_.insert(path).second;
}

int64_t find_last_series_time_ns(const std::vector<wire::AuditEvent>& entries) {
  SEAMFS_CHECK(!entries.empty());
  const wire::AuditEvent* first = &entries.back();
  int64_t time_ns = first->time_ns();
  int64_t last_link_time_ns = 0;
  // An entry without an origin shows when it got its path only by an earlier file of that path.
  FilePathSet paths;
  for (const wire::AuditEvent& entry : std::views::reverse(entries)) {
    if (entry.time_ns() <= last_link_time_ns || !are_in_one_series(entry, *first) ||
        !paths.insert_path(entry.path())) {
      break;
    }
    first = &entry;
    time_ns = std::min(time_ns, entry.time_ns());
    last_link_time_ns = std::max(last_link_time_ns, entry.origin().link_time_ns());
  }
  return time_ns;
}

std::vector<wire::AuditEvent> select_tree_state(const std::vector<wire::AuditEvent>& entries,
                                                int64_t time_ns) {
  FilePathSet paths;
  std::vector<wire::AuditEvent> selected_entries;
  for (const wire::AuditEvent& entry : entries) {
    if (entry.origin().link_time_ns() < time_ns && time_ns <= entry.time_ns() &&
        paths.insert_path(entry.path())) {
      selected_entries.push_back(entry);
    }
  }
  std::ranges::sort(selected_entries, {}, &wire::AuditEvent::path);
  return selected_entries;
}

std::vector<wire::AuditEvent> select_last_removal(const std::vector<wire::AuditEvent>& entries) {
  std::vector<wire::AuditEvent> selection =
      select_tree_state(entries, find_last_series_time_ns(entries));
  std::map<ProcessId, Removal> removals;
  FilePathSet selected_paths;
  for (const wire::AuditEvent& entry : selection) {
    removals.try_emplace(get_process(entry));
    selected_paths.insert_path(entry.path());
  }
  for (const wire::AuditEvent& entry : std::views::reverse(entries)) {
    const auto process = removals.find(get_process(entry));
    if (process == removals.end()) continue;
    Removal& removal = process->second;
    if ((removal.first != nullptr && !are_in_one_series(entry, *removal.first)) ||
        entry.time_ns() <= removal.last_creation_time_ns ||
        !removal.paths.insert_path(entry.path())) {
      removals.erase(process);
      continue;
    }
    removal.first = &entry;
    if (entry.origin().is_deleted_by_creator()) {
      removal.last_creation_time_ns =
          std::max(removal.last_creation_time_ns, entry.origin().link_time_ns());
    }
    if (selected_paths.insert_path(entry.path())) selection.push_back(entry);
  }
  std::ranges::sort(selection, {}, &wire::AuditEvent::path);
  return selection;
}

size_t count_adjacent_deletions(const std::vector<wire::AuditEvent>& entries,
                                const std::vector<wire::AuditEvent>& selection) {
  FilePathSet paths;
  for (const wire::AuditEvent& entry : selection) paths.insert_path(entry.path());
  size_t count = 0;
  const wire::AuditEvent* later = nullptr;
  for (const wire::AuditEvent& entry : std::views::reverse(entries)) {
    if (later != nullptr && !are_in_one_series(entry, *later)) break;
    later = &entry;
    if (!entry.origin().is_deleted_by_creator() && paths.insert_path(entry.path())) ++count;
  }
  return count;
}

}  // namespace seamfs
