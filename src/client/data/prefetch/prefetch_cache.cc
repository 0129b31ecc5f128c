#include "client/data/prefetch/prefetch_cache.h"

#include "shared/protocol/lookup.h"

namespace seamfs::client {
namespace {

// The rest of a lease is given up for clock drift, which is at most 1% on each side.
constexpr int kUsablePercent = 95;
// A lookup that has waited this long for a writer is cancelled.
constexpr Duration kMaxDeferredTime = std::chrono::seconds(2);
constexpr uint64_t kEntryOverheadBytes = 2 * kExtentOverheadBytes;
constexpr size_t kMaxRenewedEntryCount = 32;
constexpr uint64_t kMaxRenewedBytes = 2 * kMiB;
constexpr uint64_t kMinSharedExtentBytes = 8 * kKiB;

// Without checksums.
void append_bytes(const ExtentList& extents, ByteRange range, ExtentList& output) {
  for (auto extent = std::ranges::partition_point(
           extents, [range](const Extent& lower) { return lower.get_range().end <= range.begin; });
       extent != extents.end() && extent->offset < range.end; ++extent) {
    const ByteRange part = extent->get_range().intersect(range);
    output.push_back({part.begin, extent->data.slice(part.begin - extent->offset, part.size())});
  }
}

bool has_same_references(const ExtentList& left, const ExtentList& right) {
  return std::ranges::equal(left, right, [](const Extent& first, const Extent& second) {
    return first.offset == second.offset && first.reference == second.reference;
  });
}

}  // namespace

void PrefetchCache::prefetch_range(ByteRange range) {
  const TimePoint use_time = context_.runtime.get_time() + kLookupLeaseDuration / 2;
  range = range.intersect(kWholeFile);
  while (!range.empty()) {
    const auto next = entries_by_end_.upper_bound(range.begin);
    const EntryPointer entry = next != entries_by_end_.end() ? next->second : nullptr;
    if (entry && entry->range.begin <= range.begin) {
      range.begin = entry->range.end;
      if (entry->state == Entry::State::kReady && !is_leased(*entry, use_time)) send_lookup(entry);
    } else {
      const ByteRange piece =
          get_first_piece(entry ? range.intersect({0, entry->range.begin}) : range);
      range.begin = piece.end;
      add_entry(piece);
    }
  }
}

void PrefetchCache::drop_range(ByteRange range) {
  for (const EntryPointer& entry : list_entries(range)) {
    erase_entry(entry);
    // A program that updates its records in order reads the following bytes next.
    const ByteRange rest{range.end, entry->range.end};
    if (entry->state == Entry::State::kReady && !rest.empty()) copy_entry(*entry, rest);
  }
}

void PrefetchCache::copy_entry(const Entry& source, ByteRange part) {
  const auto entry = std::make_shared<Entry>(Entry{.range = part,
                                                   .charge = source.charge,
                                                   .state = Entry::State::kReady,
                                                   .lease_end_time = source.lease_end_time,
                                                   .route_version = source.route_version});
  append_bytes(source.extents, part, entry->extents);
  for (const Extent& reference : source.references) {
    if (reference.get_range().overlaps(part)) entry->references.push_back(reference.crop(part));
  }
  entries_by_end_.emplace(part.end, entry);
  mark_newest(entry);
}

bool PrefetchCache::is_available(ByteRange range) const { return is_covered(range, false); }

bool PrefetchCache::is_requested(ByteRange range) const { return is_covered(range, true); }

bool PrefetchCache::is_granted(uint64_t offset) const {
  return std::ranges::any_of(list_entries({offset, offset + 1}), [](const EntryPointer& entry) {
    return entry->state == Entry::State::kFetching || entry->state == Entry::State::kReady;
  });
}

bool PrefetchCache::is_covered(ByteRange range, bool includes_deferred) const {
  for (const EntryPointer& entry : list_entries(range)) {
    if (entry->range.begin > range.begin ||
        (entry->state == Entry::State::kDeferred && !includes_deferred) ||
        (entry->state == Entry::State::kReady && !is_leased(*entry, context_.runtime.get_time()))) {
      break;
    }
    range.begin = entry->range.end;
  }
  return range.empty();
}

void PrefetchCache::read_range(ByteRange range, ExtentHandler handler) {
  const TimePoint now = context_.runtime.get_time();
  for (const EntryPointer& entry : list_entries(range)) {
    if (entry->state != Entry::State::kReady || is_leased(*entry, now)) continue;
    if (unread_entries_.contains(entry->eviction_id)) {
      renew_unread_entries(entry->eviction_id);
    } else if (entry->references.empty()) {
      erase_entry(entry);
    } else {
      send_lookup(entry);
    }
  }
  continue_read(range, now, range.begin, std::move(handler));
}

// With many streams, one round trip for each would let the next period's leases expire as well.
void PrefetchCache::renew_unread_entries(MemoryBudget::EvictionId first_id) {
  const TimePoint use_time = context_.runtime.get_time() + kLookupLeaseDuration / 2;
  std::vector<EntryPointer> entries;
  uint64_t byte_count = 0;
  for (auto next = unread_entries_.find(first_id);
       next != unread_entries_.end() && entries.size() < kMaxRenewedEntryCount &&
       byte_count < kMaxRenewedBytes;
       ++next) {
    byte_count += entries.emplace_back(next->second)->range.size();
  }
  for (const EntryPointer& entry : entries) {
    if (entry->state == Entry::State::kReady && !is_leased(*entry, use_time)) send_lookup(entry);
  }
}

void PrefetchCache::continue_read(ByteRange range, TimePoint start_time, uint64_t awaited_offset,
                                  ExtentHandler handler) {
  for (const EntryPointer& entry : list_entries({awaited_offset, range.end})) {
    if (entry->state != Entry::State::kRequested && entry->state != Entry::State::kFetching)
      continue;
    entry->waiters.emplace_back(scope_.bind(
        [this, range, start_time, end = entry->range.end, handler = std::move(handler)]() mutable {
          continue_read(range, start_time, end, std::move(handler));
        }));
    return;
  }
  handler(collect_bytes(range, start_time));
}

ExtentList PrefetchCache::collect_bytes(ByteRange range, TimePoint start_time) {
  ExtentList extents;
  ByteRange postponed;
  for (const EntryPointer& entry : list_entries(range)) {
    if (entry->state == Entry::State::kRequested || entry->state == Entry::State::kDeferred) {
      // The caller requests these bytes itself.
      postponed = {range.end, entry->range.end};
      erase_entry(entry);
    } else if (entry->state == Entry::State::kReady && is_leased(*entry, start_time) &&
               context_.gate.try_pass(layout_, entry->range)) {
      append_bytes(entry->extents, range, extents);
      unread_entries_.erase(entry->eviction_id);
    }
  }
  prefetch_range(postponed);
  if (!extents.empty()) SEAMFS_COVER("client.prefetch_hit");
  return extents;
}

std::vector<PrefetchCache::EntryPointer> PrefetchCache::list_entries(ByteRange range) const {
  std::vector<EntryPointer> entries;
  for (auto next = entries_by_end_.upper_bound(range.begin);
       next != entries_by_end_.end() && next->second->range.overlaps(range); ++next) {
    entries.push_back(next->second);
  }
  return entries;
}

// A new primary does not know the lease, and grants write leases once this client has reported.
bool PrefetchCache::is_leased(const Entry& entry, TimePoint time) const {
  const Route route = context_.router.get_route(layout_.get_group(entry.range.begin));
  return (time < entry.lease_end_time || !SEAMFS_RULE("L15.expiry")) &&
         (route.version == entry.route_version || !SEAMFS_RULE("L15.route"));
}

void PrefetchCache::add_entry(ByteRange piece) {
  if (!layout_.is_band_known(piece.begin)) return;
  bool has_unsaved_bytes = false;
  cache_.for_each_unsaved_range(piece, [&](ByteRange /*range*/) { has_unsaved_bytes = true; });
  if ((has_unsaved_bytes && SEAMFS_RULE("L15.unsaved")) || cache_.is_clean(piece)) return;
  auto charge = context_.budget.try_charge(piece.size() + kEntryOverheadBytes);
  if (!charge) return;
  const auto entry = std::make_shared<Entry>(Entry{piece, std::move(charge)});
  entries_by_end_.emplace(piece.end, entry);
  send_lookup(entry);
}

void PrefetchCache::mark_newest(const EntryPointer& entry) {
  unread_entries_.erase(entry->eviction_id);
  context_.budget.remove_evictable(entry->eviction_id);
  entry->eviction_id = context_.budget.add_evictable(
      [this, weak_entry = std::weak_ptr(entry)] { erase_entry(weak_entry.lock()); });
  unread_entries_.emplace(entry->eviction_id, entry);
}

void PrefetchCache::send_lookup(const EntryPointer& entry) {
  mark_newest(entry);
  entry->state = Entry::State::kRequested;
  entry->send_time = context_.runtime.get_time();
  wire::DataRequest request = make_read_request(layout_, entry->range, wire::ReadRequest::PREFETCH);
  context_.gate.renew_if_due(request.group());
  entry->request_id = context_.router.submit(
      scope_, std::move(request), [this, weak_entry = std::weak_ptr(entry)](Result<Reply> reply) {
        handle_reply(weak_entry.lock(), std::move(reply));
      });
}

void PrefetchCache::handle_reply(const EntryPointer& entry, Result<Reply> reply) {
  if (reply && reply->response->is_deferred()) {
    if (!sweep_timer_.is_pending()) schedule_sweep();
    return set_state(*entry, Entry::State::kDeferred);
  }
  const ByteRange requested = entry->range;
  const uint64_t end = requested.begin + (reply ? count_bytes(reply->extents) : 0);
  if (end == requested.begin || end > requested.end ||
      !is_range_covered({requested.begin, end}, reply->extents)) {
    return erase_entry(entry);
  }
  const Duration duration = std::chrono::milliseconds(reply->response->read().lookup_lease_ms());
  if (!SEAMFS_RULE("L15.send_time")) entry->send_time = context_.runtime.get_time();
  entry->lease_end_time = entry->send_time + duration * kUsablePercent / 100;
  entry->route_version = context_.router.get_route(reply->response->group()).version;
  if (end < requested.end) crop_entry(entry, end);

  ExtentList& extents = reply->extents;
  if (has_same_references(entry->references, extents) ||
      (!entry->extents.empty() && !SEAMFS_RULE("L15.references"))) {
    SEAMFS_COVER("client.prefetched_bytes_reused");
    set_state(*entry, Entry::State::kReady);
  } else if (std::ranges::none_of(extents, &Extent::is_reference)) {
    entry->references.clear();
    store_bytes(entry, std::move(extents));
  } else {
    entry->references =
        std::ranges::all_of(extents, &Extent::is_reference) ? extents : ExtentList{};
    entry->state = Entry::State::kFetching;
    context_.router.get_stripe_reader().resolve_references(
        layout_.inode, std::move(extents),
        [this, weak_entry = std::weak_ptr(entry)](Result<ExtentList> resolved) {
          if (const auto fetched = weak_entry.lock()) store_bytes(fetched, std::move(resolved));
        });
  }
  prefetch_range({end, requested.end});
}

void PrefetchCache::crop_entry(const EntryPointer& entry, uint64_t end) {
  entries_by_end_.erase(std::exchange(entry->range.end, end));
  entries_by_end_.emplace(end, entry);
  entry->references.clear();
  entry->extents.clear();
  entry->charge = context_.budget.make_charge(entry->range.size() + kEntryOverheadBytes);
}

// After a failed fetch, the read asks the primary again (S3).
void PrefetchCache::store_bytes(const EntryPointer& entry, Result<ExtentList> extents) {
  if (!extents) return erase_entry(entry);
  // Small parts of frames are copied, so that they do not keep the frames allocated.
  if (entry->range.size() < extents->size() * kMinSharedExtentBytes) {
    Buffer bytes = extents->size() == 1 ? Buffer::copy_from(extents->front().data.get_bytes())
                                        : concatenate_extents(*extents);
    extents = ExtentList{{entry->range.begin, std::move(bytes)}};
  }
  entry->extents = *std::move(extents);
  set_state(*entry, Entry::State::kReady);
  entry->charge = frame_charges_.make_charge(
      entry->extents,
      (entry->extents.size() + entry->references.size()) * sizeof(Extent) + kEntryOverheadBytes);
  if (!context_.budget.make_space(0)) drop_range(entry->range);
}

// The waiters are deferred, because this may run within a write or an eviction.
void PrefetchCache::set_state(Entry& entry, Entry::State state) {
  entry.state = state;
  for (Task& waiter : std::exchange(entry.waiters, {})) context_.runtime.defer(std::move(waiter));
}

void PrefetchCache::erase_entry(const EntryPointer& entry) {
  context_.router.abandon(entry->request_id);
  context_.budget.remove_evictable(entry->eviction_id);
  unread_entries_.erase(entry->eviction_id);
  set_state(*entry, entry->state);
  entries_by_end_.erase(entry->range.end);
}

void PrefetchCache::schedule_sweep() {
  sweep_timer_.start(kMaxDeferredTime, [this] {
    const TimePoint latest_send_time = context_.runtime.get_time() - kMaxDeferredTime;
    for (const EntryPointer& entry : list_entries(kWholeFile)) {
      if (entry->state != Entry::State::kDeferred) continue;
      if (entry->send_time <= latest_send_time) {
        erase_entry(entry);
      } else if (!sweep_timer_.is_pending()) {
        schedule_sweep();
      }
    }
  });
}

}  // namespace seamfs::client
