#include "server/service/files/reference_service.h"

#include <algorithm>

#include "server/fragments/maintenance/inline_converter.h"
#include "shared/cluster/cleaner_sessions.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/error_codes.h"

namespace seamfs::server {
namespace {

// Bounds the work of one request under the runtime lock, and its reply or mutation.
constexpr size_t kMaxPageExtentCount = 4096;

SessionId get_writer(StripeId stripe) { return stripe >> 32; }

// False only if the session has ended, or if a later epoch has replaced it as a cleaner's.
bool may_commit_references(const ClusterMap& map, SessionId writer) {
  if (map.sessions.contains(writer)) return true;
  SessionId last_session = map.sessions.empty() ? 0 : map.sessions.rbegin()->first;
  for (const auto& [id, set] : map.stripe_sets) {
    last_session = std::max(last_session, get_cleaner_sessions(set).end - 1);
  }
  return writer > last_session || is_cleaner_session(map, writer);
}

// Returns the prefix of `range` that one request examines.
ByteRange find_page(Store& store, ChunkId chunk, ByteRange range) {
  const auto written = store.list_written_ranges(chunk, range, kMaxPageExtentCount + 1);
  if (written.size() > kMaxPageExtentCount) range.end = written.back().range.begin;
  return range;
}

// A query of the store, which is paced as other reads of fragmented chunks are.
ChunkData query_page(Store& store, ChunkId chunk, ByteRange range) {
  store.prefetch_chunk(chunk, {});
  return store.list_references(chunk, find_page(store, chunk, range));
}

// Returns the part of `range` in the only chunk of it that `group` stores, or else in its first.
Result<ByteRange> crop_to_stored_chunk(Store& store, GroupId group, InodeId inode,
                                       ByteRange range) {
  if (get_first_piece(range) == range) return range;
  std::vector<ChunkInfo> chunks =
      store.list_chunks({group, inode, get_chunk_index(range.begin)}, 2);
  std::erase_if(chunks, [&](const ChunkInfo& chunk) {
    return !get_chunk_range(chunk.index).overlaps(range);
  });
  if (chunks.size() > 1) {
    return make_error(kRangeHasSeveralChunks, "range [{}, {}) has several stored chunks",
                      range.begin, range.end);
  }
  return chunks.empty() ? get_first_piece(range)
                        : range.intersect(get_chunk_range(chunks.front().index));
}

void encode_references(const ChunkData& chunk, StripeId stripe, wire::FragmentResponse& response) {
  for (const Extent& extent : chunk.extents) {
    if (extent.reference.stripe == stripe) encode_extent(extent, response.add_extents());
  }
}

Status check_group_epoch(const ClusterMap& map, const wire::FragmentRequest::Close& close) {
  if (close.group_epoch() == map.groups.at(close.group()).epoch()) return {};
  return make_error(EAGAIN, "group {} is not at epoch {}", close.group(), close.group_epoch());
}

Result<wire::FragmentResponse> query_backup_references(Store& store,
                                                       const wire::FragmentRequest& request) {
  const GroupId group = request.close().group();
  const auto range =
      crop_to_stored_chunk(store, group, request.inode(), decode_range(request.close().range()));
  SEAMFS_RETURN_IF_ERROR(range);
  const ChunkId chunk{group, request.inode(), get_chunk_index(range->begin)};
  wire::FragmentResponse response;
  encode_references(query_page(store, chunk, *range), request.stripe(), response);
  const ByteRange page = find_page(store, chunk, *range);
  if (page.end < range->end) response.set_next_offset(page.end);
  return response;
}

Callback<void> make_responder(wire::FragmentResponse response,
                              Callback<wire::FragmentResponse> callback) {
  return [response = std::move(response),
          callback = std::move(callback)](const Status& status) mutable {
    if (!status) return callback(std::unexpected(status.error()));
    callback(std::move(response));
  };
}

}  // namespace

Status list_backup_references(ServerContext& server, const wire::FragmentRequest& request,
                              Callback<wire::FragmentResponse> callback) {
  // At another epoch, the sender may take this target for the primary.
  SEAMFS_RETURN_IF_ERROR(check_group_epoch(server.map, request.close()));
  const ByteRange range = decode_range(request.close().range());
  if (range.empty() || range.end > kMaxFileBytes) {
    return make_error(EINVAL, "range [{}, {}) is invalid", range.begin, range.end);
  }
  const auto query = std::bind_front(query_backup_references, std::ref(server.store), request);
  server.store.load_index([query] { std::ignore = query(); },
                          [query, callback = std::move(callback)]() mutable { callback(query()); });
  return {};
}

Status ReferenceService::check_references(const ExtentList& extents,
                                          Revision stripe_revision) const {
  const StripeReference* checked = nullptr;
  for (const Extent& extent : extents) {
    if (!extent.is_reference()) continue;
    const StripeReference& reference = extent.reference;
    if (checked != nullptr && checked->stripe == reference.stripe && checked->set == reference.set)
      continue;
    checked = &reference;
    const auto closed = closed_stripes_.find(get_writer(reference.stripe));
    // An earlier primary may have told a collector that nothing refers to the stripe.
    if ((stripe_revision < group_.lease_epoch && SEAMFS_RULE("S5.failover")) ||
        (closed != closed_stripes_.end() && reference.stripe <= closed->second &&
         SEAMFS_RULE("S5.close")) ||
        !group_.server.map.stripe_sets.contains(reference.set)) {
      return make_error(kStripeClosed, "stripe {} of set {} is closed: revision={} lease_epoch={}",
                        reference.stripe, reference.set, stripe_revision, group_.lease_epoch);
    }
  }
  return {};
}

Status ReferenceService::start_request(const wire::FragmentRequest& request, ExtentList extents,
                                       Callback<wire::FragmentResponse> callback) {
  ServerContext& server = group_.server;
  // With the writer's revision in this map, every later primary has a higher lease epoch.
  if (!group_.can_serve() ||
      (server.map.revision < request.close().stripe_revision() && SEAMFS_RULE("S5.revision"))) {
    return make_error(EAGAIN, "group {} does not serve yet", group_.id);
  }
  const ByteRange range = extents.empty()
                              ? decode_range(request.close().range())
                              : ByteRange{extents.front().offset, extents.back().get_range().end};
  const bool has_many_chunks = get_first_piece(range).end != range.end;
  if (range.empty() || range.end > kMaxFileBytes || (has_many_chunks && !request.has_close())) {
    return make_error(EINVAL, "range [{}, {}) is not within one chunk", range.begin, range.end);
  }
  if (server.map.is_deleted(request.inode())) {
    return std::unexpected(make_deleted_file_error(request.inode()));
  }
  if (has_many_chunks) return close_in_stored_chunk(request, std::move(callback));
  const ChunkId chunk{group_.id, request.inode(), get_chunk_index(range.begin)};
  auto queried = server.store.try_query([&] { return query_page(server.store, chunk, range); });
  if (!queried) {
    restart_after_load(request, std::move(extents), range, std::move(callback));
    return {};
  }
  ChunkData& current = *queried;
  wire::FragmentResponse response;
  // Outside try_query(), this listing is charged to the store's rate for fragmented chunks.
  const ByteRange page = find_page(server.store, chunk, range);
  if (page.end < range.end) response.set_next_offset(page.end);
  if (request.has_close()) {
    // The sender judges from its map whether the group may have lost references.
    if (Status status = check_group_epoch(server.map, request.close());
        !status && SEAMFS_RULE("S5.group_epoch")) {
      return status;
    }
    close_stripe(request.stripe());
    // A backup may have references that this copy lacks.
    if (server.replicator.get_findings(group_.id).has_differing_replicas(request.inode())) {
      response.mutable_maintenance()->set_is_lost(true);
    } else if (server.replicator.has_compared_all_replicas(group_.id)) {
      response.mutable_maintenance()->set_are_replicas_equal(true);
    }
    encode_references(current, request.stripe(), response);
    for (const ByteRange part : group_.overwrites.list_ranges(request.inode(), range)) {
      encode_range(part, response.add_overwritten_ranges());
    }
    auto respond = make_responder(std::move(response), std::move(callback));
    // A failover may undo an overwrite that is not committed.
    if (SEAMFS_RULE("S5.commit")) {
      server.replicator.wait_for_commit(group_.id, std::move(respond));
    } else {
      server.runtime.defer(std::bind_front(std::move(respond), Status()));
    }
    return {};
  }
  Result<Mutation> mutation = make_replacement(request, extents, current);
  SEAMFS_RETURN_IF_ERROR(mutation);
  auto respond = make_responder(std::move(response), std::move(callback));
  if (mutation->extents.empty()) {
    server.replicator.wait_for_commit(group_.id, std::move(respond));
  } else {
    server.converter.record_write(*mutation, /*stripe_bytes=*/0);
    server.replicator.submit(*std::move(mutation), std::move(respond));
  }
  return {};
}

Status ReferenceService::submit_conversion(Mutation mutation, Revision stripe_revision,
                                           Callback<void> callback) {
  ServerContext& server = group_.server;
  if (!group_.can_serve() || server.map.is_deleted(mutation.inode) ||
      may_supersede_absent_disk(server.map.groups.at(group_.id))) {
    return make_error(EAGAIN, "group {} or inode {} has changed", group_.id, mutation.inode);
  }
  SEAMFS_RETURN_IF_ERROR(check_references(mutation.extents, stripe_revision));
  server.observe_write(mutation);
  mutation.keeps_data_version = SEAMFS_RULE("S6.conversion");
  server.replicator.submit(std::move(mutation), std::move(callback));
  return {};
}

void ReferenceService::restart_after_load(const wire::FragmentRequest& request, ExtentList extents,
                                          ByteRange range,
                                          Callback<wire::FragmentResponse> callback) {
  Store& store = group_.server.store;
  const ChunkId chunk{group_.id, request.inode(), get_chunk_index(range.begin)};
  const auto shared_callback =
      std::make_shared<Callback<wire::FragmentResponse>>(std::move(callback));
  auto restart = group_.scope.bind([this, request, extents = std::move(extents),
                                    shared_callback](Status& status) {
    status =
        start_request(request, extents, [shared_callback](Result<wire::FragmentResponse> result) {
          (*shared_callback)(std::move(result));
        });
  });
  store.load_index([&store, chunk, range] { query_page(store, chunk, range); },
                   [restart = std::move(restart), shared_callback]() mutable {
                     Status status = make_error(EAGAIN, "the group has another primary");
                     restart(status);
                     if (!status) (*shared_callback)(std::unexpected(status.error()));
                   });
}

Status ReferenceService::close_in_stored_chunk(wire::FragmentRequest request,
                                               Callback<wire::FragmentResponse> callback) {
  Store& store = group_.server.store;
  const ByteRange range = decode_range(request.close().range());
  const auto query_chunks = [&store, group = group_.id, inode = request.inode(), range] {
    std::ignore = crop_to_stored_chunk(store, group, inode, range);
  };
  if (!store.can_query(query_chunks)) {
    store.load_index(query_chunks, [callback = std::move(callback)]() mutable {
      callback(make_error(kIndexMiss, "the index rows were not in memory"));
    });
    return {};
  }
  const auto stored_range = crop_to_stored_chunk(store, group_.id, request.inode(), range);
  SEAMFS_RETURN_IF_ERROR(stored_range);
  // No other chunk may get a reference while the narrowed request waits for the index.
  close_stripe(request.stripe());
  encode_range(*stored_range, request.mutable_close()->mutable_range());
  return start_request(request, {}, std::move(callback));
}

void ReferenceService::close_stripe(StripeId stripe) {
  const ClusterMap& map = group_.server.map;
  if (closed_stripes_.size() > 2 * (map.sessions.size() + map.stripe_sets.size())) {
    std::erase_if(closed_stripes_,
                  [&](const auto& entry) { return !may_commit_references(map, entry.first); });
  }
  StripeId& closed_stripe = closed_stripes_[get_writer(stripe)];
  closed_stripe = std::max(closed_stripe, stripe);
}

Result<Mutation> ReferenceService::make_replacement(const wire::FragmentRequest& request,
                                                    const ExtentList& extents,
                                                    const ChunkData& current) {
  ServerContext& server = group_.server;
  const ChunkId chunk{group_.id, request.inode(), get_chunk_index(extents.front().offset)};
  const auto set = server.map.stripe_sets.find(request.set());
  if (!group_.can_serve() || server.map.is_deleted(chunk.inode) ||
      set == server.map.stripe_sets.end() || set->second.epoch() != request.epoch()) {
    return make_error(EAGAIN, "group {}, set {} or inode {} has changed", group_.id, request.set(),
                      chunk.inode);
  }
  SEAMFS_RETURN_IF_ERROR(check_references(extents, request.replace().stripe_revision()));
  if (count_inline_bytes(extents) > 0 &&
      !(server.store.get_space().is_above(TargetSpace::Limit::kWeight) &&
        server.replicator.accepts_moves(group_.id))) {
    return make_error(ENOSPC, "target {} has no space for rewritten bytes", server.target);
  }
  Mutation mutation{.group = chunk.group,
                    .inode = chunk.inode,
                    .chunk_index = chunk.index,
                    .keeps_data_version = true};
  for (size_t index = 0; index < current.extents.size(); ++index) {
    if (current.extents[index].reference.stripe != request.stripe() && SEAMFS_RULE("S6.current"))
      continue;
    const ByteRange range = current.extents[index].get_range();
    auto extent = std::ranges::partition_point(
        extents, [&](const Extent& other) { return other.get_range().end <= range.begin; });
    for (; extent != extents.end() && extent->offset < range.end; ++extent) {
      mutation.extents.push_back(extent->crop(range));
      mutation.writers.push_back(current.writers[index]);
      mutation.versions.push_back(current.versions[index]);
    }
  }
  return mutation;
}

}  // namespace seamfs::server
