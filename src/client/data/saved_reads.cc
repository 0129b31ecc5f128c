#include "client/data/saved_reads.h"

#include "client/data/saved_read_errors.h"

namespace seamfs::client {
namespace {

constexpr Duration kMaxTimeout = std::chrono::days(365);
// After its deadline a read fails once its transfer has stalled or lasted for this long.
constexpr Duration kMinStallTimeout = std::chrono::seconds(1);
constexpr Duration kMaxStallTimeout = std::chrono::seconds(5);
constexpr Duration kTransferTimeout = std::chrono::seconds(30);
// Leaves a quarter of the router's limit to the reads that wait for no writer.
constexpr size_t kMaxWaitingCount = 24576;

// A large reply takes long to read from a disk, or waits behind others on a slow link.
Duration get_stall_timeout(uint64_t pending_bytes) {
  return std::min<Duration>(kMinStallTimeout + std::chrono::milliseconds(pending_bytes / kKiB),
                            kMaxStallTimeout);
}

}  // namespace

void SavedReads::read(OpenFile& file, ByteRange range, Duration timeout,
                      Callback<ReadResult> callback) {
  const ReadId id = next_id_++;
  const TimePoint deadline = context_.runtime.get_time() + std::min(timeout, kMaxTimeout);
  const auto entry = reads_.emplace_hint(
      reads_.end(), id, Read{&file.get_layout(), range, std::move(callback), deadline});
  pending_bytes_ += range.size();
  schedule_check(id, entry->second, deadline);
  file.get_bands().resolve_range(range, std::nullopt, [this, id, &file](const Status& status) {
    if (!reads_.contains(id)) return;
    if (!status) return finish_read(id, status);
    start_read(id, file);
  });
}

void SavedReads::start_read(ReadId id, OpenFile& file) {
  const ByteRange range = reads_.at(id).range;
  file.get_bands().observe_read(range);
  // The result must not be older than this client's own writes.
  context_.flusher.flush_range(
      file.get_layout().inode, range, std::nullopt, [this, id, range, &file] {
        if (!reads_.contains(id)) return;
        file.get_reader().read_prefetched(
            range, [this, id](ExtentList extents) { send_requests(id, std::move(extents)); });
      });
}

void SavedReads::send_requests(ReadId id, ExtentList prefetched) {
  const auto entry = reads_.find(id);
  if (entry == reads_.end()) return;
  Read& read = entry->second;
  context_.statistics.cache_hit_bytes += count_bytes(prefetched);
  read.extents = std::move(prefetched);
  const auto add_piece = [&](ByteRange piece) {
    read.pieces.push_back({piece});
    read.has_several_parts = piece != read.range;
    send_piece(id, read, read.pieces.size() - 1, /*may_wait=*/!read.has_several_parts);
  };
  uint64_t offset = read.range.begin;
  for (const Extent& extent : read.extents) {
    for_each_piece({std::exchange(offset, extent.get_range().end), extent.offset}, add_piece);
  }
  for_each_piece({offset, read.range.end}, add_piece);
  read.unanswered_count = read.pieces.size();
  if (read.pieces.empty()) finish_read(id, {});
}

// A piece that may not wait still gets its bytes if they are saved.
void SavedReads::send_piece(ReadId id, Read& read, size_t index, bool may_wait) {
  Piece& piece = read.pieces[index];
  piece.request = context_.router.submit(
      scope_, make_read_request(*read.layout, piece.range, wire::ReadRequest::WAIT),
      [this, id, index](Result<Reply> reply) {
        handle_reply(id, index, std::move(reply));
        send_queued_pieces();
      });
  piece.is_waiting = may_wait && !read.is_overdue && waiting_count_ < kMaxWaitingCount;
  if (piece.is_waiting) {
    ++waiting_count_;
  } else {
    context_.router.cancel_wait(piece.request);
  }
}

void SavedReads::send_queued_pieces() {
  while (!queued_pieces_.empty() && waiting_count_ < kMaxWaitingCount) {
    const auto [id, index] = queued_pieces_.extract(queued_pieces_.begin()).value();
    send_piece(id, reads_.at(id), index);
  }
}

void SavedReads::handle_reply(ReadId id, size_t index, Result<Reply> reply) {
  Read& read = reads_.at(id);
  Piece& piece = read.pieces[index];
  piece.request = 0;
  if (std::exchange(piece.is_waiting, false)) --waiting_count_;
  if (!reply && reply.error().code == ECANCELED) {
    if (read.is_overdue) return finish_read(id, make_unsaved_range_error(read.range));
    read.has_waited = true;
    queued_pieces_.insert({id, index});
  } else if (!reply) {
    finish_read(id, std::unexpected(reply.error()));
  } else if (!is_range_covered(piece.range, reply->extents)) {
    finish_read(id, make_error(EIO, "incomplete reply to a waiting read: offset={} length={}",
                               piece.range.begin, piece.range.size()));
  } else {
    std::ranges::move(reply->extents, std::back_inserter(read.extents));
    if (--read.unanswered_count > 0) return;
    if (!read.has_several_parts || !std::exchange(read.has_waited, false))
      return finish_read(id, {});
    read.pieces.clear();
    send_requests(id, {});
  }
}

void SavedReads::finish_read(ReadId id, const Status& status) {
  Read read = std::move(reads_.extract(id).mapped());
  checks_.erase({read.check_time, id});
  pending_bytes_ -= read.range.size();
  if (!status) {
    queued_pieces_.erase(queued_pieces_.lower_bound({id, 0}),
                         queued_pieces_.lower_bound({id + 1, 0}));
    for (const Piece& piece : read.pieces) {
      if (piece.request != 0) context_.router.abandon(piece.request);
      if (piece.is_waiting) --waiting_count_;
    }
    read.callback(std::unexpected(status.error()));
    return;
  }
  std::ranges::sort(read.extents, {}, &Extent::offset);
  // A gap would be read as zeros.
  SEAMFS_CHECK(is_range_covered(read.range, read.extents) &&
                   count_inline_bytes(read.extents) == read.range.size(),
               "offset={} length={}", read.range.begin, read.range.size());
  context_.statistics.read_bytes += read.range.size();
  read.callback(ReadResult{read.range.size(), std::move(read.extents)});
}

void SavedReads::schedule_check(ReadId id, Read& read, TimePoint time) {
  read.check_time = time;
  checks_.insert({time, id});
  start_timer(time);
}

void SavedReads::start_timer(TimePoint time) {
  if (timer_.is_pending() && timer_deadline_ <= time) return;
  timer_deadline_ = time;
  timer_.start(std::max(time - context_.runtime.get_time(), Duration{}),
               [this] { run_due_checks(); });
}

void SavedReads::run_due_checks() {
  const TimePoint now = std::max(context_.runtime.get_time(), timer_deadline_);
  while (!checks_.empty() && checks_.begin()->first <= now) {
    check_read(checks_.extract(checks_.begin()).value().second);
  }
  send_queued_pieces();
  if (!checks_.empty()) start_timer(checks_.begin()->first);
}

void SavedReads::check_read(ReadId id) {
  Read& read = reads_.at(id);
  const TimePoint now = context_.runtime.get_time();
  const auto is_transferring = [&](const Piece& piece) {
    return piece.request != 0 &&
           context_.router.is_transferring(piece.request, read.previous_check_time);
  };
  if (!std::exchange(read.is_overdue, true)) {
    for (size_t index = 0; index < read.pieces.size(); ++index) {
      if (queued_pieces_.erase({id, index}) > 0) send_piece(id, read, index);
      if (read.pieces[index].request != 0) context_.router.cancel_wait(read.pieces[index].request);
    }
  } else if (now >= read.deadline + kTransferTimeout ||
             std::ranges::none_of(read.pieces, is_transferring)) {
    return finish_read(id, make_no_reply_error(read.range));
  }
  read.previous_check_time = now;
  schedule_check(id, read, now + get_stall_timeout(pending_bytes_));
}

}  // namespace seamfs::client
