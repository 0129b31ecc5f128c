#include "client/data/leases/write_reclaimer.h"

#include <spdlog/spdlog.h>

namespace seamfs::client {
namespace {

constexpr size_t kMaxRequestsPerGroup = 64;
constexpr Duration kRetryDelay = std::chrono::milliseconds(20);

}  // namespace

void WriteReclaimer::add_refused_range(ByteRange range) {
  const FileLayout& layout = flush_source_.get_layout();
  if (groups_.empty()) context_.flusher.hold_file(layout.inode);
  const auto [group, is_new] = groups_.try_emplace(layout.get_group(range.begin));
  if (is_new) context_.gate.hold_group(group->first);
  group->second.unrequested_ranges[context_.router.get_lease_generation()].insert(range);
  cache_.refuse_flush(range);
}

void WriteReclaimer::send_requests() {
  // Until the router resumes, further refused bytes may overlap these.
  if (context_.router.is_suspended()) return;
  for (auto& [id, group] : groups_) send_group_requests(id, group);
}

void WriteReclaimer::send_group_requests(GroupId id, Group& group) {
  while (!group.unrequested_ranges.empty() && group.request_count < kMaxRequestsPerGroup) {
    const auto entry = group.unrequested_ranges.begin();
    const uint64_t generation = entry->first;
    const ByteRange piece = get_first_piece(entry->second.find_first(kWholeFile).value());
    entry->second.erase(piece);
    if (entry->second.empty()) group.unrequested_ranges.erase(entry);

    wire::DataRequest request =
        make_lease_request(flush_source_.get_layout(), id, StridedRange::from_range(piece));
    encode_range(piece, request.mutable_lease()->mutable_needed());
    request.mutable_lease()->set_reclaimed_generation(generation);
    ++group.request_count;
    context_.router.submit(scope_, std::move(request),
                           [this, id, generation, piece](const Result<Reply>& reply) {
                             handle_reply(id, generation, piece, reply);
                           });
  }
}

void WriteReclaimer::handle_reply(GroupId id, uint64_t generation, ByteRange piece,
                                  const Result<Reply>& reply) {
  Group& group = groups_.at(id);
  --group.request_count;
  RangeSet remaining(piece);
  if (reply) {
    apply_response(id, *reply->response, remaining);
  } else if (reply.error().code != ENOBUFS) {
    drop_range(piece, reply.error());
    remaining = {};
  }
  if (!remaining.empty()) {
    SEAMFS_COVER("client.reclaim_repeated");
    for (const ByteRange range : remaining.list_ranges()) {
      group.unrequested_ranges[generation].insert(range);
    }
    return retry_timer_.start(kRetryDelay, [this] { send_requests(); });
  }
  send_group_requests(id, group);
  if (group.request_count > 0) return;
  groups_.erase(id);
  context_.gate.release_group(id);
  if (groups_.empty()) context_.flusher.release_file(flush_source_.get_layout().inode);
}

void WriteReclaimer::apply_response(GroupId id, const wire::DataResponse& response,
                                    RangeSet& remaining) {
  const ByteRange piece = remaining.get_bounds();
  for (const wire::Range& superseded : response.superseded_ranges()) {
    SEAMFS_COVER("client.write_superseded");
    const ByteRange range = decode_range(superseded).intersect(piece);
    drop_range(range, {EIO, "they were overwritten or truncated while the session was suspended"});
    remaining.erase(range);
  }
  if (!response.has_lease()) return;
  // The revoke would release the new lease without a flush of these bytes.
  if (writer_.is_being_revoked(piece)) {
    return context_.router.send_release(id, flush_source_.get_layout().inode, response.lease().id(),
                                        kWholeFile, false);
  }
  const LeaseRegion region = leases_.add_lease(id, response.lease());
  for (const ByteRange candidate : remaining.list_ranges()) {
    for (const ByteRange range : region.windows.list_ranges(candidate)) {
      SEAMFS_COVER("client.write_reclaimed");
      cache_.restore_refused(range);
      writer_.record_dirty_range(range);
      remaining.erase(range);
    }
  }
}

void WriteReclaimer::drop_range(ByteRange range, const Error& error) {
  spdlog::warn("unsaved bytes are lost: inode={} offset={} length={}: {}",
               flush_source_.get_layout().inode, range.begin, range.size(), error.message);
  cache_.erase_refused(range);
  handle_loss_(range, error);
}

}  // namespace seamfs::client
