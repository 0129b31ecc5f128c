#include "server/service/leases/lookup_leases.h"

#include "shared/common/test_hooks.h"
#include "shared/protocol/lookup.h"

namespace seamfs::server {
namespace {

constexpr size_t kMaxEntriesPerGeneration = 262'144;
constexpr Duration kTimerMargin = std::chrono::milliseconds(1);

}  // namespace

LookupLeases::LookupLeases(GroupContext& group, std::function<void(InodeId)> handle_end)
    : group_(group), handle_end_(std::move(handle_end)), rotation_timer_(group.server.runtime) {}

bool LookupLeases::try_grant(SessionId session, InodeId inode, ByteRange range) {
  if (new_entry_count_ >= kMaxEntriesPerGeneration) return false;
  ++new_entry_count_;
  ++last_serial_number_;
  const TimePoint end_time = group_.server.runtime.get_time() + kLookupLeaseDuration;
  generations_[0][inode].insert(range, last_serial_number_,
                                {session, last_serial_number_, range, end_time});
  if (!rotation_timer_.is_pending()) schedule_rotation();
  return true;
}

void LookupLeases::release(SessionId session, InodeId inode, const wire::LookupRevoke& revoke) {
  const ByteRange range = decode_range(revoke.range());
  if (range.empty()) return;
  for (auto& generation : generations_) {
    const auto file = generation.find(inode);
    if (file == generation.end()) continue;
    Index& index = file->second;
    std::vector<Entry> released;
    index.visit_overlapping(range, [&](const Entry& entry) {
      if (entry.session == session &&
          (entry.serial_number <= revoke.serial_number() || !SEAMFS_RULE("L15.serial"))) {
        released.push_back(entry);
      }
    });
    for (const Entry& entry : released) {
      index.erase(entry.range, entry.serial_number);
      for (const ByteRange rest : RangeSet(range).list_gaps(entry.range)) {
        index.insert(rest, entry.serial_number,
                     {session, entry.serial_number, rest, entry.end_time});
      }
    }
  }
  handle_end_(inode);
}

bool LookupLeases::revoke_conflicts(Access access, ByteRange range) {
  std::optional<TimePoint> end_time;
  std::set<SessionId> new_holders;
  SearchBudget unlimited;
  visit_conflicts(access, range, unlimited, [&](const Entry& entry) {
    end_time = std::max(end_time.value_or(entry.end_time), entry.end_time);
    if (!std::exchange(entry.is_revoked, true)) new_holders.insert(entry.session);
  });
  if (!end_time || !SEAMFS_RULE("L15.wait")) return true;
  for (const SessionId holder : new_holders) send_revoke(holder, access.inode, range);
  if (!new_holders.empty()) {
    Runtime& runtime = group_.server.runtime;
    runtime.schedule(*end_time - runtime.get_time() + kTimerMargin,
                     group_.scope.bind([this, inode = access.inode] { handle_end_(inode); }));
  }
  return false;
}

std::optional<uint64_t> LookupLeases::find_first_conflict(Access access,
                                                          const StridedRange& pattern,
                                                          ByteRange window,
                                                          SearchBudget& budget) const {
  std::optional<uint64_t> first;
  visit_conflicts(access, window, budget, [&](const Entry& entry) {
    const ByteRange remaining{window.begin, first.value_or(window.end)};
    if (const auto run = pattern.find_first(entry.range.intersect(remaining))) first = run->begin;
  });
  return SEAMFS_RULE("L15.crop") ? first : std::nullopt;
}

void LookupLeases::visit_conflicts(Access access, ByteRange range, SearchBudget& budget,
                                   absl::FunctionRef<void(const Entry&)> visit) const {
  if (!access.is_write || range.empty()) return;
  const TimePoint now = group_.server.runtime.get_time();
  for (const auto& generation : generations_) {
    const auto file = generation.find(access.inode);
    if (file == generation.end()) continue;
    file->second.visit_while(range, [&](const Entry& entry) {
      if (!budget.try_spend()) return false;
      if (entry.session != access.session && now < entry.end_time) visit(entry);
      return true;
    });
  }
}

void LookupLeases::send_revoke(SessionId holder, InodeId inode, ByteRange range) {
  SEAMFS_COVER("server.lookup_lease_revoked");
  ClientConnection* connection = group_.server.clients.find_connection(holder);
  if (connection == nullptr || !connection->has_reported(group_.id, group_.lease_epoch)) return;
  wire::TargetStatistics& counters = group_.server.counters;
  counters.set_revokes_total(counters.revokes_total() + 1);
  wire::DataResponse response;
  response.set_group(group_.id);
  response.set_lease_epoch(group_.lease_epoch);
  response.set_inode(inode);
  encode_range(range, response.mutable_lookup_revoke()->mutable_range());
  response.mutable_lookup_revoke()->set_serial_number(last_serial_number_);
  connection->send(std::move(response));
}

void LookupLeases::schedule_rotation() {
  rotation_timer_.start(kLookupLeaseDuration + kTimerMargin, [this] {
    generations_[1] = std::exchange(generations_[0], {});
    new_entry_count_ = 0;
    if (!generations_[1].empty()) schedule_rotation();
  });
}

}  // namespace seamfs::server
