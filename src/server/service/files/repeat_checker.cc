#include "server/service/files/repeat_checker.h"

#include <algorithm>
#include <cstring>

#include "server/service/files/lost_ranges.h"
#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/error_codes.h"

namespace seamfs::server {
namespace {

constexpr size_t kMaxRunningCount = 16;  // Each holds the bytes of up to two chunks.
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
// A stripe without fragments may have been rewritten since its reference was read.
constexpr int kMaxFailureCount = 3;
constexpr size_t kMaxUnreportedRefusals = 1024;

// As after the resend of a flush whose acknowledgement was lost.
bool is_same_reference(const Extent& left, const Extent& right) {
  StripeReference location = left.reference;
  location.holder = right.reference.holder;
  return left.is_reference() && location == right.reference && left.checksum == right.checksum;
}

bool has_same_bytes(const Extent& left, const Extent& right) {
  if (!SEAMFS_RULE("M14.bytes")) return left.checksum == right.checksum;
  return left.data.size() == right.data.size() &&
         std::memcmp(left.data.data(), right.data.data(), left.data.size()) == 0;
}

}  // namespace

void RepeatChecker::check_flush(Request flush) {
  SEAMFS_COVER("server.repeated_flush");
  ExtentList extents = std::move(flush.repeated_extents);
  std::ranges::sort(extents, {}, &Extent::offset);
  const auto shared = std::make_shared<Flush>(Flush{std::move(flush)});
  shared->request.sibling_charge = {};  // The other flushes of its frame need not wait for it.
  for_each_chunk_run(extents, [&](uint64_t /*chunk_index*/, size_t begin, size_t end) {
    const auto run = std::span(extents).subspan(begin, end - begin);
    queue_.push_back({shared, {run.begin(), run.end()}});
    ++shared->unfinished_count;
  });
  start_comparisons();
}

void RepeatChecker::start_comparisons() {
  while (!queue_.empty() && running_count_ < kMaxRunningCount) {
    Comparison comparison = std::move(queue_.front());
    queue_.pop_front();
    if (!is_current(comparison.flush->request)) continue;
    ++running_count_;
    read_saved_extents(std::move(comparison));
  }
}

bool RepeatChecker::is_current(const Request& request) const {
  const auto group = map_.groups.find(request.message.group());
  return !request.is_abandoned() && group != map_.groups.end() &&
         group->second.lease_epoch() == request.message.lease_epoch();
}

void RepeatChecker::read_saved_extents(Comparison comparison) {
  const Request& request = comparison.flush->request;
  const ByteRange bounds{comparison.extents.front().offset,
                         comparison.extents.back().get_range().end};
  const ChunkId chunk{request.message.group(), request.get_inode(), get_chunk_index(bounds.begin)};
  if (!replicator_.is_serving(chunk.group)) return retry_comparison(std::move(comparison));
  auto handle_data = [this, chunk,
                      comparison = std::move(comparison)](const Result<ChunkData>& data) mutable {
    if (!data && data.error().code == ECANCELED) return retry_comparison(std::move(comparison));
    const Status status =
        data ? check_read_for_stale_bytes(map_, chunk, *data) : std::unexpected(data.error());
    if (!status) {
      comparison.flush->read_status = status;
      return finish_comparison(comparison, {});
    }
    compare_extents(std::move(comparison), data->extents);
  };
  replicator_.read(chunk, bounds, scope_.bind(std::move(handle_data)));
}

void RepeatChecker::compare_extents(Comparison comparison, const ExtentList& saved_extents) {
  RangeSet equal_ranges;
  std::vector<ByteRange> ranges;
  ExtentList operands;
  for (const Extent& flushed : comparison.extents) {
    auto saved = std::ranges::partition_point(saved_extents, [&](const Extent& extent) {
      return extent.get_range().end <= flushed.offset;
    });
    for (; saved != saved_extents.end() && saved->offset < flushed.get_range().end; ++saved) {
      const ByteRange range = saved->get_range().intersect(flushed.get_range());
      Extent saved_part = saved->crop(range);
      Extent flushed_part = flushed.crop(range);
      if (is_same_reference(saved_part, flushed_part)) {
        equal_ranges.insert(range);
        continue;
      }
      ranges.push_back(range);
      operands.push_back(std::move(saved_part));
      operands.push_back(std::move(flushed_part));
    }
  }
  const InodeId inode = comparison.flush->request.get_inode();
  // One reference in each call, because the reader assumes that those of a call are consistent.
  const auto fetch_bytes = [&](size_t index, Callback<ExtentList> callback) {
    if (!operands[index].is_reference()) return callback(ExtentList{operands[index]});
    reader_.resolve_references(inode, {operands[index]}, std::move(callback));
  };
  join_all<ExtentList>(operands.size(), fetch_bytes,
                       [this, comparison = std::move(comparison), ranges = std::move(ranges),
                        equal_ranges = std::move(equal_ranges)](const auto& results) mutable {
                         compare_bytes(std::move(comparison), ranges, results,
                                       std::move(equal_ranges));
                       });
}

void RepeatChecker::compare_bytes(Comparison comparison, const std::vector<ByteRange>& ranges,
                                  const std::vector<Result<ExtentList>>& results,
                                  RangeSet equal_ranges) {
  bool has_absent_member = false;
  Status read_status;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const Result<ExtentList>& saved = results[2 * index];
    const Result<ExtentList>& flushed = results[2 * index + 1];
    if (!flushed) {
      comparison.flush->has_unreadable_stripe = true;
    } else if (!saved && saved.error().code == EHOSTUNREACH) {
      has_absent_member = true;
    } else if (!saved) {
      read_status = std::unexpected(saved.error());
    } else if (has_same_bytes(saved->front(), flushed->front())) {
      equal_ranges.insert(ranges[index]);
    }
  }
  if (has_absent_member || (!read_status && ++comparison.failure_count < kMaxFailureCount)) {
    return retry_comparison(std::move(comparison));
  }
  if (!read_status) comparison.flush->read_status = read_status;
  finish_comparison(comparison, equal_ranges);
}

void RepeatChecker::retry_comparison(Comparison comparison) {
  --running_count_;
  runtime_.schedule(kRetryDelay, scope_.bind([this, comparison = std::move(comparison)]() mutable {
    queue_.push_back(std::move(comparison));
    start_comparisons();
  }));
}

void RepeatChecker::finish_comparison(const Comparison& comparison, const RangeSet& equal_ranges) {
  Flush& flush = *comparison.flush;
  for (const Extent& extent : comparison.extents) {
    for (const ByteRange range : equal_ranges.list_gaps(extent.get_range())) {
      flush.refused_ranges.insert(range);
    }
  }
  if (--flush.unfinished_count == 0 && is_current(flush.request)) respond(flush);
  --running_count_;
  start_comparisons();
}

void RepeatChecker::respond(const Flush& flush) {
  const Request& request = flush.request;
  if (map_.is_deleted(request.get_inode())) {
    return request.fail(make_deleted_file_error(request.get_inode()));
  }
  // Nothing may refer to the stripe, so a collector may have deleted it. The client writes another.
  if (flush.has_unreadable_stripe) {
    return request.fail({kStripeClosed, "the stripe of the repeated bytes cannot be read"});
  }
  if (!flush.read_status && SEAMFS_RULE("M14.unreadable")) {
    return request.fail(
        {EIO, fmt::format("inode={} is write-once, and its saved bytes cannot be compared: {}",
                          request.get_inode(), flush.read_status.error().message)});
  }
  wire::DataResponse response;
  for (const ByteRange range : flush.refused_ranges.list_ranges()) {
    encode_range(range, response.add_refused_ranges());
  }
  if (!flush.refused_ranges.empty() && refused_offsets_.size() < kMaxUnreportedRefusals) {
    refused_offsets_.try_emplace({request.get_session(), request.get_inode()},
                                 flush.refused_ranges.get_bounds().begin);
  }
  request.respond(std::move(response));
}

void RepeatChecker::take_refusals(wire::SessionReport& report) {
  for (const auto& [key, offset] : std::exchange(refused_offsets_, {})) {
    wire::SessionReport::RefusedOverwrite& refusal = *report.add_refused_overwrites();
    refusal.set_session(key.first);
    refusal.set_inode(key.second);
    refusal.set_offset(offset);
  }
}

}  // namespace seamfs::server
