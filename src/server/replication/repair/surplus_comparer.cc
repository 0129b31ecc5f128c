#include "server/replication/repair/surplus_comparer.h"

#include <spdlog/spdlog.h>

#include "server/replication/resync/copy_reconciler.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::replication {
namespace {

// A page is read under the runtime lock.
constexpr size_t kPageFileCount = 64;
constexpr size_t kPageChunkCount = 128;
constexpr size_t kPageExtentCount = 4096;
// The primary may have more extents in the same ranges.
constexpr size_t kReplyExtentCount = 2 * kPageExtentCount;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

void encode_ranges(const std::vector<WrittenRange>& ranges, wire::RangePage::File& output) {
  wire::Range* last = nullptr;
  for (const WrittenRange& written : ranges) {
    if (last != nullptr && last->end() == written.range.begin && last->end() % kChunkBytes != 0) {
      last->set_end(written.range.end);
    } else {
      last = output.add_ranges();
      encode_range(written.range, last);
    }
  }
}

Status check_request(const wire::RangePage& request) {
  for (const wire::RangePage::File& file : request.files()) {
    for (const wire::Range& range : file.ranges()) {
      if (range.begin() < range.end() && range.end() <= kMaxFileBytes &&
          get_chunk_index(range.begin()) == get_chunk_index(range.end() - 1)) {
        continue;
      }
      return make_error(EINVAL, "invalid surplus range: inode={} begin={} end={}", file.inode(),
                        range.begin(), range.end());
    }
  }
  return {};
}

wire::RangePage list_absent_ranges(const ReplicationContext& context, GroupId group,
                                   const wire::RangePage& request) {
  wire::RangePage reply;
  size_t remaining_count = kReplyExtentCount;
  for (const wire::RangePage::File& file : request.files()) {
    if (context.map.is_deleted(file.inode())) continue;
    wire::RangePage::File absent;
    for (const wire::Range& requested : file.ranges()) {
      ByteRange range = decode_range(requested);
      const std::vector<WrittenRange> present = context.store.list_written_ranges(
          {group, file.inode(), get_chunk_index(range.begin)}, range, remaining_count);
      remaining_count -= present.size();
      if (remaining_count == 0) {
        range.end = present.back().range.end;
        reply.set_end_inode(file.inode());
        reply.set_end_offset(range.end);
      }
      for (const WrittenRange& written : present) {
        if (range.begin < written.range.begin) {
          encode_range({range.begin, written.range.begin}, absent.add_ranges());
        }
        range.begin = written.range.end;
      }
      if (!range.empty()) encode_range(range, absent.add_ranges());
      if (remaining_count == 0) break;
    }
    if (!absent.ranges().empty()) {
      absent.set_inode(file.inode());
      absent.set_metadata(context.store.get_file_state(group, file.inode()).metadata);
      *reply.add_files() = std::move(absent);
    }
    if (remaining_count == 0) break;
  }
  return reply;
}

}  // namespace

SurplusComparer::Page SurplusComparer::read_page(const ReplicationContext& context, GroupId group,
                                                 Position begin) {
  Page page;
  size_t chunk_count = 0;
  size_t extent_count = 0;
  const std::vector<FileState> files = context.store.list_files(group, begin.first, kPageFileCount);
  for (const FileState& file : files) {
    if (context.map.is_deleted(file.inode)) continue;
    const uint64_t offset = file.inode == begin.first ? begin.second : 0;
    for (const ChunkInfo& info : context.store.list_chunks(
             {group, file.inode, get_chunk_index(offset)}, kPageChunkCount - chunk_count)) {
      const ChunkId chunk{group, file.inode, info.index};
      const ByteRange range = chunk.get_range().intersect({offset, UINT64_MAX});
      for (const WrittenRange& written :
           context.store.list_written_ranges(chunk, range, kPageExtentCount - extent_count)) {
        page.files[file.inode].push_back(written);
        if (++extent_count < kPageExtentCount) continue;
        page.end = {file.inode, written.range.end};
        return page;
      }
      if (++chunk_count < kPageChunkCount) continue;
      page.end = {file.inode, range.end};
      return page;
    }
  }
  if (files.size() == kPageFileCount) page.end = {files.back().inode + 1, 0};
  return page;
}

void SurplusComparer::resume_comparison() {
  if (verdict_ != Verdict::kUndecided || is_loading_ || timer_.is_pending() ||
      view_.lease_epoch() == 0) {
    return;
  }
  if (!page_) return load_page();
  const std::optional<Route> route = context_.channels.open_route(view_.primary(), view_.id());
  if (!route || (route_ && route_->connection == route->connection)) return;
  route_ = route;
  send_time_ = context_.runtime.get_time();
  wire::RangePage& request = *context_.channels.add_message(*route).mutable_surplus_ranges();
  for (const auto& [inode, ranges] : page_->files) {
    wire::RangePage::File& file = *request.add_files();
    file.set_inode(inode);
    encode_ranges(ranges, file);
  }
}

void SurplusComparer::load_page() {
  is_loading_ = true;
  context_.store.run_query([&context = context_, group = view_.id(),
                            cursor = cursor_] { return read_page(context, group, cursor); },
                           scope_.bind([this](Page page) {
                             is_loading_ = false;
                             if (page.files.empty()) return move_cursor(page.end, Duration::zero());
                             page_ = std::move(page);
                             resume_comparison();
                           }));
}

Status SurplusComparer::handle_reply(const Route& route, const wire::GroupMessage& reply) {
  if (route != route_) return {};
  route_.reset();
  if (!reply.has_absent_ranges()) {
    timer_.start(kRetryDelay, [this] { resume_comparison(); });
    return {};
  }
  const wire::RangePage& absent = reply.absent_ranges();
  const Position end = absent.end_inode() == 0
                           ? page_->end
                           : std::min(page_->end, {absent.end_inode(), absent.end_offset()});
  if (end <= cursor_) {
    return make_error(EPROTO, "the comparison does not advance: end_inode={} end_offset={}",
                      end.first, end.second);
  }
  if (has_unique_bytes(absent) && SEAMFS_RULE("D8.compare")) {
    SEAMFS_COVER("replication.surplus_copy_unique");
    verdict_ = Verdict::kUnique;
    page_.reset();
    return {};
  }
  // It leaves half of the time to the primary's clients.
  move_cursor(end, context_.runtime.get_time() - send_time_);
  return {};
}

bool SurplusComparer::has_unique_bytes(const wire::RangePage& absent_ranges) const {
  const CopyReconciler reconciler(log_, view_, absent_ranges.history());
  for (const wire::RangePage::File& file : absent_ranges.files()) {
    const auto local = page_->files.find(file.inode());
    if (local == page_->files.end() || context_.map.is_deleted(file.inode())) continue;
    RangeSet holes;
    for (const wire::Range& range : file.ranges()) holes.insert(decode_range(range));
    std::vector<ExtentVersion> absent_bytes;
    for (const WrittenRange& written : local->second) {
      for (const ByteRange range : holes.list_ranges(written.range)) {
        absent_bytes.push_back({range, written.version});
      }
    }
    SEAMFS_COVER("replication.surplus_bytes_absent");
    if (const auto offset =
            reconciler.find_lost_byte(file.inode(), file.metadata(), absent_bytes)) {
      spdlog::error(
          "inode={} chunk={} differs between replicas: the primary lacks bytes of the "
          "surplus copy on target={}",
          file.inode(), get_chunk_index(*offset), context_.target);
      return true;
    }
  }
  return false;
}

void SurplusComparer::move_cursor(Position cursor, Duration delay) {
  cursor_ = cursor;
  page_.reset();
  if (cursor_ == kEndPosition) {
    verdict_ = Verdict::kRedundant;
  } else {
    timer_.start(delay, [this] { resume_comparison(); });
  }
}

Status answer_surplus_ranges(ReplicationContext& context, const Route& route,
                             const wire::RangePage& request,
                             std::function<const wire::GroupHistory*()> find_history) {
  SEAMFS_RETURN_IF_ERROR(check_request(request));
  context.store.run_query(
      [&context, group = route.group, request] {
        return list_absent_ranges(context, group, request);
      },
      [&context, route, find_history = std::move(find_history)](wire::RangePage reply) {
        const wire::GroupHistory* history = find_history();
        if (history == nullptr) return context.channels.add_message(route).set_is_detached(true);
        if (!reply.files().empty()) *reply.mutable_history() = *history;
        *context.channels.add_message(route).mutable_absent_ranges() = std::move(reply);
      });
  return {};
}

}  // namespace seamfs::replication
