#include "server/replication/commit/log_entry.h"

#include "shared/common/test_hooks.h"

namespace seamfs::replication {

std::vector<LogEntry> split_by_chunk(const LogEntry& entry) {
  if (entry.later_chunk_versions.empty()) return {entry};
  SEAMFS_COVER("replication.entry_split");
  const Mutation& mutation = entry.mutation;
  LogEntry header{entry.previous_version, mutation, entry.previous_chunk_version};
  header.mutation.extents.clear();
  header.mutation.writers.clear();
  header.mutation.versions.clear();
  std::vector<LogEntry> parts;
  for_each_chunk_run(mutation.extents, [&](uint64_t chunk_index, size_t begin, size_t end) {
    if (!parts.empty())
      header.previous_chunk_version = entry.later_chunk_versions.at(parts.size() - 1);
    Mutation& part = parts.emplace_back(header).mutation;
    part.chunk_index = chunk_index;
    for (size_t index = begin; index < end; ++index) {
      part.extents.push_back(mutation.extents[index]);
      part.writers.push_back(mutation.writers[index]);
      if (!mutation.versions.empty()) part.versions.push_back(mutation.versions[index]);
    }
  });
  if (!SEAMFS_RULE("R9.split")) parts.resize(1);
  return parts;
}

wire::LogEntry& send_entry(GroupChannels& channels, const Route& route, const LogEntry& entry) {
  const Mutation& mutation = entry.mutation;
  wire::LogEntry& output =
      *channels.add_message(route, mutation.extents, mutation.writers, mutation.versions)
           .mutable_entry();
  if (mutation.kind == Mutation::Kind::kTruncate) output.set_kind(wire::LogEntry::TRUNCATE);
  if (mutation.kind == Mutation::Kind::kSetGroupMetadata) output.set_kind(wire::LogEntry::MARKER);
  encode_version(mutation.version, output.mutable_version());
  encode_version(entry.previous_version, output.mutable_previous_version());
  encode_version(entry.previous_chunk_version, output.mutable_previous_chunk_version());
  output.mutable_later_chunk_versions()->Reserve(
      static_cast<int>(2 * entry.later_chunk_versions.size()));
  for (const Version version : entry.later_chunk_versions) {
    output.add_later_chunk_versions(version.epoch);
    output.add_later_chunk_versions(version.sequence);
  }
  output.set_stored_layout(mutation.stored_layout);
  output.set_space_account(mutation.space_account);
  output.set_file_metadata(mutation.file_metadata);
  output.set_keeps_data_version(mutation.keeps_data_version);
  output.set_inode(mutation.inode);
  output.set_chunk_index(mutation.chunk_index);
  output.set_truncate_size(mutation.truncate_size);
  output.set_size_floor(mutation.size_floor);
  output.set_modification_time_ns(mutation.modification_time_ns);
  return output;
}

Result<LogEntry> decode_entry(GroupId group, const wire::LogEntry& entry, MessagePayload payload) {
  const bool is_write = entry.kind() == wire::LogEntry::WRITE;
  const Version version = decode_version(entry.version());
  const Version previous_version = decode_version(entry.previous_version());
  if (!wire::LogEntry::Kind_IsValid(entry.kind()) || version <= previous_version ||
      entry.truncate_size() > kMaxFileBytes || is_write == payload.extents.empty()) {
    return make_error(EINVAL, "invalid log entry: kind={} epoch={} sequence={} extent_count={}",
                      static_cast<int>(entry.kind()), version.epoch, version.sequence,
                      payload.extents.size());
  }
  int chunk_count = 0;
  for_each_chunk_run(payload.extents, [&](uint64_t, size_t, size_t) { ++chunk_count; });
  const auto& versions = entry.later_chunk_versions();
  if (versions.size() != 2 * std::max(chunk_count - 1, 0) ||
      (is_write && get_chunk_index(payload.extents.front().offset) != entry.chunk_index())) {
    return make_error(EINVAL, "log entry and extents differ: chunk_index={} chunk_count={}",
                      entry.chunk_index(), chunk_count);
  }
  std::vector<Version> later_chunk_versions;
  later_chunk_versions.reserve(versions.size() / 2);
  for (int index = 0; index < versions.size(); index += 2) {
    later_chunk_versions.push_back({versions[index], versions[index + 1]});
  }
  Mutation mutation{.group = group,
                    .version = version,
                    .inode = entry.inode(),
                    .chunk_index = entry.chunk_index(),
                    .extents = std::move(payload.extents),
                    .writers = std::move(payload.writers),
                    .truncate_size = entry.truncate_size(),
                    .size_floor = entry.size_floor(),
                    .modification_time_ns = entry.modification_time_ns(),
                    .stored_layout = entry.stored_layout(),
                    .space_account = entry.space_account(),
                    .keeps_data_version = entry.keeps_data_version(),
                    .versions = std::move(payload.versions),
                    .file_metadata = entry.file_metadata()};
  if (entry.kind() == wire::LogEntry::TRUNCATE) mutation.kind = Mutation::Kind::kTruncate;
  if (entry.kind() == wire::LogEntry::MARKER) mutation.kind = Mutation::Kind::kSetGroupMetadata;
  return LogEntry{previous_version, std::move(mutation),
                  decode_version(entry.previous_chunk_version()), std::move(later_chunk_versions)};
}

Result<ChunkId> decode_chunk(GroupId group, const wire::ChunkAddress& chunk) {
  if (chunk.index() >= get_chunk_index(kMaxFileBytes)) {
    return make_error(EINVAL, "chunk_index={} is beyond the maximum file size", chunk.index());
  }
  return ChunkId{group, chunk.inode(), chunk.index()};
}

void encode_chunk(ChunkId chunk, wire::ChunkAddress* output) {
  output->set_inode(chunk.inode);
  output->set_index(chunk.index);
}

ChunkId get_affected_chunk(const Mutation& mutation) {
  const bool is_truncate = mutation.kind == Mutation::Kind::kTruncate;
  return {mutation.group, mutation.inode,
          is_truncate ? get_chunk_index(mutation.truncate_size) : mutation.chunk_index};
}

Mutation make_chunk_replacement(ChunkId chunk, Version version, MessagePayload payload) {
  return {.kind = Mutation::Kind::kReplaceChunk,
          .group = chunk.group,
          .version = version,
          .sets_group_version = false,
          .inode = chunk.inode,
          .chunk_index = chunk.index,
          .extents = std::move(payload.extents),
          .writers = std::move(payload.writers),
          .versions = std::move(payload.versions)};
}

Status check_payload(ChunkId chunk, const MessagePayload& payload) {
  for (const Extent& extent : payload.extents) {
    if (get_chunk_index(extent.offset) == chunk.index) continue;
    return make_error(EINVAL, "extent at offset={} is outside chunk_index={}", extent.offset,
                      chunk.index);
  }
  return {};
}

}  // namespace seamfs::replication
