#include "client/data/file_writer.h"

#include "client/data/extent_listing.h"

namespace seamfs::client {
namespace {

// Doubles each time that a write loses its pins, so that it completes on a slow network too.
constexpr Duration kMinPinTimeout = std::chrono::milliseconds(20);
constexpr int kMaxPinTimeoutDoublings = 7;
// The records that the programs of one node may have begun and not finished.
constexpr size_t kMaxPredictedRecordCount = 32;

// False only in the simulator, which shows that page-sized leases lose data.
bool are_leases_byte_exact() { return SEAMFS_RULE("L1") && SEAMFS_RULE("C2"); }

ByteRange get_leased_range(ByteRange range) {
  if (are_leases_byte_exact()) return range;
  constexpr uint64_t kPageMask = 4 * kKiB - 1;
  return {range.begin & ~kPageMask, (range.end + kPageMask) & ~kPageMask};
}

uint64_t get_memory_bytes(const Extent& extent) {
  return extent.data.get_allocation_size() + kExtentOverheadBytes;
}

uint64_t get_memory_bytes(const ExtentList& extents) {
  uint64_t byte_count = 0;
  for (const Extent& extent : extents) byte_count += get_memory_bytes(extent);
  return byte_count;
}

CachedExtent charge_extent(MemoryBudget& budget, Extent extent) {
  auto charge = budget.make_charge(get_memory_bytes(extent));
  return {std::move(extent), std::move(charge)};
}

ByteRange get_written_range(const std::vector<CachedExtent>& extents) {
  return {extents.front().extent.offset, extents.back().extent.get_range().end};
}

}  // namespace

FileWriter::FileWriter(const Context& context, const FileLayout& layout, BandResolver& bands,
                       FileCache& cache, LeaseCache& leases, ReadCache& read_cache,
                       FlushSource& flush_source)
    : context_(context),
      layout_(layout),
      bands_(bands),
      cache_(cache),
      leases_(leases),
      read_cache_(read_cache),
      flush_source_(flush_source),
      lease_prefetcher_(context, layout, bands, leases, *this),
      advance_task_(context.runtime, [this] { retry_writes(); }),
      round_trip_task_(context.runtime, [this] { ++context_.statistics.lease_round_trips; }) {}

bool FileWriter::try_write(ExtentList& extents) {
  const ByteRange range{extents.front().offset, extents.back().get_range().end};
  if (!are_leases_byte_exact() || !bands_.is_resolved(range) ||
      find_usable_end(range) != range.end || cache_.overlaps_append(range) ||
      !context_.gate.try_pass(layout_, range) ||
      !context_.budget.make_space(get_memory_bytes(extents))) {
    return false;
  }
  for (Extent& extent : extents) cache_.write(charge_extent(context_.budget, std::move(extent)));
  // This may end an idle stream, whose leases then remain only for bytes in the cache (L2).
  lease_prefetcher_.observe_write(range, true);
  record_write(range);
  return true;
}

void FileWriter::write(ExtentList extents, std::optional<Revision> size_revision,
                       std::stop_token close_token, Callback<void> callback) {
  admit_write(std::move(extents),
              {.callback = std::move(callback),
               .size_revision = size_revision,
               .close_token = std::move(close_token),
               .hole_check = size_revision ? HoleCheck::kRequired : HoleCheck::kNone});
}

void FileWriter::write_exclusive(ExtentList extents, std::stop_token close_token,
                                 Callback<void> callback) {
  const ByteRange range{extents.front().offset, extents.back().get_range().end};
  if (!hole_.listing_write_id && hole_.range.contains(range) &&
      leases_.get_watched_range().contains(range) && try_write(extents)) {
    callback({});
    return;
  }
  admit_write(std::move(extents), {.callback = std::move(callback),
                                   .close_token = std::move(close_token),
                                   .hole_check = HoleCheck::kRequired});
}

void FileWriter::admit_write(ExtentList extents, Write write) {
  const ByteRange range{extents.front().offset, extents.back().get_range().end};
  if (!bands_.is_resolved(range)) {
    return bands_.resolve_range(range, lease_prefetcher_.get_stride_evidence(range),
                                [this, extents = std::move(extents),
                                 write = std::move(write)](const Status& status) mutable {
                                  if (!status) return write.callback(status);
                                  admit_write(std::move(extents), std::move(write));
                                });
  }
  const uint64_t byte_count = get_memory_bytes(extents);
  auto start = [this, extents = std::move(extents),
                write = std::move(write)](const Status& status) mutable {
    if (!status) return write.callback(status);
    write.extents.reserve(extents.size());
    for (Extent& extent : extents) {
      write.extents.push_back(charge_extent(context_.budget, std::move(extent)));
    }
    start_write(std::move(write));
  };
  if (context_.budget.make_space(byte_count)) return start({});
  context_.flusher.get_space_waiter().wait_for_memory(layout_.inode, context_.budget, byte_count,
                                                      std::move(start));
}

void FileWriter::start_write(Write write) {
  const bool is_predictable = !write.size_revision && are_leases_byte_exact();
  const ByteRange range = get_leased_range(get_written_range(write.extents));
  write.leased_range = range;
  write.record_range = range;
  write.pinned_end = find_usable_end(range);
  const bool is_leased = write.pinned_end == range.end;
  // A missing renewal is requested together with a missing lease.
  const bool is_renewed = context_.gate.try_pass(layout_, range);
  if (is_renewed && is_leased && write.hole_check == HoleCheck::kNone &&
      !cache_.overlaps_append(range)) {
    if (!is_predictable || write.close_token.stop_requested()) return commit_write(write);
    for (CachedExtent& extent : write.extents) cache_.write(std::move(extent));
    lease_prefetcher_.observe_write(range, true);  // After the cache, as in try_write().
    record_write(range);
    return write.callback({});
  }
  write.id = next_write_id_++;
  const WriteKey key = write.get_key();
  write_index_.insert(range, write.id, key);
  if (write.pinned_end > range.begin) pin_index_.insert(range, write.id, key);
  Write& waiting = writes_.emplace(key, std::move(write)).first->second;
  waiting.is_in_stream = is_predictable && lease_prefetcher_.observe_write(range, is_leased);
  if (is_leased) {
    if (!is_renewed) renewal_waiters_[layout_.get_group(range.begin)].insert(key);
    check_hole(waiting);
    return;
  }
  ++context_.statistics.lease_waits;
  if (const auto expired = rewrites_.record_unleased_write(range)) release_unused_range(*expired);
  if (is_predictable) predict_record(waiting);
  request_missing_leases(waiting, {waiting.pinned_end, range.end});
}

// Lets the first write of a record without a pattern lease the record's other parts too.
void FileWriter::predict_record(Write& write) {
  const ByteRange range = write.leased_range;
  if (std::ranges::any_of(predicted_records_,
                          [range](ByteRange record) { return record.contains(range); })) {
    write.is_in_stream = true;  // The grant of the record's other chunk may be in flight.
    return;
  }
  write.record_range = lease_prefetcher_.lease_record(range, !was_prediction_revoked_);
  if (write.record_range == range) return;
  predicted_records_.push_back(write.record_range);
  if (predicted_records_.size() <= kMaxPredictedRecordCount) return;
  release_unused_range(predicted_records_.front());
  predicted_records_.pop_front();
}

// Returns `range` with some of the following bytes of its chunk that this client has leased.
ByteRange FileWriter::extend_under_leases(ByteRange range) const {
  uint64_t length = get_first_piece({range.end - 1, kMaxFileBytes}).end - range.end;
  while (length > 0 && !leases_.is_writable({range.end, range.end + length})) length /= 2;
  return {range.begin, range.end + length};
}

bool FileWriter::has_unsaved_bytes(ByteRange range) const {
  bool is_found = false;
  cache_.for_each_unsaved_range(range, [&](ByteRange /*unsaved*/) { is_found = true; });
  return is_found;
}

// `write` is pinned. The listing is repeated if it loses its pins before the reply.
void FileWriter::check_hole(Write& write) {
  if (write.hole_check != HoleCheck::kRequired || cache_.overlaps_append(write.leased_range))
    return;
  write.hole_check = HoleCheck::kRunning;
  const ByteRange range = extend_under_leases(get_written_range(write.extents));
  hole_ = {has_unsaved_bytes(range) ? ByteRange{} : range, write.id};
  leases_.set_watched_range(range);
  list_file_extents(
      context_.router, scope_, layout_, range, {},
      [this, key = write.get_key(), range, unpin_count = write.unpin_count](const auto& listing) {
        handle_listing(key, unpin_count, listing);
        advance_writes(list_writes(range));
      });
}

void FileWriter::handle_listing(WriteKey key, int unpin_count,
                                const Result<ExtentListing>& listing) {
  const auto entry = writes_.find(key);
  if (entry == writes_.end()) return;
  Write* write = &entry->second;
  const ByteRange range = get_written_range(write->extents);
  const bool is_empty = listing && listing->entries.empty();
  if (is_empty && hole_.listing_write_id == write->id) hole_.listing_write_id.reset();
  const bool is_hole = listing && !has_unsaved_bytes(range) &&
                       (is_empty || listing->entries.front().range().begin() >= range.end);

  if (cache_.overlaps_append(range) ||
      (is_hole && (write->unpin_count != unpin_count || !context_.gate.try_pass(layout_, range)))) {
    write->hole_check = HoleCheck::kRequired;
    return;
  }
  Write checked = take_write(key);
  if (is_hole) {
    commit_write(checked);
  } else {
    release_unused_range(checked.leased_range);
    checked.callback(listing ? make_error(EEXIST, "the range at offset={} has data", range.begin)
                             : std::unexpected(listing.error()));
  }
}

bool FileWriter::is_being_revoked(ByteRange piece) const {
  const auto index = revoke_index_.find(layout_.get_group(piece.begin));
  if (index == revoke_index_.end()) return false;
  bool is_found = false;
  index->second.visit_overlapping(piece, [&](GroupId /*group*/) { is_found = true; });
  return is_found;
}

// Returns the end of the prefix of `range` that is leased and not being revoked.
uint64_t FileWriter::find_usable_end(ByteRange range) const {
  while (!range.empty()) {
    const ByteRange piece = get_first_piece(range);
    if (is_being_revoked(piece) || !leases_.is_writable(piece)) break;
    range.begin = piece.end;
  }
  return range.begin;
}

void FileWriter::pin_prefix(Write& write) {
  write.pinned_end = find_usable_end({write.pinned_end, write.leased_range.end});
  if (write.pinned_end > write.leased_range.begin) {
    pin_index_.insert(write.leased_range, write.id, write.get_key());
  }
}

std::vector<FileWriter::WriteKey> FileWriter::list_pinning_writes(ByteRange range) const {
  std::vector<WriteKey> keys;
  pin_index_.visit_overlapping(range, [&](WriteKey key) {
    const Write& write = writes_.at(key);
    if (range.overlaps({write.leased_range.begin, write.pinned_end})) keys.push_back(key);
  });
  return keys;
}

bool FileWriter::try_pass_gate(const Write& write) {
  if (context_.gate.try_pass(layout_, write.leased_range)) return true;
  renewal_waiters_[layout_.get_group(write.leased_range.begin)].insert(write.get_key());
  return false;
}

void FileWriter::advance_waiters() {
  std::vector<WriteKey> keys;
  std::erase_if(renewal_waiters_, [&](const auto& entry) {
    if (!context_.gate.try_pass(entry.first)) return false;
    std::ranges::copy(entry.second, std::back_inserter(keys));
    return true;
  });
  advance_writes(std::move(keys));
}

void FileWriter::request_missing_leases(Write& write, ByteRange range) {
  const bool was_idle = write.requested_offsets.empty();
  for_each_piece(range, [&](ByteRange piece) {
    const GroupId group = layout_.get_group(piece.begin);
    if (is_being_revoked(piece) || leases_.is_writable(piece)) return;
    if (write.is_in_stream && lease_prefetcher_.has_pending_request(group)) {
      deferred_writes_[group].insert(write.get_key());
      return;
    }
    if (!write.requested_offsets.insert(piece.begin).second) return;
    const ByteRange extent =
        write.record_range.intersect(get_chunk_range(get_chunk_index(piece.begin)));
    wire::DataRequest request =
        make_lease_request(layout_, group, StridedRange::from_range(extent));
    encode_range(piece, request.mutable_lease()->mutable_needed());
    request.mutable_lease()->set_is_whole_write(piece == write.leased_range &&
                                                !write.size_revision &&
                                                write.hole_check == HoleCheck::kNone);
    context_.router.submit(scope_, std::move(request),
                           [this, key = write.get_key(), piece](const Result<Reply>& reply) {
                             handle_grant(key, piece, reply);
                           });
  });
  if (was_idle && !write.requested_offsets.empty()) count_round_trip();
}

void FileWriter::handle_grant(WriteKey key, ByteRange piece, const Result<Reply>& reply) {
  ByteRange affected = piece;
  if (reply && reply->response->has_lease()) {
    const LeaseRegion region =
        leases_.add_lease(layout_.get_group(piece.begin), reply->response->lease());
    if (!region.empty()) {
      const ByteRange bounds = region.windows.get_bounds();
      affected = {std::min(piece.begin, bounds.begin), std::max(piece.end, bounds.end)};
    }
  }
  const auto write = writes_.find(key);
  if (write == writes_.end()) {
    release_unused_range(piece);
  } else if (reply && !reply->response->is_overwritten()) {
    write->second.requested_offsets.erase(piece.begin);
  } else {
    Write dropped = take_write(key);
    release_unused_range(dropped.leased_range);
    dropped.callback(reply ? Status{} : std::unexpected(reply.error()));
  }
  // The grant is used before the next response, which may revoke it.
  advance_writes(list_writes(affected));
}

// Any other write that lacks a lease gets a reply of its own, or waits for a revoke.
void FileWriter::handle_speculative_reply(GroupId group) {
  const auto keys = std::exchange(deferred_writes_[group], {});
  advance_writes({keys.begin(), keys.end()});
}

std::vector<FileWriter::WriteKey> FileWriter::list_writes(ByteRange range) const {
  std::vector<WriteKey> keys;
  write_index_.visit_overlapping(range, [&](WriteKey key) { keys.push_back(key); });
  return keys;
}

FileWriter::Write FileWriter::take_write(WriteKey key) {
  Write write = std::move(writes_.extract(key).mapped());
  write_index_.erase(write.leased_range, write.id);
  pin_index_.erase(write.leased_range, write.id);
  if (!revokes_.empty()) unpinned_ranges_.insert(write.leased_range);
  return write;
}

void FileWriter::request_retry(ByteRange range) {
  retry_ranges_.insert(range);
  advance_task_.request();
}

void FileWriter::retry_writes() {
  std::vector<WriteKey> keys;
  for (const ByteRange range : std::exchange(retry_ranges_, {}).list_ranges()) {
    std::ranges::copy(list_writes(range), std::back_inserter(keys));
  }
  advance_writes(std::move(keys));
}

void FileWriter::advance_writes(std::vector<WriteKey> keys) {
  std::ranges::sort(keys, {}, &WriteKey::second);
  for (const WriteKey& key : keys) {
    const auto entry = writes_.find(key);
    if (entry == writes_.end()) continue;
    SEAMFS_COVER("client.waiting_write_checked");
    Write& write = entry->second;
    pin_prefix(write);
    if (write.pinned_end < write.leased_range.end) {
      request_missing_leases(write, get_first_piece({write.pinned_end, write.leased_range.end}));
    } else if (!try_pass_gate(write)) {
      SEAMFS_COVER("client.write_awaits_renewal");
    } else if (write.hole_check != HoleCheck::kNone) {
      check_hole(write);
    } else if (!cache_.overlaps_append(write.leased_range)) {
      Write ready = take_write(key);
      commit_write(ready);
    }
  }
  advance_unpinned_revokes();
}

void FileWriter::advance_unpinned_revokes() {
  std::map<uint64_t, std::list<Revoke>::iterator> revokes_by_id;
  for (const ByteRange range : std::exchange(unpinned_ranges_, {}).list_ranges()) {
    blocked_revoke_index_.visit_overlapping(
        range, [&](auto revoke) { revokes_by_id[revoke->id] = revoke; });
  }
  for (const auto& [id, revoke] : revokes_by_id) advance_revoke(revoke);
}

void FileWriter::commit_write(Write& write) {
  const ByteRange range = get_written_range(write.extents);
  // The sync of the close has begun, so nothing would save these bytes or report their loss (P7).
  if (write.close_token.stop_requested()) {
    release_unused_range(write.leased_range);
    return write.callback(
        make_error(EIO, "the handle was closed while the write at offset={} waited", range.begin));
  }
  if (write.size_revision && *write.size_revision < leases_.get_thaw_revision()) {
    SEAMFS_COVER("client.append_straddles_truncation");
    release_unused_range(write.leased_range);
    write.callback(
        make_error(EAGAIN, "the file was truncated before offset={} was leased", range.begin));
    return;
  }
  for (CachedExtent& extent : write.extents) cache_.write(std::move(extent));
  if (write.size_revision) cache_.set_append_range(range);
  record_write(range);
  write.callback({});
}

void FileWriter::finish_append(ByteRange range) {
  cache_.finish_append();
  if (!writes_.empty()) request_retry(range);
}

void FileWriter::record_write(ByteRange range) {
  last_write_time_ns_ =
      context_.gate.is_wall_clock_slow() ? 0 : context_.runtime.get_wall_time_ns();
  context_.statistics.written_bytes += range.size();
  record_dirty_range(range);
}

void FileWriter::record_dirty_range(ByteRange range) {
  if (hole_.range.overlaps(range)) hole_.range.begin = std::min(range.end, hole_.range.end);
  read_cache_.invalidate_pending_reads(range);
  context_.flusher.add_write(flush_source_, range);
}

void FileWriter::revoke(GroupId group, ByteRange range, Task task) {
  rewrites_.erase_range(range);
  lease_prefetcher_.handle_revoke(range);
  if (std::ranges::any_of(predicted_records_,
                          [range](ByteRange record) { return record.overlaps(range); })) {
    was_prediction_revoked_ = true;
  }
  // A truncation revokes the whole file and grants nothing until that has completed.
  if (get_first_piece(range) != range && SEAMFS_RULE("C6")) unpin_writes(range);
  const uint64_t id = next_revoke_id_++;
  revoke_index_[group].insert(range, id, group);
  const auto revoke = revokes_.insert(revokes_.end(), {group, range, std::move(task), id});
  blocked_revoke_index_.insert(range, id, revoke);
  advance_revoke(revoke);
}

void FileWriter::advance_revoke(std::list<Revoke>::iterator revoke) {
  SEAMFS_COVER("client.revoke_checked");
  const std::vector<WriteKey> blockers = list_pinning_writes(revoke->range);
  if (blockers.empty()) {
    blocked_revoke_index_.erase(revoke->range, revoke->id);
    flushing_revokes_.splice(flushing_revokes_.end(), revokes_, revoke);
    revoke->unpin_timer.reset();
    context_.flusher.flush_range(layout_.inode, revoke->range, revoke->group,
                                 [this, revoke] { finish_revoke(revoke); });
    return;
  }
  if (revoke->unpin_timer || !SEAMFS_RULE("C6")) return;
  SEAMFS_COVER("client.revoke_waits_for_write");
  revoke->unpin_timer = std::make_unique<Timer>(context_.runtime);
  const int doublings = std::min(writes_.at(blockers.front()).unpin_count, kMaxPinTimeoutDoublings);
  revoke->unpin_timer->start(kMinPinTimeout * (1 << doublings), [this, revoke] {
    unpin_writes(revoke->range);
    advance_revoke(revoke);
  });
}

void FileWriter::unpin_writes(ByteRange range) {
  for (const WriteKey& key : list_pinning_writes(range)) {
    Write& write = writes_.at(key);
    pin_index_.erase(write.leased_range, write.id);
    unpinned_ranges_.insert(write.leased_range);
    SEAMFS_COVER("client.write_unpinned");
    write.pinned_end = write.leased_range.begin;
    ++write.unpin_count;
    request_retry(write.leased_range);
  }
}

void FileWriter::finish_revoke(std::list<Revoke>::iterator revoke) {
  const ByteRange range = revoke->range;
  if (SEAMFS_RULE("C4")) cache_.erase_clean(range);
  read_cache_.invalidate_pending_reads(range);
  leases_.release_ranges(
      revoke->group, range, false, [range](GroupId, const LeaseCache::Lease& lease) {
        return lease.region.overlaps(range) ? std::vector{range} : std::vector<ByteRange>{};
      });
  Task task = std::move(revoke->task);
  revoke_index_[revoke->group].erase(range, revoke->id);
  flushing_revokes_.erase(revoke);
  task();
  if (!writes_.empty()) request_retry(range);
}

// Everything below the flushed bytes is released with them, which keeps a strided lease at one
// window.
void FileWriter::release_flushed_ranges(const std::vector<ByteRange>& ranges) {
  const ByteRange flushed{ranges.front().begin, ranges.back().end};
  leases_.release_ranges(
      layout_.get_group(flushed.begin), flushed, true,
      [&](GroupId group, const LeaseCache::Lease& lease) -> std::vector<ByteRange> {
        if (!lease.is_write || !lease.region.overlaps(flushed)) return {};
        const ByteRange bounds = lease.region.windows.get_bounds();
        const ByteRange passed{
            bounds.begin,
            std::min({bounds.end, flushed.end, lease_prefetcher_.get_release_limit(lease.stream)})};
        if (passed.begin >= passed.end) return {};
        return list_unused_ranges(group, passed);
      });
}

void FileWriter::release_stream(StreamId stream, uint64_t offset) {
  leases_.release_in_all_groups([&](GroupId group,
                                    const LeaseCache::Lease& lease) -> std::vector<ByteRange> {
    if (lease.stream != stream) return {};
    const ByteRange range = lease.region.windows.get_bounds().intersect({offset, kMaxFileBytes});
    return range.empty() ? std::vector<ByteRange>{} : list_unused_ranges(group, range);
  });
}

void FileWriter::release_unused_range(ByteRange range) {
  for_each_piece(range, [this](ByteRange piece) {
    if (!layout_.is_band_known(piece.begin)) return;  // Part of a predicted record.
    leases_.release_ranges(
        layout_.get_group(piece.begin), piece, true,
        [&](GroupId group, const LeaseCache::Lease& lease) -> std::vector<ByteRange> {
          if (!lease.is_write || lease.stream != 0 || !lease.region.overlaps(piece)) return {};
          return list_unused_ranges(group, piece);
        });
  });
}

// Returns the parts of `range` for which this client needs no write lease from `group`.
std::vector<ByteRange> FileWriter::list_unused_ranges(GroupId group, ByteRange range) const {
  RangeSet used;
  if (SEAMFS_RULE("L2")) {
    cache_.for_each_unsaved_range(range, [&](ByteRange unsaved) {
      if (layout_.get_group(unsaved.begin) == group) used.insert(unsaved);
    });
  }
  for (const WriteKey& key : list_writes(range)) {
    for_each_piece(writes_.at(key).leased_range.intersect(range), [&](ByteRange piece) {
      if (layout_.get_group(piece.begin) == group) used.insert(piece);
    });
  }
  for (const ByteRange kept : rewrites_.get_kept_ranges().list_ranges(range)) used.insert(kept);
  lease_prefetcher_.add_skipped_ranges(range, used);
  return used.list_gaps(range);
}

}  // namespace seamfs::client
