#include "server/replication/commit/backup_replica.h"

#include <spdlog/spdlog.h>

#include "server/replication/resync/chunk_digests.h"
#include "server/replication/resync/file_totals.h"
#include "server/replication/resync/truncate_history.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::replication {
namespace {

RangeSet find_holes(ByteRange range, const ExtentList& extents) {
  RangeSet holes(range);
  for (const Extent& extent : extents) holes.erase(extent.get_range());
  return holes;
}

}  // namespace

BackupReplica::BackupReplica(ReplicationContext& context, GroupLog& log, const wire::Group& view,
                             Route route)
    : context_(context), log_(log), view_(view), route_(route) {}

void BackupReplica::reply_to_attach(const wire::Attach& attach) {
  const Version primary_version = decode_version(attach.version());
  if (attach.has_version() && log_.has_tail_from(primary_version)) {
    log_.send_tail(primary_version, route_);
  }
  for (const wire::ChunkAddress& finding : log_.get_scrub_state().findings()) {
    // A primary of version 0.2.0 accepts an empty acknowledgement, and ignores the finding.
    wire::GroupMessage& message = context_.channels.add_message(route_);
    message.mutable_acknowledgement();
    message.set_inconsistent_inode(finding.inode());
  }
  wire::AttachReply& reply = *context_.channels.add_message(route_).mutable_attach_reply();
  encode_copy_state(log_.get_state(), reply.mutable_copy());
  reply.set_is_exact(log_.is_exact());
  schedule_acknowledgement();
}

Status BackupReplica::handle_request(const wire::GroupMessage& request, MessagePayload payload) {
  if (held_requests_->empty() && load_index(request, payload))
    return apply_request(request, std::move(payload));
  SEAMFS_COVER("replication.resync_awaits_index");
  context_.accepted_connections.add_backlog(count_inline_bytes(payload.extents));
  held_requests_->emplace_back(request, std::move(payload));
  return {};
}

bool BackupReplica::load_index(const wire::GroupMessage& request, const MessagePayload& payload) {
  if (state_ != State::kResyncing) return true;
  const auto resume = [&connections = context_.accepted_connections, weak = weak_from_this(),
                       requests = held_requests_] {
    if (const auto backup = weak.lock()) return backup->resume_held_requests();
    for (const auto& held : *requests)
      connections.remove_backlog(count_inline_bytes(held.second.extents));
  };
  Store& store = context_.store;
  if (request.has_page()) {
    return store.query_or_load(
        [&store, &map = context_.map, group = route_.group,
         begin = decode_key(request.page().begin())] {
          read_listing_page(store, map, group, begin);
        },
        resume);
  }
  if (request.has_totals()) {
    return store.query_or_load(
        [&store, group = route_.group, first_inode = request.totals().first_inode()] {
          read_file_totals(store, group, first_inode);
        },
        resume);
  }
  if (!request.has_entry() && !request.has_copy()) return true;
  const wire::LogEntry& entry = request.entry();
  ChunkId chunk{route_.group, entry.inode(), entry.chunk_index()};
  if (entry.kind() == wire::LogEntry::TRUNCATE)
    chunk.index = get_chunk_index(entry.truncate_size());
  if (request.has_copy())
    chunk = {route_.group, request.copy().chunk().inode(), request.copy().chunk().index()};
  std::vector<uint64_t> indexes{chunk.index};
  for_each_chunk_run(payload.extents, [&](uint64_t index, size_t begin, size_t /*end*/) {
    if (begin > 0) indexes.push_back(index);
  });
  const bool is_loaded = store.query_or_load(
      [&store, chunk, indexes = std::move(indexes), is_copy = request.has_copy()] {
        if (is_copy) store.prefetch_chunk(chunk, kWholeFile);
        std::ignore = store.get_file_state(chunk.group, chunk.inode);
        for (const uint64_t index : indexes) {
          std::ignore = store.get_chunk_version({chunk.group, chunk.inode, index});
        }
      },
      resume);
  if (!is_loaded || !request.has_copy() || replaced_chunk_ ||
      select_retention(chunk, request, payload.extents) != Retention::kPartial) {
    return is_loaded;
  }
  store.read_intact_parts(chunk, [weak = weak_from_this(), resume](Result<ChunkData> data) {
    if (const auto backup = weak.lock()) backup->replaced_chunk_ = *std::move(data);
    resume();
  });
  return false;
}

void BackupReplica::resume_held_requests() {
  for (HeldRequests& held = *held_requests_;
       !held.empty() && load_index(held.front().first, held.front().second); held.pop_front()) {
    auto& [request, payload] = held.front();
    context_.accepted_connections.remove_backlog(count_inline_bytes(payload.extents));
    if (state_ == State::kFailed) continue;
    if (const Status status = apply_request(request, std::move(payload)); !status) {
      spdlog::error("invalid message for group={}: {}", route_.group, status.error().message);
      context_.accepted_connections.close_connection(route_.connection);
      state_ = State::kFailed;
    }
  }
}

Status BackupReplica::apply_request(const wire::GroupMessage& request, MessagePayload payload) {
  switch (request.body_case()) {
    case wire::GroupMessage::kEntry:
      return handle_entry(request.entry(), std::move(payload));
    case wire::GroupMessage::kCommitted:
      log_.record_commit(decode_version(request.committed()));
      return {};
    case wire::GroupMessage::kSpaceRequest:
      return space_.handle_request(request.space_request());
    case wire::GroupMessage::kView:
      schedule_acknowledgement();
      return {};
    case wire::GroupMessage::kStartStream:
      return start_stream(request.start_stream());
    case wire::GroupMessage::kStartResync:
      if (state_ != State::kAttached) break;
      state_ = State::kResyncing;
      known_commit_ = log_.get_known_commit(view_);
      was_exact_ = log_.is_exact();
      for (const wire::TruncateHistory::Entry& entry : log_.get_truncate_history().entries()) {
        if (decode_version(entry.version()) > known_commit_) changed_inodes_.insert(entry.inode());
      }
      log_.mark_inexact();
      return {};
    case wire::GroupMessage::kPage:
      if (state_ != State::kResyncing) break;
      return compare_page(request.page());
    case wire::GroupMessage::kTotals:
      if (state_ != State::kResyncing) break;
      compare_totals(request.totals());
      return {};
    case wire::GroupMessage::kDigestRequest:
      if (state_ != State::kStreaming) break;
      log_.set_scrub_state(request.digest_request().state());
      if (const auto& scrub = log_.get_scrub_state(); scrub.has_cursor()) {
        send_digests(request.digest_request().request_id(), decode_key(scrub.cursor()));
      }
      return {};
    case wire::GroupMessage::kCopy:
      if (state_ != State::kResyncing) break;
      check_space();
      return apply_copy(request, std::move(payload));
    default:
      break;
  }
  return make_error(EPROTO, "unexpected request: type={} state={}",
                    static_cast<int>(request.body_case()), static_cast<int>(state_));
}

void BackupReplica::check_space() {
  if (context_.ledger.is_full() != is_reported_full_ ||
      context_.ledger.is_space_short() != is_shortage_reported_ ||
      refuses_moves() != is_move_refusal_reported_) {
    schedule_acknowledgement();
  }
}

bool BackupReplica::refuses_moves() const {
  return !context_.store.get_space().is_above(TargetSpace::Limit::kMoves);
}

Status BackupReplica::start_stream(const wire::StartStream& start) {
  const Version version = decode_version(start.version());
  if (state_ != State::kResyncing && (!log_.is_exact() || version != log_.get_version())) {
    return make_error(EPROTO, "the copy is not at epoch={} sequence={}", version.epoch,
                      version.sequence);
  }
  const Version data_version = state_ == State::kResyncing ? decode_version(start.data_version())
                                                           : log_.get_state().data_version;
  wire::TruncateHistory truncate_history = log_.get_truncate_history();
  if (state_ == State::kResyncing) {
    truncate_history =
        start.has_truncate_history() ? start.truncate_history() : make_truncate_history(version);
  }
  state_ = State::kStreaming;
  changed_inodes_.clear();
  untruncated_end_indexes_.clear();
  kept_chunks_.clear();
  log_.mark_exact(version, data_version, std::move(truncate_history),
                  make_acknowledger(version, 0));
  return {};
}

Status BackupReplica::handle_entry(const wire::LogEntry& header, MessagePayload payload) {
  auto entry = decode_entry(route_.group, header, std::move(payload));
  SEAMFS_RETURN_IF_ERROR(entry);
  if (state_ == State::kResyncing && header.kind() != wire::LogEntry::MARKER) {
    changed_inodes_.insert(entry->mutation.inode);
    // All queries come first, because one that follows a queued append would block.
    std::vector<LogEntry> parts = split_by_chunk(*entry);
    std::vector<Version> local_versions(parts.size());
    std::ranges::transform(parts, local_versions.begin(), [this](const LogEntry& part) {
      return context_.store.get_chunk_version(get_affected_chunk(part.mutation));
    });
    for (size_t index = 0; index < parts.size(); ++index) {
      apply_during_resync(std::move(parts[index]), local_versions[index]);
    }
    return {};
  }
  const Version version = entry->mutation.version;
  if (state_ != State::kStreaming || entry->previous_version != log_.get_version()) {
    return make_error(EPROTO, "log entry out of order: epoch={} sequence={}", version.epoch,
                      version.sequence);
  }
  space_.debit_write(entry->mutation);
  Task acknowledger = make_acknowledger(version, count_inline_bytes(entry->mutation.extents));
  log_.append_entry(std::move(*entry), std::move(acknowledger));
  log_.record_commit(decode_version(header.committed_version()));
  return {};
}

// A chunk that differs from the primary's will be copied whole. Until then it must not get a
// version that claims the primary's content (R5).
void BackupReplica::apply_during_resync(LogEntry entry, Version local_version) {
  Mutation& mutation = entry.mutation;
  // No further copy follows for a kept chunk, and the primary has none of its bytes.
  const bool is_first_write = mutation.kind == Mutation::Kind::kWrite &&
                              entry.previous_chunk_version == Version{} &&
                              kept_chunks_.contains(get_affected_chunk(mutation));
  const bool is_chunk_current = local_version == entry.previous_chunk_version || is_first_write;
  if (!is_chunk_current && SEAMFS_RULE("R5")) {
    SEAMFS_COVER("replication.resync_version_mismatch");
    if (mutation.kind == Mutation::Kind::kWrite) return;
    const bool is_committed = local_version > kIncompleteVersion && local_version <= known_commit_;
    mutation.version = is_committed ? kCroppedVersion : kIncompleteVersion;
  }
  Task on_durable = [&connections = context_.accepted_connections,
                     byte_count = count_inline_bytes(mutation.extents)] {
    connections.remove_backlog(byte_count);
  };
  context_.accepted_connections.add_backlog(count_inline_bytes(mutation.extents));
  log_.apply_unordered(std::move(mutation), std::move(on_durable));
}

Status BackupReplica::compare_page(const wire::ListingPage& header) {
  auto expected = decode_page(header);
  SEAMFS_RETURN_IF_ERROR(expected);
  ListingPage local =
      read_listing_page(context_.store, context_.map, route_.group, expected->begin);
  const ListingKey end = std::min(expected->end, local.end);
  for (const auto& [key, value] : local.items) {
    const ListingValue& expected_value = expected->items.try_emplace(key).first->second;
    if (key < end && value.chunk_version > known_commit_ && value != expected_value) {
      changed_inodes_.insert(key.inode);
    }
  }

  wire::ListingDifference difference;
  encode_key(end, difference.mutable_end());
  for (const auto& [key, value] : expected->items) {
    if (key >= end && (key.inode != end.inode || end.position == 0)) break;
    record_truncate_evidence(key, value);
    if (key >= end) continue;
    if (key.position == 0) listed_file_.has_equal_state = value == local.items[key];
    if (is_listed_file_unchanged(end)) raise_untruncated_end_index(UINT64_MAX);
    if (value == local.items[key] || context_.map.is_deleted(key.inode)) continue;
    if (known_commit_ != Version{})
      untruncated_end_indexes_.try_emplace(key.inode, listed_file_.untruncated_end_index);
    // What the listing lacks is requested like any difference. Only a copy, for which the primary
    // has looked up this very chunk and file, deletes anything (D2).
    const ChunkId chunk{route_.group, key.inode, key.position == 0 ? 0 : key.position - 1};
    const bool is_listed = value != ListingValue{};
    if (!is_listed) SEAMFS_COVER("replication.resync_surplus_chunk");
    if (key.position == 0 && is_listed) {
      set_file_state(key.inode, value.size_floor, value.modification_time_ns, value.stored_layout);
    } else if (is_listed || SEAMFS_RULE("D2")) {
      encode_chunk(chunk, difference.add_chunks());
    } else {
      log_.apply_unordered(make_chunk_replacement(chunk, {}, {}), [] {});
    }
  }
  *context_.channels.add_message(route_).mutable_difference() = std::move(difference);
  return {};
}

// A truncate removes all chunks above its size. A chunk that the primary has had since
// `known_commit_` therefore excludes a later truncate below it. If the last truncate, which set the
// size floor, was below it, there has been no later one at all.
void BackupReplica::record_truncate_evidence(ListingKey key, const ListingValue& value) {
  if (key.position == 0 || key.inode != listed_file_.inode) listed_file_ = {.inode = key.inode};
  if (value == ListingValue{}) return;
  if (key.position == 0) listed_file_.size_floor = value.size_floor;
  if (!is_issued_by_primary(value.chunk_version) || value.chunk_version > known_commit_) return;
  const uint64_t index = key.position - 1;
  raise_untruncated_end_index(listed_file_.size_floor <= index * kChunkBytes ? UINT64_MAX : index);
}

// Each truncate raises the modification time within one history. An uncommitted mutation can have
// any time, so equal times exclude a truncate only if this copy of the file is known to have none.
bool BackupReplica::is_listed_file_unchanged(ListingKey compared_end) const {
  return listed_file_.has_equal_state && was_exact_ &&
         !changed_inodes_.contains(listed_file_.inode) &&
         (listed_file_.inode < compared_end.inode ||
          log_.get_state().data_version <= known_commit_);
}

void BackupReplica::raise_untruncated_end_index(uint64_t end_index) {
  listed_file_.untruncated_end_index = std::max(listed_file_.untruncated_end_index, end_index);
  if (const auto entry = untruncated_end_indexes_.find(listed_file_.inode);
      entry != untruncated_end_indexes_.end()) {
    entry->second = std::max(entry->second, end_index);
  }
}

void BackupReplica::compare_totals(const wire::FileTotalsPage& expected) {
  wire::ListingDifference& difference =
      *context_.channels.add_message(route_).mutable_difference() =
          compare_file_totals(context_.store, context_.map, route_.group, expected);
  auto& chunks = *difference.mutable_chunks();
  const auto has_kept_chunks = [this](const wire::ChunkAddress& chunk) {
    return inodes_with_kept_chunks_.contains(chunk.inode());
  };
  chunks.erase(std::remove_if(chunks.begin(), chunks.end(), has_kept_chunks), chunks.end());
}

// Entries pass this request, so that a cold index delays no commit.
void BackupReplica::send_digests(uint64_t request_id, ListingKey begin) {
  const auto page = std::make_shared<wire::DigestPage>();
  context_.store.load_index(
      [&context = context_, group = route_.group, begin, page] {
        *page = read_digest_page(context.store, context.map, group, begin);
      },
      [this, weak = weak_from_this(), request_id, page] {
        if (weak.expired()) return;
        page->set_request_id(request_id);
        page->set_map_revision(context_.map.revision);
        encode_version(log_.get_version(), page->mutable_version());
        *context_.channels.add_message(route_).mutable_digests() = std::move(*page);
      });
}

Status BackupReplica::apply_copy(const wire::GroupMessage& request, MessagePayload payload) {
  const wire::ChunkCopy& copy = request.copy();
  const std::optional<ChunkData> local = std::exchange(replaced_chunk_, std::nullopt);
  const auto chunk = decode_chunk(route_.group, copy.chunk());
  SEAMFS_RETURN_IF_ERROR(chunk);
  SEAMFS_RETURN_IF_ERROR(check_payload(*chunk, payload));
  if (payload.extents.empty() != (decode_version(copy.version()) == Version{})) {
    return make_error(EINVAL,
                      "the copy of inode={} chunk_index={} has a wrong version for extent_count={}",
                      chunk->inode, chunk->index, payload.extents.size());
  }
  if (!payload.extents.empty() && !copy.is_urgent() && refuses_moves()) {
    *context_.channels.add_message(route_).mutable_refused_copy() = copy.chunk();
    return {};
  }
  const FileState file = context_.store.get_file_state(route_.group, chunk->inode);
  const bool keeps_chunk = select_retention(*chunk, request, payload.extents) == Retention::kAll;
  if (context_.store.get_chunk_version(*chunk) > known_commit_) {
    changed_inodes_.insert(chunk->inode);
  }
  if (file.size_floor != copy.size_floor() ||
      file.modification_time_ns != copy.modification_time_ns() ||
      file.stored_layout != copy.stored_layout()) {
    set_file_state(chunk->inode, copy.size_floor(), copy.modification_time_ns(),
                   copy.stored_layout());
  }
  Mutation mutation =
      make_chunk_replacement(*chunk, decode_version(copy.version()), std::move(payload));
  const bool keeps_bytes = keeps_chunk || (local && add_lost_bytes(*local, request, mutation));
  Task send_reply = [&channels = context_.channels, route = route_,
                     inconsistent_inode = keeps_bytes ? chunk->inode : 0] {
    wire::GroupMessage& reply = channels.add_message(route);
    reply.set_is_copy_durable(true);
    reply.set_inconsistent_inode(inconsistent_inode);
  };
  // Only a truncate removes committed bytes, so the primary has lost those that its copy lacks.
  if (keeps_bytes) {
    SEAMFS_COVER("replication.resync_kept_chunk");
    spdlog::error("inode={} chunk={} differs between replicas: the primary lacks {}", chunk->inode,
                  chunk->index, mutation.extents.empty() ? "it" : "bytes of it");
    inodes_with_kept_chunks_.insert(chunk->inode);
    kept_chunks_.insert(*chunk);
    log_.add_findings({chunk->inode});
  }
  if (keeps_chunk) {
    if (mutation.extents.empty()) {
      send_reply();
      return {};
    }
    mutation.kind = Mutation::Kind::kWrite;
  }
  log_.apply_unordered(std::move(mutation), std::move(send_reply));
  return {};
}

ByteRange BackupReplica::get_untruncated_range(ChunkId chunk,
                                               const wire::GroupMessage& request) const {
  const wire::ChunkCopy& copy = request.copy();
  const auto end_index = untruncated_end_indexes_.find(chunk.inode);
  if ((end_index != untruncated_end_indexes_.end() && chunk.index < end_index->second) ||
      (copy.has_truncate_bound() && decode_version(copy.truncate_bound()) <= known_commit_)) {
    return chunk.get_range();
  }
  uint64_t end = chunk.get_range().begin;
  for (const wire::ExtentVersion& bound : request.extent_versions()) {
    if (decode_version(bound.version()) <= known_commit_)
      end = std::max(end, decode_range(bound.range()).end);
  }
  return {chunk.get_range().begin, std::min(end, chunk.get_range().end)};
}

bool BackupReplica::precedes_copy(Version version, const wire::ChunkCopy& copy) const {
  // One primary orders all mutations of an epoch, and each history has a prefix of them.
  const Version copy_version = decode_version(copy.version());
  return version > kIncompleteVersion &&
         (version <= known_commit_ ||
          (version.epoch == copy_version.epoch && version <= copy_version));
}

BackupReplica::Retention BackupReplica::select_retention(ChunkId chunk,
                                                         const wire::GroupMessage& request,
                                                         const ExtentList& extents) const {
  const ByteRange range = get_untruncated_range(chunk, request);
  const auto has_local_bytes = [&](ByteRange hole) {
    return !context_.store.list_written_ranges(chunk, hole, 1).empty();
  };
  if (known_commit_ == Version{} || range.empty() ||
      std::ranges::none_of(find_holes(range, extents).list_ranges(), has_local_bytes) ||
      !SEAMFS_RULE("D2.unchanged")) {
    return Retention::kNone;
  }
  const Version version = context_.store.get_chunk_version(chunk);
  return range == chunk.get_range() && precedes_copy(version, request.copy()) ? Retention::kAll
                                                                              : Retention::kPartial;
}

bool BackupReplica::add_lost_bytes(const ChunkData& local, const wire::GroupMessage& request,
                                   Mutation& replacement) const {
  const ChunkId chunk = get_affected_chunk(replacement);
  const RangeSet holes = find_holes(get_untruncated_range(chunk, request), replacement.extents);
  RangeSet lost_ranges;
  Version newest_version;
  const auto add_lost_ranges = [&](const ExtentVersion& part) {
    if (!precedes_copy(part.version, request.copy())) return;
    for (const ByteRange range : holes.list_ranges(part.range)) lost_ranges.insert(range);
    newest_version = std::max(newest_version, part.version);
  };
  // Only the chunk's version covers references and extents of formats 1 and 2.
  add_lost_ranges({chunk.get_range(), local.version});
  std::ranges::for_each(local.extent_versions, add_lost_ranges);

  std::map<uint64_t, std::pair<Extent, SessionId>> extents_by_offset;
  for (size_t index = 0; index < local.extents.size(); ++index) {
    for (const ByteRange range : lost_ranges.list_ranges(local.extents[index].get_range())) {
      extents_by_offset[range.begin] = {local.extents[index].crop(range), local.writers[index]};
    }
  }
  if (extents_by_offset.empty()) return false;
  if (replacement.extents.empty()) replacement.version = newest_version;
  for (size_t index = 0; index < replacement.extents.size(); ++index) {
    const Extent& extent = replacement.extents[index];
    extents_by_offset[extent.offset] = {extent, replacement.writers[index]};
  }
  replacement.extents.clear();
  replacement.writers.clear();
  for (auto& [offset, written] : extents_by_offset) {
    replacement.extents.push_back(std::move(written.first));
    replacement.writers.push_back(written.second);
  }
  return true;
}

void BackupReplica::set_file_state(InodeId inode, uint64_t size_floor, int64_t modification_time_ns,
                                   uint64_t stored_layout) {
  changed_inodes_.insert(inode);
  log_.apply_unordered({.kind = Mutation::Kind::kSetFileState,
                        .group = route_.group,
                        .inode = inode,
                        .size_floor = size_floor,
                        .modification_time_ns = modification_time_ns,
                        .stored_layout = SEAMFS_RULE("U2.resync") ? stored_layout : 0},
                       [] {});
}

Task BackupReplica::make_acknowledger(Version version, uint64_t byte_count) {
  context_.accepted_connections.add_backlog(byte_count);
  return
      [&connections = context_.accepted_connections, weak = weak_from_this(), version, byte_count] {
        connections.remove_backlog(byte_count);
        const auto backup = weak.lock();
        if (!backup) return;
        backup->durable_version_ = std::max(backup->durable_version_, version);
        backup->schedule_acknowledgement();
      };
}

void BackupReplica::schedule_acknowledgement() {
  if (std::exchange(is_acknowledgement_scheduled_, true)) return;
  context_.runtime.defer([this, weak = weak_from_this()] {
    if (weak.expired()) return;
    is_acknowledgement_scheduled_ = false;
    is_reported_full_ = context_.ledger.is_full();
    is_shortage_reported_ = context_.ledger.is_space_short();
    is_move_refusal_reported_ = refuses_moves();
    wire::Acknowledgement& reply = *context_.channels.add_message(route_).mutable_acknowledgement();
    encode_version(durable_version_, reply.mutable_durable_version());
    reply.set_view_epoch(view_.epoch());
    reply.set_is_full(is_reported_full_);
    reply.set_is_space_short(is_shortage_reported_);
    reply.set_refuses_moves(is_move_refusal_reported_);
  });
}

}  // namespace seamfs::replication
