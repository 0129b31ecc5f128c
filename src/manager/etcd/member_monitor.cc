#include "manager/etcd/member_monitor.h"

#include <spdlog/spdlog.h>

#include "shared/common/interruptible_sleep.h"
#include "shared/rpc/certificates.h"

namespace seamfs {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
// Percentages of EtcdOptions::quota_bytes.
constexpr uint64_t kWarningPercent = 50;
constexpr uint64_t kFullPercent = 75;

}  // namespace

MemberMonitor::MemberMonitor(EtcdOptions options)
    : options_(std::move(options)), thread_([this](const std::stop_token& stop) {
        do {
          probe_members();
        } while (sleep_unless_stopped(stop, kProbeInterval));
      }) {}

MemberMonitor::Report MemberMonitor::get_report() const {
  const std::scoped_lock lock(mutex_);
  return report_;
}

void MemberMonitor::probe_members() {
  using Kind = MemberProbe::Kind;
  Report report;
  bool has_space_alarm = false;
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
      has_space_alarm |= status->has_space_alarm;
      report.database_bytes = std::max(report.database_bytes, status->database_bytes);
      report.used_bytes = std::max(report.used_bytes, status->used_bytes);
    }
  }
  if (const auto certificate = read_certificate_file(options_.tls.certificate)) {
    report.certificate_expiry_time = certificate->info.expiry_time;
  }
  report.quota_bytes = options_.quota_bytes;
  const uint64_t used_percent = 100 * report.used_bytes / options_.quota_bytes;
  report.is_full = used_percent >= kFullPercent;
  if (used_percent >= kWarningPercent) {
    report.warnings.push_back(fmt::format(
        "etcd uses {}% of its {} MiB for metadata. From {}% on, no file can be created. Delete "
        "files that are no longer needed.",
        used_percent, options_.quota_bytes / kMiB, kFullPercent));
  }
  // Such an alarm is stored in a database that was written while etcd enforced the quota.
  if (has_space_alarm) {
    spdlog::warn("clearing etcd's NOSPACE alarm");
    if (const Status status = client_.clear_space_alarms(options_.get_local_member()); !status) {
      spdlog::warn("cannot clear etcd's NOSPACE alarm: {}", status.error().message);
    }
  }
  const std::scoped_lock lock(mutex_);
  report_ = std::move(report);
}

}  // namespace seamfs
