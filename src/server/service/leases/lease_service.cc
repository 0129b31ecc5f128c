#include "server/service/leases/lease_service.h"

#include "server/service/files/extent_listing.h"
#include "server/service/leases/lease_reclaim.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// Per session and group. Grants stop at the first limit. Releases split windows and cannot be
// refused, so the second limit is higher and ends the connection.
constexpr size_t kMaxGrantedWindows = 131'072;
constexpr size_t kMaxWindows = 2 * kMaxGrantedWindows;
// A read works without its lease, so those leave the rest of the limit to writes.
constexpr size_t kMaxWindowsForReadLease = kMaxGrantedWindows / 2;
// A search for a speculation's first conflict stops after this many leases and queued requests.
// The grant then has only the first slots.
constexpr size_t kMaxExaminedLeaseCount = 2048;
constexpr size_t kMaxProbedSlotCount = 64;
// A lease that includes this byte promises that the file's size stays (C8).
constexpr ByteRange kLastByte{kMaxFileBytes - 1, kMaxFileBytes};

ByteRange get_needed(const Request& request) {
  return decode_range(request.message.lease().needed());
}

ChunkId get_needed_chunk(const Request& request) {
  return {request.message.group(), request.get_inode(), get_chunk_index(get_needed(request).begin)};
}

Access get_access(const Request& request) {
  return {request.get_session(), request.get_inode(), !request.message.lease().is_shared()};
}

}  // namespace

LeaseService::LeaseService(GroupContext& group, CallbackTracker& callbacks)
    : group_(group), callbacks_(callbacks), queues_(group) {}

void LeaseService::handle_request(Request request) {
  wire::TargetStatistics& counters = group_.server.counters;
  counters.set_lease_requests_total(counters.lease_requests_total() + 1);
  const Status recorded =
      group_.server.manager.record_creation_revision(request.message.layout().creation_revision());
  if (!recorded) return request.fail(recorded.error());
  const InodeId inode = request.get_inode();
  const ByteRange needed = get_needed(request);
  if (group_.can_grant(inode, needed) && !is_needed_by_queue(inode, needed) &&
      revoke_conflicts(get_access(request), needed)) {
    grant(std::move(request));
  } else {
    queues_.push(std::move(request));
  }
}

void LeaseService::process_waiters() {
  queues_.process_woken(
      [this](InodeId inode, WaitQueues::Queue& queue) { process_queue(inode, queue); });
}

void LeaseService::grant_read_lease(const Request& request, const ExtentList& extents,
                                    wire::ReadReply& reply) {
  const Access access{request.get_session(), request.get_inode(), false};
  const ByteRange range = decode_range(request.message.read().range());
  const auto is_contended = [&](ByteRange part) {
    return is_needed_by_queue(access.inode, part) ||
           table_.find_first_conflict(access, StridedRange::from_range(part), part);
  };
  Lease lease{.key = {access.session, request.message.request_id()},
              .inode = access.inode,
              .region = {.pattern = StridedRange::from_range(range)}};
  RangeSet& windows = lease.region.windows;
  if (group_.can_grant(access.inode)) {
    const bool has_contention = is_contended(range);
    for (const Extent& extent : extents) {
      if (!has_contention || !is_contended(extent.get_range())) windows.insert(extent.get_range());
    }
  }
  if (!check_new_lease(lease.key, windows.get_range_count()) ||
      table_.get_window_count(access.session) + windows.get_range_count() >
          kMaxWindowsForReadLease) {
    windows = {};
  }
  if (!windows.empty()) add_lease(std::move(lease), *reply.mutable_lease());
}

bool LeaseService::try_grant_lookup_lease(const Request& request, ByteRange range) {
  return (!is_needed_by_queue(request.get_inode(), range) || !SEAMFS_RULE("L15.awaited")) &&
         lookup_leases_.try_grant(request.get_session(), request.get_inode(), range);
}

void LeaseService::release(LeaseKey key, ByteRange range) {
  const Lease* lease = table_.find(key);
  if (lease == nullptr) return;
  wake_file(lease->inode);
  table_.release(key, range);
  release_observer_(key, range);
}

void LeaseService::wake_file(InodeId inode) {
  queues_.wake_file(inode);
  if (group_.server.map.truncations.contains(inode)) group_.schedule_advance();
}

Status LeaseService::check_window_limit(SessionId session) const {
  if (table_.get_window_count(session) <= kMaxWindows) return {};
  return make_error(ENOBUFS, "session {} has more than {} lease windows in group {}", session,
                    kMaxWindows, group_.id);
}

bool LeaseService::revoke_frozen_range(InodeId inode) {
  return revoke_conflicts({.inode = inode, .is_write = true},
                          {group_.get_unfrozen_range(inode).end, kMaxFileBytes});
}

bool LeaseService::revoke_tail_leases(InodeId inode) {
  return revoke_conflicts({.inode = inode, .is_write = true}, kLastByte);
}

Result<std::vector<Lease>> LeaseService::decode_report(SessionId session,
                                                       const wire::LeaseReport& report) const {
  std::vector<Lease> leases;
  std::set<uint64_t> ids;
  size_t window_count = 0;
  for (const wire::Lease& reported : report.leases()) {
    window_count += reported.windows_size();
    if (window_count > kMaxWindows || !ids.insert(reported.id()).second) {
      return make_error(EINVAL, "report repeats a lease or is too large: lease_id={} windows={}",
                        reported.id(), window_count);
    }
    auto region = decode_region(reported);
    SEAMFS_RETURN_IF_ERROR(region);
    if (group_.server.map.is_deleted(reported.inode())) continue;
    if (reported.is_write() && group_.server.map.files.is_sealed(reported.inode()) &&
        !group_.is_frozen(reported.inode())) {
      continue;  // The seal has revoked it (M8).
    }
    const Access access{session, reported.inode(), reported.is_write()};
    for (const ByteRange window : region->windows.list_ranges()) {
      const auto conflict = table_.find_first_conflict(access, region->pattern, window);
      if (conflict && SEAMFS_RULE("L7")) {
        return make_error(EINVAL, "another session holds a reported byte: inode={} offset={}",
                          access.inode, *conflict);
      }
    }
    leases.push_back({{session, reported.id()}, access.inode, access.is_write, std::move(*region)});
  }
  return leases;
}

void LeaseService::replace_session(SessionId session, std::vector<Lease> leases) {
  if (table_.get_window_count(session) > 0) queues_.wake_all();
  table_.erase_session(session);
  for (Lease& lease : leases) table_.insert(std::move(lease));
}

void LeaseService::erase_files(const RangeSet& inodes) {
  table_.erase_files(inodes);
  queues_.fail_deleted_files(inodes);
}

void LeaseService::process_queue(InodeId inode, WaitQueues::Queue& queue) {
  if (group_.is_in_grace_period(inode)) return;
  RangeSet needed_earlier;
  for (auto entry = queue.begin(); entry != queue.end();) {
    const ByteRange needed = get_needed(*entry);
    if (!group_.can_grant(inode, needed) || needed_earlier.overlaps(needed) ||
        !revoke_conflicts(get_access(*entry), needed)) {
      needed_earlier.insert(needed);
      ++entry;
      continue;
    }
    Request request = std::move(*entry);
    entry = queue.erase(entry);
    mark_overwritable_requests(request, queue);
    grant(std::move(request));
  }
}

void LeaseService::mark_overwritable_requests(const Request& granted,
                                              WaitQueues::Queue& queue) const {
  const ByteRange needed = get_needed(granted);
  // No write can be ordered before an append or another write that requires a hole.
  if (!granted.message.lease().is_whole_write() && SEAMFS_RULE("L1.overwritten")) return;
  // Under an earlier lease, the session may have cached bytes that are older than the requests.
  if (needed.empty() || granted.message.lease().is_shared() ||
      !table_.list_conflicts({.inode = granted.get_inode(), .is_write = true}, needed).empty()) {
    return;
  }
  // The same holds for the bytes that it reclaims.
  const auto session = group_.server.map.sessions.find(granted.get_session());
  if (session != group_.server.map.sessions.end() && !session->second.suspensions().empty()) return;
  for (Request& queued : queue) {
    if (queued.message.lease().is_whole_write() && needed.contains(get_needed(queued))) {
      queued.overwriting_session = granted.get_session();
    }
  }
}

std::vector<Request> LeaseService::take_overwritten_requests(const Request& flush) {
  return queues_.take_requests(flush.get_inode(), [&](const Request& queued) {
    return queued.overwriting_session == flush.get_session() &&
           std::ranges::any_of(flush.extents, [&](const Extent& extent) {
             return extent.get_range().contains(get_needed(queued));
           });
  });
}

bool LeaseService::revoke_conflicts(Access access, ByteRange range) {
  const auto conflicts = table_.list_conflicts(access, range);
  for (const Lease* lease : conflicts) revoke(*lease, range);
  return lookup_leases_.revoke_conflicts(access, range) && conflicts.empty();
}

void LeaseService::revoke(const Lease& lease, ByteRange range) {
  RangeSet& pending = pending_revokes_[lease.key];
  const auto gaps = pending.list_gaps(range);
  if (std::ranges::none_of(gaps, [&](ByteRange gap) { return lease.region.overlaps(gap); })) return;
  pending.insert(range);

  wire::TargetStatistics& counters = group_.server.counters;
  counters.set_revokes_total(counters.revokes_total() + 1);
  wire::Callback callback;
  callback.set_kind(wire::Callback::REVOKE);
  callback.set_lease_id(lease.key.id);
  encode_range(range, callback.mutable_range());
  callbacks_.send(lease.key.session, lease.inode, std::move(callback),
                  [this, key = lease.key, range] { finish_revoke(key, range); });
}

void LeaseService::finish_revoke(LeaseKey key, ByteRange range) {
  RangeSet& pending = pending_revokes_[key];
  pending.erase(range);
  if (pending.empty()) pending_revokes_.erase(key);
  release(key, range);
}

bool LeaseService::load_index(Request& request) {
  auto query = [&store = group_.server.store, chunk = get_needed_chunk(request),
                needed = get_needed(request)] { store.prefetch_chunk(chunk, needed); };
  if (group_.server.store.can_query(query)) return true;
  auto resume = [this, request = std::move(request)]() mutable {
    if (request.is_abandoned()) return;
    // Without a lease the client asks again.
    if (!group_.can_serve() || group_.server.map.is_deleted(request.get_inode())) {
      return request.respond();
    }
    handle_request(std::move(request));
  };
  group_.server.store.load_index(query, group_.scope.bind(std::move(resume)));
  return false;
}

void LeaseService::grant(Request request) {
  const bool is_reclaim = request.message.lease().has_reclaimed_generation();
  const Access access = get_access(request);
  const ByteRange needed = get_needed(request);
  // Such a file may only be overwritten, and keeps the writes that a client has accepted (M15).
  const bool is_over_quota = access.is_write && !is_reclaim &&
                             group_.server.map.files.is_over_quota(access.inode) &&
                             SEAMFS_RULE("M15");
  if (is_over_quota && needed.empty()) return request.respond();
  if ((is_reclaim || is_over_quota) && !load_index(request)) return;
  const LeaseKey key{access.session, request.message.request_id()};
  if (access.is_write && group_.server.map.files.is_sealed(access.inode) && SEAMFS_RULE("M8")) {
    return request.fail(make_error(EPERM, "inode={} is sealed", access.inode).error());
  }
  if (is_over_quota && find_first_hole(group_.server.store, get_needed_chunk(request), needed)) {
    return request.fail(
        make_error(
            EDQUOT,
            "a directory above inode={} has reached its quota on bytes; see `seamfs quota list`",
            access.inode)
            .error());
  }
  if (access.is_write) {
    const Status status = group_.server.map.check_layout_certain(access.inode);
    if (!status) return request.fail(status.error());
  }
  if (const Status status = check_new_lease(key, 1); !status) {
    request.fail(status.error());
    return;
  }
  StridedRange pattern = *decode_pattern(request.message.lease().pattern());
  if (!table_.has_space_for(access, pattern)) {
    SEAMFS_COVER("server.stride_refused");
    pattern = StridedRange::from_range(needed.empty() ? pattern.get_slot(0) : needed);
  }
  LeaseRegion region{pattern,
                     RangeSet(is_over_quota ? needed : crop_speculation(access, pattern, needed))};
  wire::DataResponse response;
  if (is_reclaim) {
    const RangeSet superseded = find_superseded_ranges(
        group_.server.store, group_.server.map, access.session,
        request.message.lease().reclaimed_generation(), get_needed_chunk(request), needed);
    for (const ByteRange range : superseded.list_ranges()) {
      encode_range(range, response.add_superseded_ranges());
      region.windows.erase(range);
    }
  }
  if (!region.empty()) {
    add_lease({key, access.inode, access.is_write, std::move(region)}, *response.mutable_lease());
  }
  request.respond(std::move(response));
}

ByteRange LeaseService::crop_speculation(Access access, const StridedRange& pattern,
                                         ByteRange needed) const {
  ByteRange window = pattern.get_bounds().intersect(group_.get_unfrozen_range(access.inode));
  if (needed.empty() && group_.server.map.truncations.contains(access.inode)) {
    window = window.intersect({0, kLastByte.begin});
  }
  if (needed.empty()) needed = {window.begin, window.begin};
  if (find_free_end(access, pattern, {window.begin, needed.begin}) < needed.begin) {
    window.begin = needed.begin;
  }
  if (const uint64_t end = find_free_end(access, pattern, {needed.end, window.end});
      end < window.end) {
    SEAMFS_COVER("server.speculation_cropped");
    window.end = end;
  }
  return window;
}

uint64_t LeaseService::find_free_end(Access access, const StridedRange& pattern,
                                     ByteRange window) const {
  if (window.begin >= window.end) return window.end;
  SearchBudget budget(kMaxExaminedLeaseCount);
  auto taken = find_first_taken(access, pattern, window, budget);
  if (!budget.is_exceeded() || !SEAMFS_RULE("L1.budget")) return taken.value_or(window.end);

  // The search for one slot meets few leases, however many lie between the slots.
  SEAMFS_COVER("server.speculation_probed");
  budget = SearchBudget(kMaxExaminedLeaseCount);
  for (size_t index = 0; index < kMaxProbedSlotCount; ++index) {
    auto slot = pattern.find_first(window);
    if (!slot) return window.end;
    slot->end = std::min(slot->end, slot->begin + kChunkBytes);
    taken = find_first_taken(access, StridedRange::from_range(*slot), *slot, budget);
    if (budget.is_exceeded()) break;
    if (taken) return *taken;
    window.begin = slot->end;
  }
  return window.begin;
}

std::optional<uint64_t> LeaseService::find_first_taken(Access access, const StridedRange& pattern,
                                                       ByteRange window,
                                                       SearchBudget& budget) const {
  auto first = table_.find_first_conflict(access, pattern, window, &budget);
  window.end = first.value_or(window.end);
  if (const auto offset = lookup_leases_.find_first_conflict(access, pattern, window, budget)) {
    first = offset;
  }
  for (const Request& queued : queues_.get_queue(access.inode)) {
    if (!budget.try_spend()) break;
    const ByteRange remaining{window.begin, first.value_or(window.end)};
    if (const auto run = pattern.find_first(remaining.intersect(get_needed(queued)))) {
      first = run->begin;
    }
  }
  return first;
}

bool LeaseService::is_needed_by_queue(InodeId inode, ByteRange range) const {
  return !range.empty() &&
         std::ranges::any_of(queues_.get_queue(inode), [&](const Request& queued) {
           return get_needed(queued).overlaps(range);
         });
}

Status LeaseService::check_new_lease(LeaseKey key, size_t window_count) const {
  if (table_.find(key) != nullptr) return make_error(EINVAL, "lease ID {} is in use", key.id);
  if (table_.get_window_count(key.session) + window_count > kMaxGrantedWindows) {
    return make_error(ENOBUFS, "session {} has reached the limit of {} lease windows in group {}",
                      key.session, kMaxGrantedWindows, group_.id);
  }
  return {};
}

void LeaseService::add_lease(Lease lease, wire::Lease& output) {
  output.set_id(lease.key.id);
  output.set_inode(lease.inode);
  output.set_is_write(lease.is_write);
  output.set_thaw_revision(group_.server.get_thaw_revision(lease.inode));
  // An append below the frozen bytes must query the size again too.
  if (group_.is_frozen(lease.inode)) {
    output.set_thaw_revision(group_.server.map.truncations.at(lease.inode).start_revision());
  }
  encode_region(lease.region, &output);
  table_.insert(std::move(lease));
}

}  // namespace seamfs::server
