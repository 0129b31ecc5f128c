#include "manager/etcd/member_monitor.h"

#include "manager/etcd/membership.h"
#include "shared/common/interruptible_sleep.h"

namespace seamfs {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);

}  // namespace

MemberMonitor::MemberMonitor(EtcdOptions options)
    : options_(std::move(options)),
      thread_([this](const std::stop_token& stop) { probe_members(stop); }) {}

std::vector<std::string> MemberMonitor::list_warnings() const {
  const std::scoped_lock lock(mutex_);
  return warnings_;
}

void MemberMonitor::probe_members(const std::stop_token& stop) {
  using Kind = MemberState::Kind;
  Membership membership(options_);
  do {
    std::vector<std::string> warnings;
    for (const EtcdMember& member : options_.members) {
      const Kind kind = membership.probe_member(member).kind;
      if (kind == Kind::kVoter) continue;
      warnings.push_back(fmt::format(
          "{} ({}) {}. Stop no other manager until it votes again.", member.name,
          member.peer_address,
          kind == Kind::kUnreachable ? "is unreachable: start its manager" : "is rejoining"));
    }
    const std::scoped_lock lock(mutex_);
    warnings_ = std::move(warnings);
  } while (sleep_unless_stopped(stop, kProbeInterval));
}

}  // namespace seamfs
