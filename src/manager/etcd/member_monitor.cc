#include "manager/etcd/member_monitor.h"

#include <spdlog/spdlog.h>

#include "shared/common/interruptible_sleep.h"
#include "shared/rpc/certificates.h"

namespace seamfs {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr int kMaxMissedProbes = 10;
// Percentages of etcd's quota.
constexpr uint64_t kWarningPercent = 50;
constexpr uint64_t kFullPercent = 75;
constexpr uint64_t kNearQuotaPercent = 90;
constexpr uint64_t kMinReclaimedPercent = 1;

// etcd reuses free pages, so they matter only if they are most of the file.
bool is_fragmented(const EtcdClusterClient::MemberStatus& status, uint64_t quota_bytes) {
  return status.database_bytes > 2 * status.used_bytes + quota_bytes * kMinReclaimedPercent / 100;
}

}  // namespace

MemberMonitor::MemberMonitor(EtcdOptions options)
    : options_(std::move(options)), thread_([this](const std::stop_token& stop) {
        do {
          if (const Status status = reclaim_space(update_report(), stop); !status) {
            spdlog::warn("etcd's maintenance will be retried: {}", status.error().message);
          }
        } while (sleep_unless_stopped(stop, kProbeInterval));
      }) {}

MemberMonitor::Report MemberMonitor::get_report() const {
  const std::scoped_lock lock(mutex_);
  return report_;
}

std::vector<MemberMonitor::ServingMember> MemberMonitor::update_report() {
  using Kind = MemberProbe::Kind;
  Report report;
  std::vector<ServingMember> members;
  for (const EtcdMember& member : options_.members) {
    const MemberProbe probe = client_.probe_member(member);
    const Kind kind = probe.kind;
    if (kind == Kind::kServing) revision_key_ = probe.get_revision_key();
    if (are_keys_in_conflict(revision_key_, probe.get_revision_key())) {
      report.warnings.push_back(
          fmt::format("{} ({}) has the directory of another installation: read its manager's log.",
                      member.name, member.peer_address));
    } else if (kind != Kind::kServing) {
      report.warnings.push_back(fmt::format(
          "{} ({}) {}. Stop no other manager until it has caught up.", member.name,
          member.peer_address,
          kind == Kind::kUnreachable ? "is unreachable: start its manager" : "is rejoining"));
    } else if (const auto status = client_.read_status(member)) {
      members.push_back({&member, *status});
      report.database_bytes = std::max(report.database_bytes, status->database_bytes);
      report.used_bytes = std::max(report.used_bytes, status->used_bytes);
      if (quota_bytes_ == 0) quota_bytes_ = client_.read_quota_bytes(member).value_or(0);
    }
  }
  if (const auto certificate = read_certificate_file(options_.tls.certificate)) {
    report.certificate_expiry_time = certificate->info.expiry_time;
  }
  report.quota_bytes = quota_bytes_;
  const uint64_t used_percent = quota_bytes_ == 0 ? 0 : 100 * report.used_bytes / quota_bytes_;
  report.is_full = used_percent >= kFullPercent;
  if (used_percent >= kWarningPercent) {
    report.warnings.push_back(fmt::format(
        "etcd uses {}% of its {} MiB for metadata. From {}% on, no file can be created. Delete "
        "files that are no longer needed.",
        used_percent, quota_bytes_ / kMiB, kFullPercent));
  }
  const std::scoped_lock lock(mutex_);
  report_ = std::move(report);
  return members;
}

Status MemberMonitor::defragment_member(const EtcdMember& member, const std::stop_token& stop) {
  Status status = client_.defragment_database(member);
  if (status || status.error().code != ETIMEDOUT) return status;
  for (int miss_count = 0;
       miss_count < kMaxMissedProbes && sleep_unless_stopped(stop, kProbeInterval);) {
    if (std::ranges::count(update_report(), &member, &ServingMember::member) != 0) return {};
    miss_count = client_.is_loaded(member) ? 0 : miss_count + 1;
  }
  return status;
}

Status MemberMonitor::reclaim_space(const std::vector<ServingMember>& members,
                                    const std::stop_token& stop) {
  const EtcdMember& local = options_.get_local_member();
  const auto leader = std::ranges::find(members, &local, &ServingMember::member);
  if (leader == members.end() || !leader->status.is_leader || quota_bytes_ == 0) return {};
  const bool has_alarm = leader->status.has_space_alarm;
  // Fails if the history is already compacted.
  if (has_alarm) std::ignore = client_.compact_history(local, leader->status.etcd_revision);
  // A member does not serve while it is defragmented.
  if (!has_alarm && members.size() < options_.members.size()) return {};
  for (const auto& [member, status] : members) {
    const bool is_near_quota = status.database_bytes >= quota_bytes_ * kNearQuotaPercent / 100;
    if (!(has_alarm ? is_near_quota : is_fragmented(status, quota_bytes_))) continue;
    spdlog::info("defragmenting {}: database_bytes={} used_bytes={}", member->name,
                 status.database_bytes, status.used_bytes);
    SEAMFS_RETURN_IF_ERROR(defragment_member(*member, stop));
  }
  if (!has_alarm) return {};
  spdlog::warn("clearing etcd's NOSPACE alarm");
  return client_.clear_space_alarms(local);
}

}  // namespace seamfs
