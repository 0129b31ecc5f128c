#include "server/replication/commit/backup_replica.h"

#include <spdlog/spdlog.h>

#include "server/replication/repair/file_probe.h"
#include "server/replication/resync/chunk_digests.h"
#include "server/replication/resync/file_totals.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {

BackupReplica::BackupReplica(ReplicationContext& context, GroupLog& log, const wire::Group& view,
                             Route route)
    : context_(context), log_(log), view_(view), route_(route) {}

void BackupReplica::reply_to_attach(const wire::Attach& attach,
                                    const std::vector<OutstandingLease>& old_leases) {
  const Version primary_version = decode_version(attach.version());
  if (attach.has_version() && log_.has_tail_from(primary_version)) {
    log_.send_tail(primary_version, route_);
  }
  wire::GroupMessage& message = context_.channels.add_message(route_);
  *message.mutable_findings() = log_.get_findings().encode();
  wire::AttachReply& reply = *message.mutable_attach_reply();
  encode_copy_state(log_.get_state(), reply.mutable_copy());
  reply.set_is_exact(log_.is_exact());
  reply.set_refuses_moves(refuses_moves());
  for (const OutstandingLease& lease : old_leases) {
    if (context_.monitor.has_ended(lease)) continue;
    wire::AttachReply::OldLease& output = *reply.add_old_leases();
    encode_member(lease.holder, output.mutable_holder());
    output.set_revocation(lease.revocation);
    output.set_remaining_ns((lease.expiry - context_.runtime.get_time()).count());
  }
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
  const auto resume = [this, &connections = context_.accepted_connections,
                       token = scope_.get_token(), requests = held_requests_] {
    if (!token.expired()) return resume_held_requests();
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
      reconciler_
          ->list_unexplained_bytes(store, chunk, get_file_attributes(request.copy()), payload)
          .empty()) {
    return is_loaded;
  }
  auto keep_chunk = scope_.bind([this](ChunkData data) { replaced_chunk_ = std::move(data); });
  store.read_intact_parts(chunk, [keep_chunk, resume](Result<ChunkData> data) mutable {
    keep_chunk(*std::move(data));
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
      log_.record_commit(decode_version(request.committed().committed_version()),
                         decode_version(request.committed().trim_version()));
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
      reconciler_.emplace(log_, view_, request.start_resync());
      log_.mark_inexact();
      return {};
    case wire::GroupMessage::kPage:
      if (state_ != State::kResyncing) break;
      return compare_page(request.page());
    case wire::GroupMessage::kTotals:
      if (state_ == State::kStreaming) return answer_probe(request.totals().first_inode());
      if (state_ != State::kResyncing) break;
      compare_totals(request.totals());
      return {};
    case wire::GroupMessage::kDigestRequest:
      if (state_ != State::kStreaming) break;
      log_.set_scrub_state(request.digest_request().state());
      if (const auto& cursor = log_.get_scrub_cursor()) {
        send_digests(request.digest_request().request_id(), *cursor);
      }
      return {};
    case wire::GroupMessage::kMergeRequest:
      if (state_ != State::kStreaming) break;
      return send_chunk(request.merge_request());
    case wire::GroupMessage::kCopy:
      if (state_ != State::kResyncing) break;
      check_space();
      return apply_copy(request.copy(), std::move(payload));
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
  wire::GroupHistory history = reconciler_ ? reconciler_->get_history() : log_.get_history();
  state_ = State::kStreaming;
  reconciler_.reset();
  kept_chunks_.clear();
  log_.mark_exact(version, data_version, std::move(history), make_acknowledger(version, 0));
  return {};
}

Status BackupReplica::handle_entry(const wire::LogEntry& header, MessagePayload payload) {
  auto entry = decode_entry(route_.group, header, std::move(payload));
  SEAMFS_RETURN_IF_ERROR(entry);
  if (state_ == State::kResyncing && header.kind() != wire::LogEntry::MARKER) {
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
  const Version committed = decode_version(header.committed_version());
  log_.record_commit(committed,
                     header.has_trim_version() ? decode_version(header.trim_version()) : committed);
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
    mutation.version = kIncompleteVersion;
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
  reconciler_->record_listing(*expected, local);
  for (const auto& [key, value] : local.items) expected->items.try_emplace(key);

  wire::ListingDifference difference;
  encode_key(find_compared_end(*expected, local), difference.mutable_end());
  for (const auto& [key, value] : expected->items) {
    if (key >= end) break;
    const bool is_equal = value == local.items[key] && value.chunk_version != kIncompleteVersion;
    if (is_equal || context_.map.is_deleted(key.inode)) continue;
    // What the listing lacks is requested like any difference. Only a copy, for which the primary
    // has looked up this very chunk and file, deletes anything (D2).
    const ChunkId chunk{route_.group, key.inode, key.position == 0 ? 0 : key.position - 1};
    const bool is_listed = value != ListingValue{};
    if (!is_listed) SEAMFS_COVER("replication.resync_surplus_chunk");
    if (key.position == 0 && is_listed) {
      set_file_state(key.inode, value);
    } else if (is_listed || SEAMFS_RULE("D2")) {
      encode_chunk(chunk, difference.add_chunks());
    } else {
      log_.apply_unordered(make_chunk_replacement(chunk, {}, {}), [] {});
    }
  }
  *context_.channels.add_message(route_).mutable_difference() = std::move(difference);
  return {};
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
  context_.store.run_query(
      [&context = context_, group = route_.group, begin] {
        return read_digest_page(context.store, context.map, group, begin);
      },
      scope_.bind([this, request_id](wire::DigestPage page) {
        page.set_request_id(request_id);
        page.set_map_revision(context_.map.revision);
        encode_version(log_.get_version(), page.mutable_version());
        *context_.channels.add_message(route_).mutable_digests() = std::move(page);
      }));
}

Status BackupReplica::answer_probe(InodeId inode) {
  context_.store.run_query([&store = context_.store, group = route_.group,
                            inode] { return make_probe_reply(store, group, inode); },
                           scope_.bind([this](wire::ListingDifference reply) {
                             *context_.channels.add_message(route_).mutable_difference() =
                                 std::move(reply);
                           }));
  return {};
}

Status BackupReplica::send_chunk(const wire::MergeRequest& request) {
  const auto chunk = decode_chunk(route_.group, request.chunk());
  SEAMFS_RETURN_IF_ERROR(chunk);
  context_.store.read_intact_parts(
      *chunk, scope_.bind([this, request_id = request.request_id()](Result<ChunkData> data) {
        if (SEAMFS_RULE("D4.corrupt")) add_placeholders(*data);  // Corrupt bytes are no hole.
        context_.channels.add_message(route_, *data).set_merge_reply(request_id);
      }));
  return {};
}

wire::FileAttributes BackupReplica::get_file_attributes(const wire::ChunkCopy& copy) const {
  wire::FileAttributes file = copy.file();
  if (copy.repeats_file_metadata()) file.set_metadata(file_metadata_);
  return file;
}

Status BackupReplica::apply_copy(const wire::ChunkCopy& copy, MessagePayload payload) {
  const std::optional<ChunkData> local = std::exchange(replaced_chunk_, std::nullopt);
  const auto chunk = decode_chunk(route_.group, copy.chunk());
  SEAMFS_RETURN_IF_ERROR(chunk);
  SEAMFS_RETURN_IF_ERROR(check_payload(*chunk, payload));
  if (payload.extents.empty() != (decode_version(copy.version()) == Version{})) {
    return make_error(EINVAL,
                      "the copy of inode={} chunk_index={} has a wrong version for extent_count={}",
                      chunk->inode, chunk->index, payload.extents.size());
  }
  const wire::FileAttributes file = get_file_attributes(copy);
  file_metadata_ = file.metadata();
  if (!payload.extents.empty() && !copy.is_urgent() && refuses_moves()) {
    *context_.channels.add_message(route_).mutable_refused_copy() = copy.chunk();
    return {};
  }
  // All queries come first, because one that follows a queued append would block.
  const std::vector<ExtentVersion> kept_bytes =
      local ? reconciler_->list_unexplained_bytes(context_.store, *chunk, file, payload)
            : std::vector<ExtentVersion>();
  if (const ListingValue expected = decode_file(file);
      expected != describe_file(context_.store.get_file_state(route_.group, chunk->inode))) {
    set_file_state(chunk->inode, expected);
  }
  Version version = decode_version(copy.version());
  FindingList findings;
  const std::set<DiskId> own_disk{context_.map.targets.at(context_.target).disk_id()};
  for (size_t index = 0; index < payload.extents.size(); ++index) {
    if (!is_placeholder(payload.writers[index], payload.versions[index])) continue;
    findings.add_missing_bytes(chunk->inode, payload.extents[index].get_range(), own_disk);
  }
  if (local && !kept_bytes.empty()) {
    SEAMFS_COVER("replication.resync_kept_chunk");
    spdlog::error("inode={} chunk={} differs between replicas: the primary lacks {}", chunk->inode,
                  chunk->index, payload.extents.empty() ? "it" : "bytes of it");
    for (const ExtentVersion& kept : kept_bytes) {
      findings.add_missing_bytes(chunk->inode, kept.range, own_disk);
    }
    inodes_with_kept_chunks_.insert(chunk->inode);
    kept_chunks_.insert(*chunk);
    payload = add_kept_bytes(payload, *local, kept_bytes);
    if (version == Version{}) version = kIncompleteVersion;
  }
  if (findings != FindingList()) {
    log_.get_findings().add_findings(findings.encode());
    log_.save_commit_point();
  }
  log_.apply_unordered(make_chunk_replacement(*chunk, version, std::move(payload)),
                       [&channels = context_.channels, route = route_, findings] {
                         wire::GroupMessage& reply = channels.add_message(route);
                         reply.set_is_copy_durable(true);
                         *reply.mutable_findings() = findings.encode();
                       });
  return {};
}

void BackupReplica::set_file_state(InodeId inode, const ListingValue& file) {
  log_.apply_unordered({.kind = Mutation::Kind::kSetFileState,
                        .group = route_.group,
                        .version = file.write_version,
                        .inode = inode,
                        .size_floor = file.size_floor,
                        .modification_time_ns = file.modification_time_ns,
                        .stored_layout = SEAMFS_RULE("U2.resync") ? file.stored_layout : 0,
                        .file_metadata = file.metadata},
                       [] {});
}

Task BackupReplica::make_acknowledger(Version version, uint64_t byte_count) {
  context_.accepted_connections.add_backlog(byte_count);
  auto acknowledge = scope_.bind([this, version] {
    durable_version_ = std::max(durable_version_, version);
    schedule_acknowledgement();
  });
  return [&connections = context_.accepted_connections, acknowledge = std::move(acknowledge),
          byte_count]() mutable {
    connections.remove_backlog(byte_count);
    acknowledge();
  };
}

void BackupReplica::schedule_acknowledgement() {
  if (std::exchange(is_acknowledgement_scheduled_, true)) return;
  context_.runtime.defer(scope_.bind([this] {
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
  }));
}

}  // namespace seamfs::replication
