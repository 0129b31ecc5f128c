#include "server/replication/repair/chunk_repairer.h"

#include <spdlog/spdlog.h>

#include "server/replication/chunk_builder.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxRunningCount = 8;
constexpr size_t kMaxWaitingCount = 65536;  // The next scrub finds the rest again.
constexpr int kMaxAttemptCount = 12;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kRetryDelay = 250ms;
constexpr size_t kMaxExtentVersionCount = 65536;  // Of one reply, whose header is limited.
constexpr size_t kMaxUnrepairedFileCount = 256;

void set_payload(ChunkData& chunk, MessagePayload payload) {
  chunk.extents = std::move(payload.extents);
  chunk.writers = std::move(payload.writers);
  chunk.versions = std::move(payload.versions);
}

// Puts `written` into `chunk`, and drops its bytes from `end` on.
void overwrite_bytes(ChunkData& chunk, const MessagePayload& written, uint64_t end = UINT64_MAX) {
  ChunkBuilder builder;
  builder.exclude_range({end, UINT64_MAX});
  for (size_t index = 0; index < written.extents.size(); ++index) {
    builder.add_extent(written.extents[index], written.writers[index], written.versions[index]);
  }
  for (const ByteRange range : builder.get_taken_ranges().list_ranges()) {
    chunk.corrupt_ranges.erase(range);
  }
  for (size_t index = 0; index < chunk.extents.size(); ++index) {
    builder.add_extent(chunk.extents[index], chunk.writers[index], chunk.versions[index]);
  }
  set_payload(chunk, builder.build_payload());
}

// Returns the end of the last written byte, or 0.
uint64_t get_data_end(const ChunkData& chunk) {
  return std::max(chunk.extents.empty() ? 0 : chunk.extents.back().get_range().end,
                  chunk.corrupt_ranges.empty() ? 0 : chunk.corrupt_ranges.get_bounds().end);
}

// Applies a write or a truncate if it follows the version of `chunk`.
void apply_entry(const LogEntry& entry, ChunkData& chunk) {
  const Mutation& mutation = entry.mutation;
  const bool is_truncate = mutation.kind == Mutation::Kind::kTruncate;
  if (entry.previous_chunk_version != chunk.version ||
      (is_truncate && get_data_end(chunk) <= mutation.truncate_size)) {
    return;
  }
  SEAMFS_COVER("replication.repair_merged_write");
  MessagePayload written{mutation.extents, mutation.writers, mutation.versions};
  written.versions.resize(written.extents.size(), mutation.version);
  overwrite_bytes(chunk, written, is_truncate ? mutation.truncate_size : UINT64_MAX);
  chunk.version = get_data_end(chunk) == 0 ? Version{} : mutation.version;
}

// Returns the corrupt ranges of `chunk` in which `source`, of any version, has the same bytes: one
// mutation stored both, or neither has changed since `shared_commit`.
RangeSet find_shared_ranges(const ChunkData& chunk, const ChunkData& source,
                            Version shared_commit) {
  RangeSet ranges;
  auto local = chunk.extent_versions.begin();
  auto remote = source.extent_versions.begin();
  while (local != chunk.extent_versions.end() && remote != source.extent_versions.end()) {
    const auto [older, newer] = std::minmax(local->version, remote->version);
    const bool is_shared = older == newer || newer <= shared_commit;
    if (is_shared && !is_unverified(local->version) && !is_unverified(remote->version) &&
        is_issued_by_primary(older) && local->range.overlaps(remote->range)) {
      for (const ByteRange range :
           chunk.corrupt_ranges.list_ranges(local->range.intersect(remote->range))) {
        ranges.insert(range);
      }
    }
    ++(local->range.end < remote->range.end ? local : remote);
  }
  return ranges;
}

void copy_shared_bytes(ChunkData& chunk, const ChunkData& source, Version shared_commit) {
  const RangeSet ranges = find_shared_ranges(chunk, source, shared_commit);
  MessagePayload shared;
  for (size_t index = 0; index < source.extents.size(); ++index) {
    for (const ByteRange range : ranges.list_ranges(source.extents[index].get_range())) {
      SEAMFS_COVER("replication.repair_shared_extent");
      shared.extents.push_back(source.extents[index].crop(range));
      shared.writers.push_back(source.writers[index]);
      shared.versions.push_back(source.versions[index]);
    }
  }
  overwrite_bytes(chunk, shared);
}

// They must not replace the corrupt bytes of another copy, which are current and may become
// readable again.
void exclude_unverified_bytes(ChunkData& chunk) {
  MessagePayload others;
  for (size_t index = 0; index < chunk.extents.size(); ++index) {
    if (is_unverified(chunk.versions[index])) {
      chunk.corrupt_ranges.insert(chunk.extents[index].get_range());
    } else {
      others.extents.push_back(std::move(chunk.extents[index]));
      others.writers.push_back(chunk.writers[index]);
      others.versions.push_back(chunk.versions[index]);
    }
  }
  set_payload(chunk, std::move(others));
}

// Replicas that differ can have one version. The local bytes that `copy` lacks count as corrupt in
// it, so that it cannot replace them by a hole.
void mark_lacking_bytes(ChunkData& copy, const std::vector<WrittenRange>& local_ranges) {
  RangeSet ranges;
  for (const WrittenRange& written : local_ranges) ranges.insert(written.range);
  for (const Extent& extent : copy.extents) ranges.erase(extent.get_range());
  for (const ByteRange range : ranges.list_ranges()) copy.corrupt_ranges.insert(range);
}

}  // namespace

ExtentList make_placeholders(ByteRange range) {
  return copy_to_extents(range.begin, std::vector<std::byte>(range.size()));
}

void add_placeholders(ChunkData& chunk) {
  if (chunk.corrupt_ranges.empty()) return;
  MessagePayload placeholders;
  for (const auto& [extent_range, version] : chunk.extent_versions) {
    for (const ByteRange range : chunk.corrupt_ranges.list_ranges(extent_range)) {
      std::ranges::move(make_placeholders(range), std::back_inserter(placeholders.extents));
    }
    const bool is_current = is_issued_by_primary(version) && !is_unverified(version) &&
                            SEAMFS_RULE("D3.placeholder_version");
    placeholders.writers.resize(placeholders.extents.size(), is_current ? kPlaceholderWriter : 0);
    placeholders.versions.resize(placeholders.extents.size(),
                                 is_current ? mark_as_unverified(version) : kPlaceholderVersion);
  }
  overwrite_bytes(chunk, placeholders);
}

ChunkRepairer::ChunkRepairer(Runtime& runtime, Store& store, const ClusterMap& map,
                             GroupChannels& channels, const PeerMonitor& monitor,
                             TailReader read_tail, VersionFilter can_adopt_version,
                             AdoptionHandler handle_adoption, CommitReader get_known_commit)
    : runtime_(runtime),
      store_(store),
      map_(map),
      channels_(channels),
      monitor_(monitor),
      read_tail_(std::move(read_tail)),
      can_adopt_version_(std::move(can_adopt_version)),
      handle_adoption_(std::move(handle_adoption)),
      get_known_commit_(std::move(get_known_commit)) {}

void ChunkRepairer::repair_chunk(ChunkId chunk, Callback<void> callback) {
  if (!callbacks_.contains(chunk)) ++corrupt_count_;
  if (!callback && waiting_.size() >= kMaxWaitingCount) return;
  const auto [entry, is_new] = callbacks_.try_emplace(chunk);
  // A repair that a caller awaits precedes the others. The store has usually queued it already.
  const bool is_promoted = callback && entry->second.empty() && std::erase(waiting_, chunk) > 0;
  if (is_new || is_promoted) waiting_.insert(callback ? waiting_.begin() : waiting_.end(), chunk);
  if (callback) entry->second.push_back(std::move(callback));
  start_waiting_repairs();
}

void ChunkRepairer::repair_for_read(ChunkId chunk, Callback<void> callback) {
  repair_chunk(chunk, std::move(callback));
  if (!unrepaired_chunks_.contains(chunk.inode)) return;
  std::erase(waiting_, chunk);
  Repair& repair = running_.try_emplace(chunk, Repair{.chunk = chunk}).first->second;
  if (repair.unasked_sources) return;
  const std::vector<TargetId> sources = list_sources(chunk.group);
  repair.unasked_sources.emplace(sources.begin(), sources.end());
  fetch_chunk(repair);
}

void ChunkRepairer::record_entry(const LogEntry& entry) {
  if (running_.empty()) return;
  for (LogEntry& part : split_by_chunk(entry)) {
    const auto repair = running_.find(get_affected_chunk(part.mutation));
    if (repair == running_.end()) continue;
    ChunkData& intact_parts = repair->second.intact_parts;
    if (!intact_parts.corrupt_ranges.empty()) apply_entry(part, intact_parts);
    repair->second.entries.push_back(std::move(part));
  }
}

void ChunkRepairer::start_waiting_repairs() {
  for (; !waiting_.empty() && running_.size() < kMaxRunningCount; waiting_.pop_front()) {
    fetch_chunk(running_[waiting_.front()] = {.chunk = waiting_.front()});
  }
}

void ChunkRepairer::retry_fetches() {
  std::vector<ChunkId> expired;
  for (const auto& [chunk, repair] : running_) {
    if (runtime_.get_time() >= repair.retry_time) expired.push_back(chunk);
  }
  for (const ChunkId chunk : expired) retry_fetch(chunk);
}

void ChunkRepairer::retry_fetch(ChunkId chunk) {
  // After an index miss, the chunk is assumed to exist.
  const Version version = store_.try_query([&] { return store_.get_chunk_version(chunk); })
                              .value_or(kIncompleteVersion);
  Repair& repair = running_.at(chunk);
  if (version == Version{}) {
    finish_repair(chunk, {});
  } else if (repair.unasked_sources ? !repair.unasked_sources->empty()
                                    : repair.attempt_count < kMaxAttemptCount) {
    fetch_chunk(repair);
  } else {
    SEAMFS_COVER("replication.repair_failed");
    finish_repair(chunk, make_error(EIO, "no replica has an intact copy of inode={} chunk={}",
                                    chunk.inode, chunk.index));
  }
}

void ChunkRepairer::check_unrepaired_chunk() {
  if (unrepaired_chunks_.empty() || std::exchange(is_checking_, true)) return;
  auto next = unrepaired_chunks_.upper_bound(checked_inode_);
  if (next == unrepaired_chunks_.end()) next = unrepaired_chunks_.begin();
  checked_inode_ = next->first;
  // A repair in progress has found the chunk corrupt again.
  if (callbacks_.contains(next->second)) {
    is_checking_ = false;
    return;
  }
  store_.read_intact_parts(next->second, [this](const Result<ChunkData>& data) {
    is_checking_ = false;
    if (data->corrupt_ranges.empty()) unrepaired_chunks_.erase(checked_inode_);
  });
}

std::vector<InodeId> ChunkRepairer::list_unrepaired_inodes() const {
  std::vector<InodeId> inodes;
  inodes.reserve(unrepaired_chunks_.size());
  for (const auto& [inode, chunk] : unrepaired_chunks_) inodes.push_back(inode);
  return inodes;
}

std::vector<TargetId> ChunkRepairer::list_sources(GroupId group) const {
  std::vector<TargetId> sources;
  if (const auto entry = map_.groups.find(group); entry != map_.groups.end()) {
    for (const TargetId target : list_holders(entry->second)) {
      if (!monitor_.is_suspected(target)) sources.push_back(target);
    }
  }
  return sources;
}

void ChunkRepairer::fetch_chunk(Repair& repair) {
  std::vector<TargetId> sources = list_sources(repair.chunk.group);
  if (auto& unasked = repair.unasked_sources; unasked && !unasked->empty()) {
    sources = {unasked->extract(unasked->begin()).value()};
  }
  repair.entries = read_tail_(repair.chunk);
  repair.route.reset();
  if (!sources.empty()) {
    const TargetId source = sources[repair.attempt_count % sources.size()];
    repair.route = channels_.open_route(source, repair.chunk.group);
  }
  ++repair.attempt_count;
  repair.retry_time = runtime_.get_time() + (repair.route ? kFetchTimeout : kRetryDelay);
  if (!repair.route) return;
  wire::GroupMessage& request = channels_.add_message(*repair.route);
  encode_chunk(repair.chunk, request.mutable_fetch());
  request.set_accepts_corrupt_ranges(true);
}

Status ChunkRepairer::handle_fetch(const Route& route, const wire::GroupMessage& request) {
  const auto chunk = decode_chunk(route.group, request.fetch());
  SEAMFS_RETURN_IF_ERROR(chunk);
  store_.read_intact_parts(
      *chunk, [this, route, accepts_corruption = request.accepts_corrupt_ranges(),
               known_commit = get_known_commit_(route.group, kMaxVersion)](Result<ChunkData> data) {
        exclude_unverified_bytes(*data);
        if (!is_issued_by_primary(data->version) ||
            (!accepts_corruption && !data->corrupt_ranges.empty())) {
          data = ChunkData{};
        }
        wire::GroupMessage& reply = channels_.add_message(route, *data);
        encode_version(data->version, reply.mutable_fetched_version());
        for (const ByteRange range : data->corrupt_ranges.list_ranges()) {
          encode_range(range, reply.add_corrupt_ranges());
        }
        encode_version(known_commit, reply.mutable_known_commit());
        for (const ExtentVersion& extent :
             std::span(data->extent_versions)
                 .first(std::min(data->extent_versions.size(), kMaxExtentVersionCount))) {
          wire::ExtentVersion& output = *reply.add_extent_versions();
          encode_range(extent.range, output.mutable_range());
          encode_version(extent.version, output.mutable_version());
        }
      });
  return {};
}

Status ChunkRepairer::handle_fetch_reply(const Route& route, const wire::GroupMessage& reply,
                                         MessagePayload payload) {
  const auto found = std::ranges::find_if(
      running_, [&](const auto& entry) { return entry.second.route == route; });
  if (found == running_.end()) return {};
  SEAMFS_RETURN_IF_ERROR(check_payload(found->first, payload));
  ChunkData copy{decode_version(reply.fetched_version()), std::move(payload.extents),
                 std::move(payload.writers), std::move(payload.versions)};
  for (const wire::Range& range : reply.corrupt_ranges()) {
    copy.corrupt_ranges.insert(decode_range(range));
  }
  for (const wire::ExtentVersion& extent : reply.extent_versions()) {
    copy.extent_versions.push_back(
        {decode_range(extent.range()), decode_version(extent.version())});
  }
  found->second.fetched_copy = copy;
  found->second.shared_commit =
      get_known_commit_(route.group, decode_version(reply.known_commit()));
  accept_copy(found->first, found->second.attempt_count, std::move(copy), /*is_local=*/false);
  return {};
}

void ChunkRepairer::accept_copy(ChunkId chunk, int attempt_count, ChunkData copy, bool is_local) {
  const auto found = running_.find(chunk);
  if (found == running_.end() || found->second.attempt_count != attempt_count) return;
  Repair& repair = found->second;
  const auto query_rows = [this, chunk] {
    std::ignore = store_.get_chunk_version(chunk);
    store_.prefetch_chunk(chunk, kWholeFile);
  };
  if (!store_.can_query(query_rows)) {
    return store_.load_index(query_rows, [=, this, copy = std::move(copy)]() mutable {
      accept_copy(chunk, attempt_count, std::move(copy), is_local);
    });
  }

  if (is_local) copy_shared_bytes(copy, repair.fetched_copy, repair.shared_commit);
  // Later entries are merged in memory: a crash between two appends would otherwise lose them.
  for (const LogEntry& entry : repair.entries) apply_entry(entry, copy);
  const Version version = copy.version;
  const Version local_version = store_.get_chunk_version(chunk);
  const bool is_adopted = version > local_version && can_adopt_version_(chunk.group, version);
  const bool is_usable = get_data_end(copy) > 0 && is_issued_by_primary(version) &&
                         (version == local_version || is_adopted);
  if (version == local_version && !is_local && SEAMFS_RULE("D2.repair")) {
    mark_lacking_bytes(copy, store_.list_written_ranges(chunk, kWholeFile, SIZE_MAX));
  }
  if (is_usable && !copy.corrupt_ranges.empty() && version == repair.intact_parts.version) {
    SEAMFS_COVER("replication.repair_merged_copies");
    overwrite_bytes(copy, make_payload(repair.intact_parts));
  }
  if (!is_usable || !copy.corrupt_ranges.empty()) {
    repair.route.reset();
    const bool may_supply_bytes = is_usable || !copy.extent_versions.empty();
    if (is_usable) repair.intact_parts = std::move(copy);
    if (may_supply_bytes && !is_local && !is_adopted) {
      return store_.read_intact_parts(chunk, [=, this](Result<ChunkData> data) {
        accept_copy(chunk, attempt_count, *std::move(data), /*is_local=*/true);
      });
    }
    if (repair.unasked_sources) return retry_fetch(chunk);
    repair.retry_time = runtime_.get_time() + (repair.attempt_count > 2 ? kRetryDelay : 0ms);
    return;
  }
  SEAMFS_COVER("replication.chunk_repaired");
  if (!map_.is_deleted(chunk.inode)) {
    if (!SEAMFS_RULE("R9.version")) copy.versions.clear();
    store_.append(make_chunk_replacement(chunk, version, make_payload(std::move(copy))), [] {});
  }
  if (is_adopted) {
    SEAMFS_COVER("replication.repair_adopted_newer_version");
    handle_adoption_(chunk.group);
  }
  ++repaired_count_;
  spdlog::warn("repaired inode={} chunk={} from a replica", chunk.inode, chunk.index);
  finish_repair(chunk, {});
}

void ChunkRepairer::finish_repair(ChunkId chunk, const Status& status) {
  if (!status) {
    if (!running_.at(chunk).unasked_sources) spdlog::error("{}", status.error().message);
    if (unrepaired_chunks_.size() < kMaxUnrepairedFileCount)
      unrepaired_chunks_[chunk.inode] = chunk;
  }
  running_.erase(chunk);
  runtime_.defer([callbacks = std::move(callbacks_.extract(chunk).mapped()), status]() mutable {
    for (Callback<void>& callback : callbacks) callback(status);
  });
  start_waiting_repairs();
}

}  // namespace seamfs::replication
