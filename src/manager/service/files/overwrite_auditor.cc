#include "manager/service/files/overwrite_auditor.h"

#include "manager/service/files/audit_log.h"

namespace seamfs {
namespace {

constexpr Duration kEventInterval = std::chrono::minutes(1);
constexpr size_t kMaxEventsPerInterval = 10'000;
constexpr size_t kMaxEventsPerCall = 250;

}  // namespace

void OverwriteAuditor::handle_report(const wire::SessionReport& report) {
  for (const auto& refusal : report.refused_overwrites()) {
    const Key key{refusal.session(), refusal.inode()};
    if (report_times_.size() < kMaxEventsPerInterval &&
        report_times_.try_emplace(key, state_.get_active_time()).second) {
      unaudited_offsets_[key] = refusal.offset();
    }
  }
}

void OverwriteAuditor::append_events() {
  std::erase_if(report_times_, [now = state_.get_active_time()](const auto& entry) {
    return now - entry.second >= kEventInterval;
  });
  auto entry = unaudited_offsets_.begin();
  for (size_t count = 0; count < kMaxEventsPerCall && entry != unaudited_offsets_.end(); ++count) {
    const Status status = append_event(entry->first, entry->second);
    const bool is_missed = !status && status.error().code == kCacheMiss;
    entry = is_missed ? std::next(entry) : unaudited_offsets_.erase(entry);
  }
}

Status OverwriteAuditor::append_event(Key key, uint64_t offset) {
  const auto [session, inode] = key;
  wire::ListSessions request;
  request.add_sessions(session);
  const auto list = sessions_.list_sessions(request);
  const auto record = inodes_.find_inode(inode);
  SEAMFS_RETURN_IF_ERROR(list);
  SEAMFS_RETURN_IF_ERROR(record);
  const auto path = inodes_.find_path(*record);
  SEAMFS_RETURN_IF_ERROR(path);
  wire::Actor actor;
  actor.set_session(session);
  for (const wire::SessionList::Entry& entry : list->entries()) {
    actor.set_node_name(entry.node_name());
    actor.set_process_id(entry.process_id());
    actor.set_certificate(entry.certificate_name());
    actor.set_address(entry.address());
  }
  append_audit_event(state_,
                     {"refused-overwrite", &actor, inode, *path, fmt::format("offset={}", offset)});
  return {};
}

}  // namespace seamfs
