#include "manager/service/storage/revision_check.h"

#include "shared/common/test_hooks.h"
#include "shared/placement/membership.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWarmTimeout = 300ms;
constexpr Duration kMajorityTimeout = 2s;
constexpr Duration kMinorityTimeout = 10s;
// The count is random because the lost history may contain a cold start too.
constexpr uint64_t kMinSkippedRevisions = uint64_t{1} << 24;
constexpr uint64_t kSkippedRevisionSpread = uint64_t{1} << 36;

}  // namespace

bool RevisionCheck::has_revision(const metadata::Head& head, Revision revision) {
  return revision <= head.revision() && !contains_value(head.skipped_revisions(), revision);
}

Error RevisionCheck::make_refusal(std::string_view reason) {
  return {ENOTRECOVERABLE,
          fmt::format("{}, so the manager refuses to serve. If etcd's disks are not mounted, stop "
                      "the managers, mount the disks and start the managers. Otherwise run "
                      "`seamfs recover ADMIN_FILE`.",
                      reason)};
}

Status RevisionCheck::compare_revisions(std::string_view witness, Revision seen,
                                        const metadata::Head& head) {
  if (has_revision(head, seen) || !SEAMFS_RULE("M3")) return {};
  SEAMFS_COVER("manager.old_state_refused");
  return std::unexpected(
      make_refusal(fmt::format("etcd has revision {} and lacks revision {}, which {} has seen",
                               head.revision(), seen, witness)));
}

Status RevisionCheck::check_heartbeat(const wire::ServerHeartbeat& heartbeat,
                                      const metadata::Head& head, const ClusterMap& map) {
  const std::string witness = fmt::format("server {}", heartbeat.server());
  for (const Revision seen : {heartbeat.newest_seen_revision(), heartbeat.applied_revision()}) {
    SEAMFS_RETURN_IF_ERROR(compare_revisions(witness, seen, head));
  }
  for (const wire::TargetReport& target : heartbeat.targets()) {
    if (target.state() != wire::TargetReport::RUNNING || !SEAMFS_RULE("M3")) continue;
    // The higher revision of another disk hides a skipped one.
    SEAMFS_RETURN_IF_ERROR(compare_revisions(witness, target.seen_revision(), head));
    // Blank servers can raise the revision of a blank store above that of a young cluster.
    if (map.groups.empty() && !target.stored_groups().empty()) {
      return std::unexpected(make_refusal("etcd is empty although " + witness + " has data"));
    }
    if (std::ranges::count(head.last_recovery().unlisted_disk_ids(), target.disk_id()) != 0) {
      return std::unexpected(
          make_refusal(witness + " has a disk whose files the last recovery could not list"));
    }
  }
  return {};
}

void RevisionCheck::skip_revisions(metadata::Head& head, uint64_t random_bits) {
  const uint64_t count = kMinSkippedRevisions + random_bits % kSkippedRevisionSpread;
  encode_range({head.revision() + 1, head.revision() + 1 + count}, head.add_skipped_revisions());
  head.set_revision(head.revision() + count);
}

std::optional<std::string> RevisionCheck::find_reason_to_wait(const ClusterMap& map,
                                                              Duration elapsed) const {
  // An empty store may be a new cluster or a lost one.
  if (map.revision == 0 &&
      count_servers(checked_servers_) < (elapsed < kMajorityTimeout ? initial_server_count_ : 1)) {
    return "the manager waits for the storage servers: start them";
  }
  size_t expected_count = 0;
  size_t checked_count = 0;
  size_t suspect_count = 0;
  for (const auto& [id, server] : map.targets) {
    if (!server.is_up() && !checked_servers_.contains(id)) continue;
    ++expected_count;
    checked_count += checked_servers_.count(id);
    suspect_count += !checked_servers_.contains(id) && suspects_.contains(id);
  }
  const bool has_majority = 2 * checked_count > expected_count;
  const bool are_others_suspect = has_majority && checked_count + suspect_count == expected_count;
  if (checked_count == expected_count ||
      (is_warm_ && (are_others_suspect || elapsed >= kWarmTimeout)) ||
      (has_majority && elapsed >= kMajorityTimeout) ||
      (checked_count > 0 && elapsed >= kMinorityTimeout)) {
    return std::nullopt;
  }
  return fmt::format(
      "the manager has compared its state with {} of {} servers and waits for more: start them",
      checked_count, expected_count);
}

}  // namespace seamfs
