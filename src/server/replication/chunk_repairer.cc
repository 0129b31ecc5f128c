#include "server/replication/chunk_repairer.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxRunningCount = 8;
constexpr size_t kMaxWaitingCount = 65536;  // The next scrub finds the rest again.
constexpr int kMaxAttemptCount = 12;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kRetryDelay = 250ms;

// Returns `chunk` after a write or a truncate.
MessagePayload apply_mutation(const MessagePayload& chunk, const Mutation& mutation) {
  std::map<uint64_t, std::pair<Extent, SessionId>> extents_by_offset;
  RangeSet overwritten;
  if (mutation.kind == Mutation::Kind::kTruncate)
    overwritten.insert({mutation.truncate_size, UINT64_MAX});
  for (size_t index = 0; index < mutation.extents.size(); ++index) {
    overwritten.insert(mutation.extents[index].get_range());
    extents_by_offset[mutation.extents[index].offset] = {mutation.extents[index],
                                                         mutation.writers[index]};
  }
  for (size_t index = 0; index < chunk.extents.size(); ++index) {
    for (const ByteRange range : overwritten.list_gaps(chunk.extents[index].get_range())) {
      extents_by_offset[range.begin] = {chunk.extents[index].crop(range), chunk.writers[index]};
    }
  }
  MessagePayload result;
  for (auto& [offset, written] : extents_by_offset) {
    result.extents.push_back(std::move(written.first));
    result.writers.push_back(written.second);
  }
  return result;
}

}  // namespace

ChunkRepairer::ChunkRepairer(Runtime& runtime, Store& store, const ClusterMap& map,
                             GroupChannels& channels, const PeerMonitor& monitor,
                             TailReader read_tail, VersionFilter can_adopt_version)
    : runtime_(runtime),
      store_(store),
      map_(map),
      channels_(channels),
      monitor_(monitor),
      read_tail_(std::move(read_tail)),
      can_adopt_version_(std::move(can_adopt_version)) {}

void ChunkRepairer::repair_chunk(ChunkId chunk, Callback<void> callback) {
  if (!callbacks_.contains(chunk)) ++corrupt_count_;
  if (!callback && waiting_.size() >= kMaxWaitingCount) return;
  const auto [entry, is_new] = callbacks_.try_emplace(chunk);
  if (is_new) waiting_.insert(callback ? waiting_.begin() : waiting_.end(), chunk);
  if (callback) entry->second.push_back(std::move(callback));
  start_waiting_repairs();
}

void ChunkRepairer::record_entry(const LogEntry& entry) {
  if (running_.empty()) return;
  for (LogEntry& part : split_by_chunk(entry)) {
    const auto repair = running_.find(get_affected_chunk(part.mutation));
    if (repair != running_.end()) repair->second.entries.push_back(std::move(part));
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
  for (const ChunkId chunk : expired) {
    Version version;
    if (!store_.can_query([&] { version = store_.get_chunk_version(chunk); })) {
      version = kIncompleteVersion;  // The chunk is assumed to exist.
    }
    if (version == Version{}) {
      finish_repair(chunk, {});
    } else if (running_.at(chunk).attempt_count < kMaxAttemptCount) {
      fetch_chunk(running_.at(chunk));
    } else {
      SEAMFS_COVER("replication.repair_failed");
      finish_repair(chunk, make_error(EIO, "no replica has an intact copy of inode={} chunk={}",
                                      chunk.inode, chunk.index));
    }
  }
}

void ChunkRepairer::fetch_chunk(Repair& repair) {
  std::vector<TargetId> sources;
  if (const auto group = map_.groups.find(repair.chunk.group); group != map_.groups.end()) {
    for (const TargetId target : list_holders(group->second)) {
      if (!monitor_.is_suspected(target)) sources.push_back(target);
    }
  }
  repair.entries = read_tail_(repair.chunk);
  repair.route.reset();
  if (!sources.empty()) {
    const TargetId source = sources[repair.attempt_count % sources.size()];
    repair.route = channels_.open_route(source, repair.chunk.group);
  }
  ++repair.attempt_count;
  repair.retry_time = runtime_.get_time() + (repair.route ? kFetchTimeout : kRetryDelay);
  if (repair.route)
    encode_chunk(repair.chunk, channels_.add_message(*repair.route).mutable_fetch());
}

Status ChunkRepairer::handle_fetch(const Route& route, const wire::ChunkAddress& address) {
  const auto chunk = decode_chunk(route.group, address);
  SEAMFS_RETURN_IF_ERROR(chunk);
  store_.read(*chunk, get_chunk_range(chunk->index), [this, route](Result<ChunkData> data) {
    if (!data || data->version == kIncompleteVersion) data = ChunkData{};
    wire::GroupMessage& reply = channels_.add_message(route, data->extents, data->writers);
    encode_version(data->version, reply.mutable_fetched_version());
  });
  return {};
}

Status ChunkRepairer::handle_fetch_reply(const Route& route, Version version,
                                         MessagePayload payload) {
  const auto found = std::ranges::find_if(
      running_, [&](const auto& entry) { return entry.second.route == route; });
  if (found == running_.end()) return {};
  const ChunkId chunk = found->first;
  Repair& repair = found->second;
  SEAMFS_RETURN_IF_ERROR(check_payload(chunk, payload));
  const auto query_version = [this, chunk] { std::ignore = store_.get_chunk_version(chunk); };
  if (!store_.can_query(query_version)) {
    store_.load_index(query_version,
                      [this, route, version, payload = std::move(payload)]() mutable {
                        std::ignore = handle_fetch_reply(route, version, std::move(payload));
                      });
    return {};
  }

  // Later entries are merged in memory: a crash between two appends would otherwise lose them.
  for (const LogEntry& entry : repair.entries) {
    const bool is_truncate = entry.mutation.kind == Mutation::Kind::kTruncate;
    const uint64_t end = payload.extents.empty() ? 0 : payload.extents.back().get_range().end;
    if (entry.previous_chunk_version != version ||
        (is_truncate && end <= entry.mutation.truncate_size))
      continue;
    SEAMFS_COVER("replication.repair_merged_write");
    payload = apply_mutation(payload, entry.mutation);
    version = payload.extents.empty() ? Version{} : entry.mutation.version;
  }
  const Version local_version = store_.get_chunk_version(chunk);
  const bool is_adopted = version > local_version && can_adopt_version_(chunk.group, version);
  if (payload.extents.empty() || (version != local_version && !is_adopted)) {
    repair.route.reset();
    repair.retry_time = runtime_.get_time() + (repair.attempt_count > 2 ? kRetryDelay : 0ms);
    return {};
  }
  SEAMFS_COVER("replication.chunk_repaired");
  if (is_adopted) SEAMFS_COVER("replication.repair_adopted_newer_version");
  if (!map_.is_deleted(chunk.inode)) {
    store_.append(make_chunk_replacement(chunk, version, std::move(payload)), [] {});
  }
  ++repaired_count_;
  spdlog::warn("repaired inode={} chunk={} from a replica", chunk.inode, chunk.index);
  finish_repair(chunk, {});
  return {};
}

void ChunkRepairer::finish_repair(ChunkId chunk, const Status& status) {
  if (!status) spdlog::error("{}", status.error().message);
  running_.erase(chunk);
  runtime_.defer([callbacks = std::move(callbacks_.extract(chunk).mapped()), status]() mutable {
    for (Callback<void>& callback : callbacks) callback(status);
  });
  start_waiting_repairs();
}

}  // namespace seamfs::replication
