#include "server/store/catalog/catalog.h"

#include "server/store/fragment_digest.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

// Above the file sets of format 1.
constexpr FileSetId kFirstFileSet = uint64_t{1} << 32;

using ChunkKeys = absl::InlinedVector<RowKey, 64>;

FileState make_file_state(InodeId inode, const FileRow& file, const RowEraser& eraser) {
  const uint64_t stored_bytes = std::min(file.extension.stored_bytes, file.data_end);
  const bool is_unknown = stored_bytes == 0 && file.data_end > 0;
  const bool is_exact = !is_unknown && !eraser.may_have_dropped_chunks(file);
  const Version version = file.extension.properties.history.write_version;
  return {
      inode,
      file.data_end,
      file.size_floor,
      file.modification_time_ns,
      is_unknown ? kMaxFileBytes : stored_bytes,
      file.extension.properties.stored_layout,
      is_exact,
      file.extension.has_fragments ? Version() : version,
      file.extension.properties.history.metadata,
      is_exact ? file.extension.properties.history.chunk_digest : 0,
      file.extension.has_fragments ? EpochDigest{version.epoch, version.sequence} : EpochDigest()};
}

bool changes_chunks(const LogRecord& record) {
  return record.kind == RecordKind::kWrite || record.kind == RecordKind::kTruncate ||
         record.replaces_chunk();
}

void update_newest_fragments(FileRow& file, const LogRecord& record, Version version,
                             bool is_added) {
  Version& digest = file.extension.properties.history.write_version;
  if (!is_fragment_group(record.group) || version.epoch < digest.epoch) return;
  if (version.epoch > digest.epoch) digest = {version.epoch};
  const uint64_t hash = hash_fragment(record.chunk_index, version);
  digest.sequence += is_added ? hash : -hash;
}

bool is_empty(const FileRow& file) {
  const FileProperties& properties = file.extension.properties;
  return file.id == 0 && file.size_floor == 0 && file.modification_time_ns == 0 &&
         properties.stored_layout == 0 && properties.history.metadata.empty();
}

}  // namespace

Catalog::Catalog(StoreContext& context, SegmentTable& segments)
    : context_(context),
      group_rows_(context, TableTag::kGroups, 0),
      files_(context, TableTag::kFiles, context.options.row_cache_bytes / 8),
      chunks_(context, segments),
      eraser_(context, groups_, files_, chunks_) {}

void Catalog::load_state(FileId next_file_id) {
  next_file_id_ = next_file_id;
  chunks_.track_new_files(next_file_id);
  for (auto& [key, group] : group_rows_.scan({}, kMaxRowKey, SIZE_MAX)) {
    if (group.file_set == 0) group.file_set = key.primary;
    groups_[key.primary] = std::move(group);
  }
  eraser_.load_state();
}

void Catalog::prefetch_records(std::span<const LogRecord> records) {
  const LogRecord& first = records.front();
  while (records.size() > 1 && !changes_chunks(records.back()))
    records = records.first(records.size() - 1);
  prefetch_record(first);
  const FileRow* file = records.size() > 1 ? find_file(first.group, first.inode) : nullptr;
  if (file == nullptr) return;
  ChunkKeys keys;
  for (const LogRecord& record : records) {
    if (record.chunk_index >= file->get_end_index()) break;
    keys.push_back(file->get_chunk_key(record.chunk_index));
  }
  chunks_.prefetch_memory(keys);
  for (size_t index = 1; index < keys.size(); ++index)
    chunks_.prefetch_write(keys[index], records[index]);
}

std::vector<Version> Catalog::get_chunk_versions(GroupId group, InodeId inode,
                                                 std::span<const uint64_t> indexes) {
  std::vector<Version> versions(indexes.size());
  const FileRow* file = find_file(group, inode);
  if (file == nullptr) return versions;
  ChunkKeys keys;
  for (const uint64_t index : indexes) {
    if (index >= file->get_end_index()) break;
    keys.push_back(file->get_chunk_key(index));
  }
  chunks_.prefetch_memory(keys);
  for (size_t index = 0; index < keys.size(); ++index) {
    const ChunkRow* chunk = chunks_.find_chunk(keys[index]);
    if (chunk == nullptr) continue;
    versions[index] = chunk->version;
    chunk->extents.prefetch_memory();
  }
  return versions;
}

void Catalog::prefetch_memory(GroupId group, InodeId inode, std::span<const ByteRange> ranges) {
  const FileRow* file = find_file(group, inode);
  if (file == nullptr) return;
  ChunkKeys keys;
  for (const ByteRange range : ranges) {
    if (get_chunk_index(range.begin) >= file->get_end_index()) break;
    keys.push_back(file->get_chunk_key(get_chunk_index(range.begin)));
  }
  chunks_.prefetch_memory(keys);
  for (size_t index = 0; index < keys.size(); ++index) {
    const ChunkRow* chunk = chunks_.find_chunk(keys[index]);
    if (chunk != nullptr) chunk->extents.prefetch_offset(ranges[index].begin % kChunkBytes);
  }
}

void Catalog::prefetch_record(const LogRecord& record) {
  if (record.kind == RecordKind::kDeleteGroup || record.kind == RecordKind::kSetGroupMetadata) {
    return;
  }
  const auto group = groups_.find(record.group);
  const FileSetId file_set =
      group != groups_.end() ? group->second.file_set : kFirstFileSet + next_file_id_;
  const FileRow* file = files_.find({file_set, record.inode});
  const bool is_truncate = record.kind == RecordKind::kTruncate;
  const uint64_t index = is_truncate ? get_chunk_index(record.size_floor) : record.chunk_index;
  if (file == nullptr || !changes_chunks(record) || index >= file->get_end_index()) {
    return;
  }
  const RowKey key = file->get_chunk_key(index);
  if (record.kind == RecordKind::kWrite) return chunks_.prefetch_write(key, record);
  chunks_.prefetch_crop(key, is_truncate ? record.size_floor % kChunkBytes : 0);
  if (is_truncate) scan_truncated_chunks(*file, record.size_floor);
  if (is_truncate || (record.extents.empty() && index + 1 == file->get_end_index())) {
    find_data_end(*file, index);
  }
}

void Catalog::apply_record(const LogRecord& record, LogAddress payload_address,
                           uint64_t frame_sequence) {
  if (record.kind == RecordKind::kRelocation) return;
  chunks_.set_frame_sequence(frame_sequence);
  if (record.kind == RecordKind::kDeleteGroup) {
    if (const auto node = groups_.extract(record.group)) {
      eraser_.drop_file_set(node.mapped().file_set);
    }
    return group_rows_.erase({record.group});
  }
  const auto [entry, is_new] = groups_.try_emplace(record.group);
  GroupRow& group = entry->second;
  if (is_new) group.file_set = kFirstFileSet + next_file_id_++;
  // The records of one mutation have one version.
  const bool changes_group = is_new || record.kind == RecordKind::kSetGroupMetadata ||
                             (record.sets_group_version && record.version != group.version);
  group.apply_record(record);
  if (record.kind != RecordKind::kSetGroupMetadata) {
    apply_file_record({group.file_set, record.inode}, record, payload_address);
  }
  if (changes_group) group_rows_.replace({record.group}) = group;
}

void Catalog::apply_file_record(RowKey key, const LogRecord& record, LogAddress payload_address) {
  FileRow& file = files_.modify(key);
  if (is_empty(file)) eraser_.record_creation(record.inode);
  const bool has_stored_bytes = file.id == 0 || file.extension.stored_bytes > 0;
  const ChunkBalance balance = chunks_.get_balance();
  FileProperties& properties = file.extension.properties;
  if (record.kind == RecordKind::kSetFileState) {
    file.size_floor = record.size_floor;
    file.modification_time_ns = record.modification_time_ns;
    properties = {.history = {.write_version = record.version,
                              .chunk_digest = properties.history.chunk_digest}};
  } else if (record.kind == RecordKind::kSetLayout) {
    properties.stored_layout = record.size_floor;
  } else if (record.kind == RecordKind::kSetFileMetadata) {
    properties.history.metadata = record.group_metadata;
  } else if (record.replaces_chunk()) {
    replace_chunk(file, record, payload_address);
  } else {
    if (record.kind == RecordKind::kWrite) {
      write_chunk(file, record, payload_address);
      properties.history.write_version = std::max(properties.history.write_version, record.version);
    } else if (record.kind == RecordKind::kSetSizeFloor) {
      file.size_floor = record.size_floor;
    } else {
      truncate_file(file, record.size_floor, record.version);
    }
    file.modification_time_ns = std::max(file.modification_time_ns, record.modification_time_ns);
  }
  file.add_chunk_changes(balance, chunks_.get_balance(), has_stored_bytes);
  // Two chunks with such a version may differ.
  if (changes_chunks(record) && record.version.epoch == 0 && record.version.sequence != 0) {
    properties.history.chunk_digest = 0;
  }
  if (file.data_end == 0) eraser_.drop_chunks(file, 0);
  if (is_empty(file)) files_.erase(key);
}

void Catalog::write_chunk(FileRow& file, const LogRecord& record, LogAddress payload_address) {
  if (record.extents.empty()) return;
  if (file.id == 0) {
    file.id = next_file_id_++;
    file.extension.properties.history.chunk_digest = 1;
  }
  file.extension.has_fragments = is_fragment_group(record.group);
  const uint64_t index = record.chunk_index;
  const ChunkRow& chunk = chunks_.write_extents(
      file.get_chunk_key(index), index >= file.get_end_index(), record, payload_address);
  file.data_end = std::max(file.data_end, file.compute_data_end(index, chunk.get_end()));
}

void Catalog::replace_chunk(FileRow& file, const LogRecord& record, LogAddress payload_address) {
  if (record.chunk_index < file.get_end_index()) {
    const RowKey key = file.get_chunk_key(record.chunk_index);
    if (const ChunkRow* chunk = chunks_.find_chunk(key)) {
      update_newest_fragments(file, record, chunk->version, /*is_added=*/false);
      chunks_.erase_chunk(key, *chunk);
    }
  }
  if (!record.extents.empty()) {
    update_newest_fragments(file, record, record.version, /*is_added=*/true);
  }
  write_chunk(file, record, payload_address);
  if (record.chunk_index + 1 == file.get_end_index()) update_data_end(file, record.chunk_index);
}

void Catalog::truncate_file(FileRow& file, uint64_t size, Version version) {
  file.size_floor = size;
  if (size >= file.data_end) return;
  const ChunkRows truncated = scan_truncated_chunks(file, size);
  const RowKey boundary = file.get_chunk_key(get_chunk_index(size));
  const ChunkRow* chunk = chunks_.find_chunk(boundary);
  if (chunk != nullptr && chunk->get_end() > size % kChunkBytes) {
    chunks_.crop_chunk(boundary, size % kChunkBytes, version);
  }
  update_data_end(file, boundary.secondary);
  if (file.data_end == 0) return;
  // A small truncate needs no new run, which would stay in the file's row.
  if (truncated.size() <= context_.options.step_chunk_count &&
      std::ranges::none_of(truncated, [](const auto& row) { return row.second.is_paged(); })) {
    for (const auto& [key, row] : truncated) chunks_.erase_chunk(key, row);
    return;
  }
  SEAMFS_COVER("store.new_chunk_run");
  eraser_.drop_chunks(file, file.get_end_index());
  file.extension.later_runs.push_back({file.get_end_index(), next_file_id_++});
}

Catalog::ChunkRows Catalog::scan_truncated_chunks(const FileRow& file, uint64_t size) {
  return scan_chunks(file, get_chunk_index(size) + 1, context_.options.step_chunk_count + 1);
}

Catalog::ChunkRows Catalog::scan_chunks(const FileRow& file, uint64_t first_index, size_t max_count,
                                        bool may_omit_extents) {
  ChunkRows rows;
  while (first_index < file.get_end_index() && rows.size() < max_count) {
    const RowKey run_end = file.find_run(first_index).second;
    const RowKey end{run_end.primary, std::min(run_end.secondary, file.get_end_index())};
    std::ranges::move(chunks_.scan_chunks({end.primary, first_index}, end, max_count - rows.size(),
                                          may_omit_extents),
                      std::back_inserter(rows));
    first_index = end.secondary;
  }
  return rows;
}

uint64_t Catalog::find_data_end(const FileRow& file, uint64_t end_index) {
  while (end_index > 0) {
    const RowKey begin = file.find_run(end_index - 1).first;
    if (const auto last = chunks_.find_last_key(begin, {begin.primary, end_index})) {
      const ChunkRow* chunk = chunks_.find_chunk(*last);
      return file.compute_data_end(last->secondary, chunk != nullptr ? chunk->get_end() : 0);
    }
    end_index = begin.secondary;
  }
  return 0;
}

void Catalog::update_data_end(FileRow& file, uint64_t last_index) {
  const ChunkRow* chunk = chunks_.find_chunk(file.get_chunk_key(last_index));
  file.data_end = chunk != nullptr ? file.compute_data_end(last_index, chunk->get_end())
                                   : find_data_end(file, last_index);
}

const FileRow* Catalog::find_file(GroupId group, InodeId inode) {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return nullptr;
  return files_.find({entry->second.file_set, inode});
}

FileState Catalog::get_file_state(GroupId group, InodeId inode) {
  const FileRow* file = eraser_.is_dropped(inode) ? nullptr : find_file(group, inode);
  return file != nullptr ? make_file_state(inode, *file, eraser_) : FileState{inode};
}

std::vector<FileState> Catalog::list_files(GroupId group, InodeId first_inode, size_t max_count) {
  std::vector<FileState> files;
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return files;
  const FileSetId file_set = entry->second.file_set;
  const auto is_visible = [this](RowKey key) { return !eraser_.is_dropped(key.secondary); };
  for (const auto& [key, file] :
       files_.scan_selected({file_set, first_inode}, {file_set + 1}, max_count, is_visible)) {
    files.push_back(make_file_state(key.secondary, file, eraser_));
  }
  return files;
}

std::pair<RowKey, const ChunkRow*> Catalog::find_chunk(ChunkId chunk) {
  const FileRow* file = find_file(chunk.group, chunk.inode);
  if (file == nullptr || chunk.index >= file->get_end_index()) return {};
  const RowKey key = file->get_chunk_key(chunk.index);
  return {key, chunks_.find_chunk(key)};
}

const ChunkRow* Catalog::find_chunk(RowKey key) {
  const ChunkRow* chunk = eraser_.is_dropped(key) ? nullptr : chunks_.find_chunk(key);
  return chunk == nullptr || eraser_.is_dropped(chunk->inode) ? nullptr : chunk;
}

std::vector<ChunkInfo> Catalog::list_chunks(ChunkId first, size_t max_count,
                                            bool may_omit_extents) {
  std::vector<ChunkInfo> chunks;
  const FileRow* file = find_file(first.group, first.inode);
  if (file == nullptr || eraser_.is_dropped(first.inode)) return chunks;
  for (const auto& [key, chunk] : scan_chunks(*file, first.index, max_count, may_omit_extents)) {
    chunks.push_back({key.secondary, chunk.version});
  }
  return chunks;
}

uint64_t Catalog::get_change_count() const {
  return group_rows_.get_change_count() + files_.get_change_count() + chunks_.get_change_count() +
         eraser_.get_change_count() + scrub_rows_.get_change_count();
}

void Catalog::collect_changes(IndexBatch& batch) {
  chunks_.collect_changes(batch);
  eraser_.collect_changes(batch);
  files_.collect_changes(batch);
  group_rows_.collect_changes(batch);
  scrub_rows_.collect_changes(batch);
}

void Catalog::finish_checkpoint() {
  chunks_.finish_checkpoint();
  eraser_.finish_checkpoint();
  files_.finish_checkpoint();
  group_rows_.finish_checkpoint();
  scrub_rows_.finish_checkpoint();
}

}  // namespace seamfs::store
