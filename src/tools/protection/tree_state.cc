#include "tools/protection/tree_state.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <set>
#include <string_view>

#include "shared/common/result.h"

namespace seamfs {
namespace {

// As between the processes of `find -exec rm`.
constexpr auto kMaxPause = std::chrono::seconds(10);
// One `rm -r` may wait for an absent manager.
constexpr auto kMaxPauseInProcess = std::chrono::minutes(5);

bool are_in_one_series(const wire::AuditEvent& earlier, const wire::AuditEvent& later) {
  const bool is_same_process = earlier.actor().session() == later.actor().session() &&
                               earlier.actor().process_id() == later.actor().process_id();
  const std::chrono::nanoseconds pause(later.time_ns() - earlier.time_ns());
  return pause <= (is_same_process ? kMaxPauseInProcess : kMaxPause);
}

}  // namespace

int64_t find_last_series_time_ns(const std::vector<wire::AuditEvent>& entries) {
  SEAMFS_CHECK(!entries.empty());
  const wire::AuditEvent* first = &entries.back();
  int64_t time_ns = first->time_ns();
  int64_t last_link_time_ns = 0;
  // An entry without an origin shows when it got its path only by an earlier file of that path.
  std::set<std::string_view> paths;
  for (const wire::AuditEvent& entry : std::views::reverse(entries)) {
    if (entry.time_ns() <= last_link_time_ns || !are_in_one_series(entry, *first) ||
        !paths.insert(entry.path()).second) {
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
  std::map<std::string_view, const wire::AuditEvent*> entry_by_path;
  for (const wire::AuditEvent& entry : entries) {
    if (entry.origin().link_time_ns() < time_ns && time_ns <= entry.time_ns()) {
      entry_by_path.try_emplace(entry.path(), &entry);
    }
  }
  std::vector<wire::AuditEvent> selected_entries;
  selected_entries.reserve(entry_by_path.size());
  for (const auto& [path, entry] : entry_by_path) selected_entries.push_back(*entry);
  return selected_entries;
}

}  // namespace seamfs
