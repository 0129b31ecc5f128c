#include "client/data/saved_reads.h"

namespace seamfs::client {
namespace {

constexpr Duration kMaxTimeout = std::chrono::days(365);

}  // namespace

void SavedReads::read(OpenFile& file, ByteRange range, Duration timeout,
                      Callback<ReadResult> callback) {
  const Key key{context_.runtime.get_time() + std::min(timeout, kMaxTimeout), next_sequence_++};
  reads_.emplace_hint(reads_.end(), key, Read{range, std::move(callback)});
  start_timer(key.first);
  // The result must not be older than this client's own writes.
  context_.flusher.flush_range(
      file.get_layout().inode, range, std::nullopt, [this, key, range, &file] {
        if (!reads_.contains(key)) return;
        file.get_reader().read_prefetched(
            range, [this, key, layout = file.get_layout()](ExtentList extents) {
              send_requests(key, layout, std::move(extents));
            });
      });
}

void SavedReads::send_requests(Key key, const FileLayout& layout, ExtentList prefetched) {
  const auto entry = reads_.find(key);
  if (entry == reads_.end()) return;
  Read& read = entry->second;
  context_.statistics.cache_hit_bytes += count_bytes(prefetched);
  read.extents = std::move(prefetched);
  const auto send_request = [&](ByteRange piece) {
    read.requests.push_back(context_.router.submit(
        scope_, make_read_request(layout, piece, wire::ReadRequest::WAIT),
        [this, key, piece](Result<Reply> reply) { handle_reply(key, piece, std::move(reply)); }));
  };
  uint64_t offset = read.range.begin;
  for (const Extent& extent : read.extents) {
    for_each_piece({std::exchange(offset, extent.get_range().end), extent.offset}, send_request);
  }
  for_each_piece({offset, read.range.end}, send_request);
  read.unanswered_count = read.requests.size();
  if (read.requests.empty()) finish_read(key, {});
}

void SavedReads::handle_reply(Key key, ByteRange piece, Result<Reply> reply) {
  if (!reply) {
    finish_read(key, std::unexpected(reply.error()));
    return;
  }
  if (!is_range_covered(piece, reply->extents)) {
    finish_read(key, make_error(EIO, "incomplete reply to a waiting read: offset={} length={}",
                                piece.begin, piece.size()));
    return;
  }
  Read& read = reads_.at(key);
  std::ranges::move(reply->extents, std::back_inserter(read.extents));
  if (--read.unanswered_count == 0) finish_read(key, {});
}

void SavedReads::finish_read(Key key, const Status& status) {
  Read read = std::move(reads_.extract(key).mapped());
  if (!status) {
    for (const RequestId id : read.requests) context_.router.abandon(id);
    read.callback(std::unexpected(status.error()));
    return;
  }
  std::ranges::sort(read.extents, {}, &Extent::offset);
  context_.statistics.read_bytes += read.range.size();
  read.callback(ReadResult{read.range.size(), std::move(read.extents)});
}

void SavedReads::start_timer(TimePoint deadline) {
  if (timer_.is_pending() && timer_deadline_ <= deadline) return;
  timer_deadline_ = deadline;
  timer_.start(std::max(deadline - context_.runtime.get_time(), Duration{}),
               [this] { expire_reads(); });
}

void SavedReads::expire_reads() {
  const TimePoint deadline = std::max(context_.runtime.get_time(), timer_deadline_);
  while (!reads_.empty() && reads_.begin()->first.first <= deadline) {
    const ByteRange range = reads_.begin()->second.range;
    finish_read(reads_.begin()->first,
                make_error(ETIMEDOUT, "range not saved before the timeout: offset={} length={}",
                           range.begin, range.size()));
  }
  if (!reads_.empty()) start_timer(reads_.begin()->first.first);
}

}  // namespace seamfs::client
