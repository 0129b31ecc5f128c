#include "client/data/file_reader.h"

#include "shared/common/extent_checks.h"

namespace seamfs::client {
namespace {

constexpr size_t kMaxRecentReadCount = 4096;
constexpr Duration kMaxPollRoundDelay = std::chrono::milliseconds(100);

}  // namespace

void FileReader::read(ByteRange range, bool may_poll, Callback<ReadResult> callback) {
  const TimePoint now = context_.runtime.get_time();
  const bool is_poll = may_poll && polls_.is_poll(now, range);
  auto read = std::make_shared<Read>(Read{.range = range,
                                          .callback = std::move(callback),
                                          .is_cacheable = !is_poll && record_read(range),
                                          .missing = RangeSet(range),
                                          .size = last_size_,
                                          .is_size_inherited = last_size_.has_value()});
  if (is_poll)
    read->poll_deadline = SEAMFS_RULE("C5.rounds") ? now + kMaxPollRoundDelay : TimePoint::max();
  read_prefetched(range, [this, read](const ExtentList& extents) { start_round(read, extents); });
}

void FileReader::read_prefetched(ByteRange range, PrefetchCache::ExtentHandler handler) {
  read_ahead_.observe_read(range);
  read_cache_.get_prefetched().read_range(range, std::move(handler));
}

void FileReader::get_size(Callback<FileSize> callback) {
  if (cache_.overlaps_append(kWholeFile)) {
    return cache_.wait_for_append(
        [this, callback = std::move(callback)]() mutable { get_size(std::move(callback)); });
  }
  // The cache needs no renewal here: the primaries do not answer an expiring session.
  sizes_.query_size(layout_, [this, unsaved_end = cache_.get_unsaved_end(),
                              callback = std::move(callback)](Result<FileSize> size) mutable {
    if (size && unsaved_end > std::max(size->size, cache_.get_unsaved_end())) {
      // The last bytes were saved after their server answered, or truncated, or lost.
      get_size(std::move(callback));
      return;
    }
    if (size) size->size = std::max(size->size, unsaved_end);
    callback(std::move(size));
  });
}

void FileReader::query_saved_size(uint64_t offset, Callback<SizeSample> callback) {
  context_.flusher.flush_range(layout_.inode, {offset, kMaxFileBytes}, std::nullopt,
                               [this, callback = std::move(callback)]() mutable {
                                 sizes_.query_size(layout_, std::move(callback));
                               });
}

// Returns true if the bytes have been read recently.
bool FileReader::record_read(ByteRange range) {
  if (recent_reads_.contains(range)) return true;
  if (recent_reads_.get_range_count() >= kMaxRecentReadCount) recent_reads_ = {};
  recent_reads_.insert(range);
  return false;
}

void FileReader::start_round(const ReadPointer& read, const ExtentList& prefetched) {
  if (cache_.overlaps_append(read->range)) {
    return cache_.wait_for_append([this, read] { start_round(read); });
  }
  const size_t old_count = read->extents.size();
  cache_.read(read->missing, read->extents);
  for (const Extent& extent : prefetched) fill_missing_ranges(extent, read->missing, read->extents);
  const auto cached_extents = std::span(read->extents).subspan(old_count);
  bool is_renewed = true;
  for (const Extent& extent : cached_extents) {
    is_renewed &= context_.gate.try_pass(layout_, extent.get_range());
  }
  if (!is_renewed) {
    SEAMFS_COVER("client.read_awaits_renewal");
    for (const Extent& extent : cached_extents) read->missing.insert(extent.get_range());
    read->extents.resize(old_count);
    context_.gate.wait_for_renewal([this, read] { start_round(read); });
    return;
  }
  for (const Extent& extent : cached_extents) {
    context_.statistics.cache_hit_bytes += extent.data.size();
  }
  read->request_count = 0;
  read->has_found_data = false;
  read->thaw_revision = 0;
  send_requests(read);
  if (read->request_count == 0) finish_round(read);
}

// Sends one request per chunk, because a server reads a chunk atomically.
void FileReader::send_requests(const ReadPointer& read) {
  // A poll that is old or has some bytes may have waited for a batch, and must not wait for
  // another.
  const bool is_poll = context_.runtime.get_time() <= read->poll_deadline && read->extents.empty();
  const auto mode = is_poll ? wire::ReadRequest::POLL : wire::ReadRequest::COHERENT;
  for_each_piece(read->missing.get_bounds(), [&](ByteRange piece) {
    const std::vector<ByteRange> gaps = read->missing.list_ranges(piece);
    if (gaps.empty()) return;
    piece = {gaps.front().begin, gaps.back().end};
    ++read->request_count;
    auto callback = [this, read, piece](const Result<Reply>& reply) {
      handle_reply(read, piece, reply);
    };
    if (read->is_cacheable) {
      read_cache_.fetch(piece, std::move(callback));
    } else {
      context_.router.submit(scope_, make_read_request(layout_, piece, mode), std::move(callback));
    }
  });
  read->unanswered_count = read->request_count;
}

void FileReader::handle_reply(const ReadPointer& read, ByteRange piece,
                              const Result<Reply>& reply) {
  if (reply) {
    const size_t old_count = read->extents.size();
    for (const Extent& extent : reply->extents) {
      fill_missing_ranges(extent, read->missing, read->extents);
    }
    read->has_found_data |= read->extents.size() > old_count;
    if (read->missing.overlaps(piece)) {
      const wire::ReadReply& body = reply->response->read();
      read->thaw_revision = std::max<Revision>(
          read->thaw_revision, body.has_thaw_revision() ? body.thaw_revision() : UINT64_MAX);
    }
  } else {
    read->error = reply.error();
  }
  if (--read->unanswered_count == 0) finish_round(read);
}

void FileReader::finish_round(const ReadPointer& read) {
  const bool is_size_valid =
      read->size && (read->thaw_revision <= read->size->revision || !SEAMFS_RULE("C4.thaw"));
  if (std::exchange(read->is_size_inherited, false) &&
      (!is_size_valid || read->missing.get_bounds().end > read->size->size)) {
    read->size.reset();
  }
  if (read->error) {
    read->callback(std::unexpected(*read->error));
  } else if (read->missing.empty()) {
    finish_read(*read, read->range.end);
  } else if (read->has_found_data && read->request_count > 1 && SEAMFS_RULE("L3")) {
    // One chunk may have shown a write that another chunk did not show yet.
    SEAMFS_COVER("client.holes_reread");
    start_round(read);
  } else if (read->size && !read->missing.overlaps({0, read->size->size})) {
    finish_read(*read, read->missing.get_bounds().begin);
  } else if (read->size && is_size_valid) {
    finish_with_holes(*read);
  } else {
    query_saved_size(read->missing.get_bounds().begin,
                     [this, read](const Result<SizeSample>& size) { handle_size(read, size); });
  }
}

// A hole is returned as zeros only if the size lay beyond it before it was observed, and no
// truncation came between. Otherwise a read could show zeros that the file never had.
void FileReader::handle_size(const ReadPointer& read, const Result<SizeSample>& size) {
  if (!size) {
    read->callback(std::unexpected(size.error()));
  } else if (!read->size) {
    read->size = last_size_ = *size;
    if (!read->missing.overlaps({0, size->size})) {
      finish_read(*read, read->missing.get_bounds().begin);
    } else if (SEAMFS_RULE("L3")) {
      start_round(read);
    } else {
      finish_read(*read, size->size);
    }
  } else if (size->thaw_revision > read->size->revision) {
    SEAMFS_COVER("client.read_straddles_truncation");
    read->size.reset();
    read->missing = RangeSet(read->range);
    read->extents.clear();
    start_round(read);
  } else {
    finish_with_holes(*read);
  }
}

void FileReader::finish_with_holes(Read& read) {
  SEAMFS_CHECK(read.size.has_value());
  const auto unconfirmed_hole = read.missing.find_first({read.size->size, kMaxFileBytes});
  finish_read(read, unconfirmed_hole ? unconfirmed_hole->begin : read.range.end);
}

void FileReader::finish_read(Read& read, uint64_t end) {
  end = std::clamp(end, read.range.begin, read.range.end);
  if (end < read.range.end && read.size && read.size->is_lower_bound) {
    return read.callback(
        make_error(EIO, "inode={} may have lost bytes from offset={} on", layout_.inode, end));
  }
  ExtentList& extents = read.extents;
  std::erase_if(extents, [end](const Extent& extent) { return extent.offset >= end; });
  std::ranges::sort(extents, {}, &Extent::offset);
  if (!extents.empty() && extents.back().get_range().end > end) {
    extents.back().data = extents.back().data.slice(0, end - extents.back().offset);
  }
  check_extent_order(layout_.inode, {read.range.begin, end}, extents);
  polls_.record_read(context_.runtime.get_time(), read.range, !extents.empty());
  context_.statistics.read_bytes += end - read.range.begin;
  read.callback(ReadResult{end - read.range.begin, std::move(extents)});
}

}  // namespace seamfs::client
