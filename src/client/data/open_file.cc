#include "client/data/open_file.h"

#include "client/data/extent_listing.h"
#include "shared/common/callbacks.h"

namespace seamfs::client {
namespace {

constexpr Duration kWithdrawalRetryDelay = std::chrono::milliseconds(50);
// Doubles whenever it expires before the listing, which may itself wait for a paused flush.
constexpr Duration kMinRetryPause = std::chrono::seconds(1);
constexpr Duration kMaxRetryPause = std::chrono::seconds(16);

wire::LockRequest make_append_lock_request(uint64_t owner, wire::FileLock::Mode mode) {
  wire::LockRequest request;
  request.set_is_blocking(true);
  wire::FileLock* lock = request.mutable_lock();
  lock->set_kind(wire::FileLock::APPEND);
  lock->set_mode(mode);
  lock->set_owner(owner);
  encode_range(kWholeFile, lock->mutable_range());
  return request;
}

}  // namespace

OpenFile::OpenFile(const Context& context, const FileLayout& layout, SizeQueries& sizes,
                   HeldLocks& locks)
    : context_(context),
      locks_(locks),
      layout_(layout),
      bands_(context.runtime, context.router, layout_, context.proposes_random_strides),
      cache_(context.budget),
      leases_(context.router, layout_),
      external_leases_(context, layout_, leases_),
      read_cache_(context, layout_, cache_, leases_),
      writer_(context, layout_, bands_, cache_, leases_, read_cache_, *this),
      reader_(context, layout_, cache_, read_cache_, sizes),
      holes_(context, layout_, cache_, leases_, sizes) {}

void OpenFile::read(ByteRange range, Callback<ReadResult> callback) {
  if (!bands_.is_resolved(range)) {
    return bands_.resolve_range(
        range, std::nullopt,
        on_success<void>(std::move(callback), std::bind_front(&OpenFile::read, this, range)));
  }
  bands_.observe_read(range);
  if (auto result = holes_.try_read(range)) return callback(*std::move(result));
  if (!holes_.is_writing()) return reader_.read(range, /*may_poll=*/true, std::move(callback));
  // A writer that reads the blocks around its records would stall behind its neighbors' batches.
  reader_.read(range, /*may_poll=*/false,
               [this, range, callback = std::move(callback)](Result<ReadResult> result) mutable {
                 if (result) holes_.observe_read(range, *result);
                 callback(std::move(result));
               });
}

void OpenFile::append(Buffer data, bool is_lock_held, PreviousPiece previous,
                      Callback<uint64_t> callback) {
  if (const Status status = check_space(); !status)
    return callback(std::unexpected(status.error()));
  if (is_lock_held) return write_at_end(std::move(data), previous, std::move(callback));
  const uint64_t owner = context_.runtime.generate_random();
  auto unlock = [this, owner, callback = std::move(callback)](Result<uint64_t> offset) mutable {
    locks_.request_lock(layout_, make_append_lock_request(owner, wire::FileLock::UNLOCKED),
                        [](const auto& /*result*/) {});
    callback(std::move(offset));
  };
  locks_.request_lock(
      layout_, make_append_lock_request(owner, wire::FileLock::EXCLUSIVE),
      [this, data = std::move(data), unlock = std::move(unlock)](const auto& lock) mutable {
        if (lock) {
          write_at_end(std::move(data), {}, std::move(unlock));
        } else {
          unlock(std::unexpected(lock.error()));
        }
      });
}

void OpenFile::write_at_end(Buffer data, PreviousPiece previous, Callback<uint64_t> callback) {
  reader_.query_saved_size(
      0, [this, data = std::move(data), previous,
          callback = std::move(callback)](const Result<SizeSample>& size) mutable {
        if (!size) return callback(std::unexpected(size.error()));
        if (size->is_hidden) return callback(make_hidden_size_error(layout_.inode, size->size));
        if (size->is_lower_bound) {
          return callback(make_error(EIO, "inode={} may have lost its end; truncate it to append",
                                     layout_.inode));
        }
        if (data.empty()) return callback(size->size);
        // The write notices a truncation after the size query, and this check one before it.
        check_previous_piece(previous.end,
                             [this, data = std::move(data), previous, size = *size,
                              callback = std::move(callback)](const Status& status) mutable {
                               if (!status) return callback(std::unexpected(status.error()));
                               save_at_size(std::move(data), previous, size, std::move(callback));
                             });
      });
}

void OpenFile::check_previous_piece(uint64_t end, Callback<void> callback) {
  if (end == 0) return callback({});
  list_file_extents(
      context_.router, scope_, layout_, {end - 1, end}, {.base_revision = append_revision_},
      [this, end, callback = std::move(callback)](const Result<ExtentListing>& listing) mutable {
        if (!listing) return callback(std::unexpected(listing.error()));
        if (listing->entries.empty() || listing->min_truncation_size.value_or(end) < end) {
          return callback(make_error(listing->has_accepted_loss ? EIO : ENODATA,
                                     "the appended bytes before offset={} no longer exist", end));
        }
        if (listing->min_truncation_size ||
            listing->entries.front().writer_session() == context_.session.get_id()) {
          return callback({});
        }
        // To a new primary, a truncate and a rewrite look the same as an overwrite.
        callback(make_error(EEXIST, "another session has written before offset={}", end));
      });
}

void OpenFile::save_at_size(Buffer data, PreviousPiece previous, const SizeSample& size,
                            Callback<uint64_t> callback) {
  const uint64_t offset = previous.is_adjacent ? previous.end : size.size;
  const ByteRange range{offset, offset + data.size()};
  if (range.end > kMaxFileBytes) {
    return callback(make_error(EFBIG, "append beyond the maximum file size: size={}", offset));
  }
  ExtentList extents = copy_to_extents(range.begin, data.get_bytes());
  auto save = [this, data, previous, range, revision = size.revision,
               callback = std::move(callback)](const Status& status) mutable {
    if (status) {
      append_revision_ = revision;
      if (append_space_) append_space_->handle_cached_bytes();
      auto finish = [this, callback = std::move(callback)](Result<uint64_t> result) mutable {
        release_append_space();
        callback(std::move(result));
      };
      return save_or_withdraw(range, kMinRetryPause, add_loss_check(range, std::move(finish)));
    }
    release_append_space();
    if (status.error().code == EAGAIN || (status.error().code == EEXIST && !previous.is_adjacent)) {
      write_at_end(std::move(data), previous, std::move(callback));
    } else {
      callback(std::unexpected(status.error()));
    }
  };
  obtain_append_space(
      range, extents,
      on_success<void>(Callback<void>(std::move(save)),
                       [this, extents, revision = size.revision](Callback<void> next) mutable {
                         writer_.write(std::move(extents), revision, {}, std::move(next));
                       }));
}

void OpenFile::obtain_append_space(ByteRange range, ExtentList extents, Callback<void> callback) {
  // One flush is atomic.
  if (get_first_piece(range) == range || !SEAMFS_RULE("C9")) return callback({});
  if (!bands_.is_resolved(range)) {
    return bands_.resolve_range(
        range, StrideEvidence(),
        on_success<void>(std::move(callback), std::bind_front(&OpenFile::obtain_append_space, this,
                                                              range, std::move(extents))));
  }
  // Earlier bytes of the first chunk would share the append's flush, or keep it back.
  const ByteRange first_chunk = get_chunk_range(get_chunk_index(range.begin));
  context_.flusher.sync_range(
      layout_.inode, first_chunk,
      on_success<void>(std::move(callback), [this, range, extents = std::move(extents)](
                                                Callback<void> next) mutable {
        append_space_ = std::make_unique<AppendSpace>(
            context_.runtime, context_.router, context_.flusher.get_sender(), layout_, range);
        append_space_->obtain_space(std::move(extents), std::move(next));
      }));
}

void OpenFile::release_append_space() {
  if (const auto space = std::move(append_space_)) space->release_space();
}

Callback<uint64_t> OpenFile::add_loss_check(ByteRange range, Callback<uint64_t> callback) {
  const auto entry = unsaved_appends_.insert(unsaved_appends_.end(), {range, Status{}});
  return [this, entry, callback = std::move(callback)](Result<uint64_t> offset) mutable {
    if (!entry->status && SEAMFS_RULE("P7")) offset = std::unexpected(entry->status.error());
    unsaved_appends_.erase(entry);
    callback(std::move(offset));
  };
}

void OpenFile::save_or_withdraw(ByteRange range, Duration pause, Callback<uint64_t> callback) {
  auto handle_result = [this, range, pause,
                        callback = std::move(callback)](const Status& status) mutable {
    // ENOSPC may concern only other bytes of the file.
    if (status || !writer_.has_unsaved_bytes(range)) {
      writer_.finish_append(range);
      return callback(range.begin);
    }
    if (!reclaimer_.is_active()) {  // A reclaim may wait for a revoke, and that for a retry.
      context_.flusher.get_space_waiter().pause_retries(layout_.inode, pause);
    }
    if (context_.flusher.can_withdraw_range(layout_.inode, range)) {
      return list_refused_append(range, pause, std::move(callback));
    }
    context_.runtime.schedule(
        kWithdrawalRetryDelay,
        scope_.bind([this, range, pause, callback = std::move(callback)]() mutable {
          save_or_withdraw(range, pause, std::move(callback));
        }));
  };
  context_.flusher.sync_range(layout_.inode, range, std::move(handle_result));
}

// A refused flush may be the resend of a saved one whose reply was lost.
void OpenFile::list_refused_append(ByteRange range, Duration pause, Callback<uint64_t> callback) {
  auto handle_listing = [this, range, pause, callback = std::move(callback)](
                            const Result<ExtentListing>& listing) mutable {
    SpaceWaiter& space = context_.flusher.get_space_waiter();
    const bool is_current =
        space.is_paused(layout_.inode) && context_.flusher.can_withdraw_range(layout_.inode, range);
    space.pause_retries(layout_.inode, Duration::zero());
    if (!listing) {
      writer_.finish_append(range);
      return callback(std::unexpected(listing.error()));
    }
    if (is_current) return resolve_refused_append(range, *listing, std::move(callback));
    save_or_withdraw(range, std::min(2 * pause, kMaxRetryPause), std::move(callback));
  };
  list_file_extents(context_.router, scope_, layout_, range, {}, std::move(handle_listing));
}

void OpenFile::resolve_refused_append(ByteRange range, const ExtentListing& listing,
                                      Callback<uint64_t> callback) {
  Flusher& flusher = context_.flusher;
  // `range` was a hole, so this session's saved bytes in it are those of the append.
  for (const auto& entry : listing.entries) {
    const ByteRange saved = decode_range(entry.range());
    if (entry.writer_session() == context_.session.get_id() && writer_.has_unsaved_bytes(saved) &&
        flusher.can_withdraw_range(layout_.inode, saved)) {
      flusher.withdraw_range(layout_.inode, saved);
    }
  }
  RangeSet unsaved_ranges;
  cache_.for_each_unsaved_range(range, [&](ByteRange part) { unsaved_ranges.insert(part); });
  const bool is_unsaved = unsaved_ranges.contains(range);
  if (is_unsaved) flusher.withdraw_range(layout_.inode, range);
  has_refused_sync_ &= get_unsaved_byte_count() > 0;
  writer_.finish_append(range);
  if (is_unsaved) {
    return callback(make_error(ENOSPC,
                               "the disks are full or reserved: cannot append {} bytes to inode={}",
                               range.size(), layout_.inode));
  }
  if (unsaved_ranges.empty()) return callback(range.begin);
  // A member has lost the grant (C9). A failure would leave a torn record, or one that the caller's
  // retry repeats.
  flusher.flush_range(layout_.inode, range, std::nullopt,
                      [range, callback = std::move(callback)]() mutable { callback(range.begin); });
}

void OpenFile::get_size(Callback<FileSize> callback) {
  const int64_t write_time_ns = get_unsaved_byte_count() > 0 ? writer_.get_last_write_time_ns() : 0;
  reader_.get_size(
      [this, write_time_ns, callback = std::move(callback)](Result<FileSize> size) mutable {
        if (reclaimer_.is_active()) {  // The unsaved bytes may have been truncated.
          return context_.gate.wait_for_renewal(
              [this, callback = std::move(callback)]() mutable { get_size(std::move(callback)); });
        }
        if (size) size->modification_time_ns = std::max(size->modification_time_ns, write_time_ns);
        callback(std::move(size));
      });
}

void OpenFile::revoke(GroupId group, ByteRange range, Task task) {
  holes_.handle_revoke();
  external_leases_.revoke(range, std::bind_front(&FileWriter::revoke, &writer_, group, range),
                          [this, task = std::move(task)]() mutable {
                            holes_.handle_revoke();  // A newer tail lease has lost `range` too.
                            task();
                          });
}

Status OpenFile::check_no_loss_since(uint64_t loss_count) const {
  if (loss_count == loss_count_ || !SEAMFS_RULE("P7")) return {};
  return std::unexpected(last_loss_);
}

void OpenFile::record_refused_overwrite(ByteRange range) {
  refused_ranges_.insert(range);
  ++refusal_count_;
  last_refusal_ = {EPERM,
                   fmt::format("inode={} is write-once, and has other saved bytes than those "
                               "written at offset={} length={}",
                               layout_.inode, range.begin, range.size())};
  fail_appends(range, last_refusal_);
}

Status OpenFile::check_no_refusal_since(uint64_t refusal_count) const {
  if (refusal_count == refusal_count_) return {};
  return std::unexpected(last_refusal_);
}

void OpenFile::fail_appends(ByteRange range, const Error& error) {
  for (UnsavedAppend& append : unsaved_appends_) {
    if (append.range.overlaps(range)) append.status = std::unexpected(error);
  }
}

ExtentList OpenFile::begin_flush(uint64_t chunk_index) {
#ifdef SEAMFS_TEST_HOOKS
  if (before_flush_hook != nullptr) before_flush_hook(cache_, chunk_index);
#endif
  return cache_.begin_flush(chunk_index);
}

void OpenFile::discard_in_flight(ByteRange range) {
  holes_.record_flush(range, /*is_saved=*/false);
  cache_.finish_flush(range);
  external_leases_.invalidate(range, [] {});
}

void OpenFile::discard_dirty(ByteRange range) {
  holes_.record_flush(range, /*is_saved=*/false);
  cache_.erase_dirty(range);
  external_leases_.invalidate(range, [] {});
}

void OpenFile::record_loss(ByteRange range, const Error& error) {
  SEAMFS_COVER("client.flush_failed");
  external_leases_.invalidate(range, [] {});
  if (error.code == ENOSPC && context_.flusher.get_space_waiter().is_truncating(layout_.inode)) {
    return;
  }
  ++loss_count_;
  last_loss_ = {error.code == ENOSPC || error.code == ESTALE ? error.code : EIO,
                fmt::format("written bytes were lost: inode={} offset={}: {}", layout_.inode,
                            range.begin, error.message)};
  fail_appends(range, last_loss_);
  // The other codes mean a truncation or a deletion, which would have removed saved bytes too.
  if (last_loss_.code == EIO && has_refused_sync_) {
    context_.session.record_loss(layout_.inode, range, last_loss_);
  }
  has_refused_sync_ &= get_unsaved_byte_count() > 0;
}

void OpenFile::report_loss_to_session(const Error& error) const {
  if (!has_refused_sync_) return;
  cache_.for_each_unsaved_range(kWholeFile, [&](ByteRange range) {
    context_.session.record_loss(layout_.inode, range, error);
  });
}

void OpenFile::finish_flush(const std::vector<ByteRange>& ranges, const Status& status) {
  if (!status && status.error().code == ENOLCK && context_.router.is_suspended()) {
    for (const ByteRange range : ranges) reclaimer_.add_refused_range(range);
    return;
  }
  for (const ByteRange range : ranges) {
    uint64_t refused_bytes = 0;
    for (const ByteRange part : refused_ranges_.list_ranges(range)) refused_bytes += part.size();
    holes_.record_flush(range, status.has_value() && refused_bytes == 0);
    cache_.finish_flush(range);
    if (refused_bytes > 0) {
      refused_ranges_.erase(range);
      external_leases_.invalidate(range, [] {});
    }
    if (status) {
      context_.statistics.saved_bytes += range.size() - refused_bytes;
    } else {
      record_loss(range, status.error());
    }
  }
  has_refused_sync_ &= get_unsaved_byte_count() > 0;
  writer_.release_flushed_ranges(ranges);
}

}  // namespace seamfs::client
