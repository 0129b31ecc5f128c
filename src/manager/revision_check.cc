#include "manager/revision_check.h"

#include "common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWarmTimeout = 300ms;
constexpr Duration kMajorityTimeout = 2s;
constexpr Duration kMinorityTimeout = 10s;

}  // namespace

Status RevisionCheck::compare_revisions(std::string_view witness, Revision seen,
                                        Revision committed) {
  if (seen <= committed || !SEAMFS_RULE("M3")) return {};
  SEAMFS_COVER("manager.old_state_refused");
  return make_error(ENOTRECOVERABLE,
                    "etcd has revision {}, but {} has seen revision {}, so the manager refuses to "
                    "serve: stop all managers and restore etcd from the newest copy of its data "
                    "(docs/control-plane.md)",
                    committed, witness, seen);
}

std::optional<std::string> RevisionCheck::find_reason_to_wait(const ClusterMap& map,
                                                              Duration elapsed) const {
  size_t expected_count = 0;
  size_t checked_count = 0;
  for (const auto& [id, server] : map.servers) {
    if (!server.is_up() && !checked_servers_.contains(id)) continue;
    ++expected_count;
    checked_count += checked_servers_.count(id);
  }
  if (checked_count == expected_count || (is_warm_ && elapsed >= kWarmTimeout) ||
      (2 * checked_count > expected_count && elapsed >= kMajorityTimeout) ||
      (checked_count > 0 && elapsed >= kMinorityTimeout)) {
    return std::nullopt;
  }
  return fmt::format(
      "the manager has compared its state with {} of {} servers and waits for more: start them",
      checked_count, expected_count);
}

}  // namespace seamfs
