#include "manager/service/files/inode_leases.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr size_t kMaxLeasesPerSession = 32'768;
// A session may have this many even if the table is full.
constexpr size_t kMinLeasesPerSession = 128;
// Times that have just changed will probably change again, and each lease would delay that.
constexpr Duration kRestrictionDuration = std::chrono::seconds(1);

}  // namespace

// An earlier leader granted a renewal only after a transaction that followed its sending.
InodeLeases::InodeLeases(ControlState& state)
    : state_(state), inherited_end_time_(get_new_end_time()) {}

void InodeLeases::start(std::set<SessionId> sessions) {
  unreported_sessions_ = std::move(sessions);
  has_unlisted_holders_ = state_.head.has_unlisted_lease_holders() && SEAMFS_RULE("M11.unlisted");
}

wire::InodeLease InodeLeases::grant_lease(const Request& request, InodeId inode,
                                          LeaseLevel requested_level, LeaseLevel max_level,
                                          bool is_declared) {
  wire::InodeLease grant;
  grant.set_inode(inode);
  grant.set_id(++last_id_);
  const SessionId session = request.message.session();
  Holder& holder = holders_[session];
  record_renewal(request);
  const auto held = holder.leases.find(inode);
  if (held == holder.leases.end() && !is_declared && !has_capacity(holder)) return grant;

  Lease lease = held != holder.leases.end() ? held->second : Lease{};
  if (lease.revoke) max_level = std::min(max_level, lease.revoke->level);
  if (const auto restriction = restrictions_.find(inode); restriction != restrictions_.end()) {
    requested_level = std::min(requested_level, restriction->second.max_level);
  }
  const LeaseLevel level = std::min(std::max(requested_level, lease.level), max_level);
  if (level <= wire::InodeLease::NONE) return grant;
  if (level > lease.level) {
    index_.erase({inode, lease.level, session});
    index_.insert({inode, level, session});
    lease.level = level;
  }
  lease.grant_id = grant.id();
  lease.connection_sequence = request.connection_sequence;
  holder.leases[inode] = lease;
  grant.set_level(level);
  return grant;
}

void InodeLeases::record_renewal(const Request& request) {
  const auto holder = holders_.find(request.message.session());
  if (holder == holders_.end()) return;
  holder->second.connection = request.connection;
  if (request.message.has_renew_session() && !SEAMFS_RULE("M11.renewal")) return;
  holder->second.end_time = get_new_end_time();
}

void InodeLeases::release_leases(const Request& request) {
  const SessionId session = request.message.session();
  const wire::InodeLeaseList& releases = request.message.inode_releases();
  if (releases.releases_earlier_connections()) {
    has_progress_ |= unreported_sessions_.erase(session) != 0 && unreported_sessions_.empty();
  }
  const auto holder = holders_.find(session);
  if (holder == holders_.end()) return;
  const auto& leases = holder->second.leases;
  if (releases.releases_earlier_connections()) {
    for (auto next = leases.begin(); next != leases.end();) {
      const auto& [inode, lease] = *next++;
      if (lease.connection_sequence == request.connection_sequence) continue;
      lower_lease(session, inode, wire::InodeLease::NONE);
    }
  }
  for (const wire::InodeLease& release : releases.leases()) {
    const auto entry = leases.find(release.inode());
    if (entry == leases.end()) continue;
    const Lease& lease = entry->second;
    const bool has_crossed_grant =
        release.id() < lease.grant_id && !(lease.revoke && lease.revoke->id == release.id());
    if (has_crossed_grant && SEAMFS_RULE("M11.release")) continue;
    lower_lease(session, release.inode(), std::max(release.level(), wire::InodeLease::NONE));
  }
}

void InodeLeases::close_session(SessionId id) {
  unreported_sessions_.erase(id);
  erase_holder(id);
  has_progress_ = true;
}

Status InodeLeases::check_changes(SessionId session, std::span<const InodeChange> changes) {
  if (changes.empty() || !SEAMFS_RULE("M11.wait")) return {};
  bool has_conflict = false;
  for (const InodeChange& change : changes) has_conflict |= revoke_leases(session, change);
  if (has_conflict) {
    SEAMFS_COVER("manager.change_awaits_inode_lease");
    for (const InodeChange& change : changes) restrict_grants(change);
    return make_error(kLeaseConflict, "inode={} is leased", changes.front().inode);
  }
  if (has_inherited_leases()) {
    return make_error(kLeaseConflict, "leases of an earlier term may be in use");
  }
  // Names and permissions rarely change twice in a row, and locks and writes need their leases.
  for (const InodeChange& change : changes) {
    if (change.compatible_level < wire::InodeLease::NAME) restrictions_.erase(change.inode);
  }
  return {};
}

bool InodeLeases::revoke_leases(SessionId session, const InodeChange& change) {
  const LeaseLevel level = change.compatible_level;
  const TimePoint now = state_.context.runtime.get_time();
  bool has_conflict = false;
  for (const SessionId id : list_holders(change.inode, level)) {
    if (id == session && change.is_known_to_caller) continue;
    Holder& holder = holders_.at(id);
    std::optional<Revoke>& revoke = holder.leases.at(change.inode).revoke;
    if (!revoke || revoke->level > level) {
      // The grant of any later renewal follows this message, or arrives on a new connection.
      revoke = Revoke{++last_id_, level, holder.end_time};
      wire::ManagerResponse message;
      wire::InodeLease& entry = *message.mutable_inode_revokes()->add_leases();
      entry.set_inode(change.inode);
      entry.set_level(level);
      entry.set_id(revoke->id);
      state_.context.connections.send(holder.connection, std::move(message));
    }
    if (now < revoke->deadline) {
      has_conflict = true;
    } else {
      SEAMFS_COVER("manager.inode_lease_expired");
      lower_lease(id, change.inode, revoke->level);
    }
  }
  return has_conflict;
}

void InodeLeases::restrict_grants(const InodeChange& change) {
  if (!SEAMFS_RULE("M11.restriction")) return;
  Restriction& restriction = restrictions_[change.inode];
  restriction.max_level = std::min(restriction.max_level, change.compatible_level);
  restriction.end_time = state_.context.runtime.get_time() + kRestrictionDuration;
}

bool InodeLeases::may_have_data_leases(InodeId inode, SessionId ignored_session) const {
  return has_inherited_leases() ||
         std::ranges::any_of(list_holders(inode, wire::InodeLease::ATTRIBUTES, 2),
                             [=](SessionId id) { return id != ignored_session; });
}

void InodeLeases::erase_expired_entries() {
  const TimePoint now = state_.context.runtime.get_time();
  absl::erase_if(restrictions_, [now](const auto& entry) { return now >= entry.second.end_time; });
  if (now >= inherited_end_time_) unreported_sessions_.clear();
  const auto has_ended = [this](SessionId id) { return !state_.map.sessions.contains(id); };
  bool has_ended_holders =
      has_inherited_leases() &&
      (has_unlisted_holders_ || std::ranges::any_of(unreported_sessions_, has_ended));
  for (auto next = holders_.begin(); next != holders_.end();) {
    const auto& [id, holder] = *next++;
    if (!has_ended(id)) continue;
    if (now < holder.end_time) {
      has_ended_holders = true;
    } else {
      erase_holder(id);
    }
  }
  state_.head.set_has_unlisted_lease_holders(has_ended_holders);
}

TimePoint InodeLeases::get_new_end_time() const {
  return state_.context.runtime.get_time() + add_drift_margin(kInodeLeaseValidity);
}

bool InodeLeases::has_inherited_leases() const {
  return (has_unlisted_holders_ || !unreported_sessions_.empty()) &&
         state_.context.runtime.get_time() < inherited_end_time_ && SEAMFS_RULE("M11.term");
}

bool InodeLeases::has_capacity(const Holder& holder) const {
  return holder.leases.size() < kMinLeasesPerSession ||
         (holder.leases.size() < kMaxLeasesPerSession &&
          index_.size() < state_.context.options.max_inode_lease_count);
}

std::vector<SessionId> InodeLeases::list_holders(InodeId inode, LeaseLevel level,
                                                 size_t max_count) const {
  std::vector<SessionId> sessions;
  for (auto key = index_.lower_bound({inode, level + 1, 0});
       key != index_.end() && std::get<0>(*key) == inode && sessions.size() < max_count; ++key) {
    sessions.push_back(std::get<2>(*key));
  }
  return sessions;
}

void InodeLeases::lower_lease(SessionId session, InodeId inode, LeaseLevel level) {
  auto& leases = holders_.at(session).leases;
  Lease& lease = leases.at(inode);
  if (level >= lease.level) return;
  index_.erase({inode, lease.level, session});
  if (lease.revoke && level <= lease.revoke->level) {
    // The one that may remain is that of the changing session.
    has_progress_ |= list_holders(inode, lease.revoke->level, 2).size() < 2;
    lease.revoke.reset();
  }
  lease.level = level;
  if (level == wire::InodeLease::NONE) {
    leases.erase(inode);
  } else {
    index_.insert({inode, level, session});
  }
}

void InodeLeases::erase_holder(SessionId session) {
  const auto holder = holders_.extract(session);
  if (!holder) return;
  for (const auto& [inode, lease] : holder.mapped().leases) {
    index_.erase({inode, lease.level, session});
  }
}

}  // namespace seamfs
