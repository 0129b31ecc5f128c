#include "server/store/catalog.h"

namespace seamfs::store {
namespace {

constexpr size_t kScanRowCount = 256;

// Returns the key after all keys with this primary part.
RowKey get_end_key(uint64_t primary) { return {primary + 1, 0}; }

FileState make_file_state(InodeId inode, const FileRow& file) {
  return {inode, file.data_end, file.size_floor, file.modification_time_ns};
}

}  // namespace

Catalog::Catalog(StoreContext& context, SegmentTable& segments)
    : segments_(segments),
      groups_(context, TableTag::kGroups, context.options.row_cache_bytes / 8),
      files_(context, TableTag::kFiles, context.options.row_cache_bytes / 8),
      chunks_(context, TableTag::kChunks, context.options.row_cache_bytes / 4 * 3),
      deleted_file_rows_(context, TableTag::kDeletedFiles, 0) {}

void Catalog::load_state(FileId next_file_id) {
  next_file_id_ = next_file_id;
  for (const auto& row : deleted_file_rows_.scan({}, kMaxRowKey, SIZE_MAX)) {
    deleted_files_.try_emplace(row.first.primary);
  }
}

void Catalog::apply_record(const LogRecord& record, LogAddress payload_address,
                           uint64_t frame_sequence) {
  frame_sequence_ = frame_sequence;
  if (record.kind == RecordKind::kRelocation) return;
  if (record.kind == RecordKind::kDeleteGroup) return delete_group(record.group);
  GroupRow& group = groups_.modify({record.group});
  if (record.sets_group_version) group.version = record.version;
  if (record.kind == RecordKind::kSetGroupMetadata) {
    group.metadata = record.group_metadata;
  } else {
    apply_file_record(record, payload_address);
  }
}

void Catalog::apply_file_record(const LogRecord& record, LogAddress payload_address) {
  const RowKey key{record.group, record.inode};
  FileRow& file = files_.modify(key);
  if (file == FileRow{}) absent_inodes_.erase({record.inode, record.inode + 1});
  if (record.kind == RecordKind::kSetFileState) {
    file.size_floor = record.size_floor;
    file.modification_time_ns = record.modification_time_ns;
  } else if (record.kind == RecordKind::kReplaceChunk) {
    const RowKey chunk_key{file.id, record.chunk_index};
    if (const ChunkRow* chunk = chunks_.find(chunk_key)) erase_chunk(chunk_key, *chunk);
    write_chunk(file, record, payload_address);
    if (file.data_end <= get_chunk_range(record.chunk_index).end) update_data_end(file);
  } else {
    if (record.kind == RecordKind::kWrite) {
      write_chunk(file, record, payload_address);
    } else {
      truncate_file(file, record.size_floor, record.version);
    }
    file.modification_time_ns = std::max(file.modification_time_ns, record.modification_time_ns);
  }
  if (file == FileRow{}) files_.erase(key);
}

void Catalog::write_chunk(FileRow& file, const LogRecord& record, LogAddress payload_address) {
  if (record.extents.empty()) return;
  if (file.id == 0) file.id = next_file_id_++;
  const RowKey key{file.id, record.chunk_index};
  const uint64_t chunk_offset = get_chunk_range(record.chunk_index).begin;
  // A chunk beyond the end of the data is absent, which saves the index lookup.
  if (chunk_offset >= file.data_end) chunks_.erase(key);
  ChunkRow& chunk = chunks_.modify(key);
  chunk.group = record.group;
  chunk.inode = record.inode;
  chunk.version = record.version;
  for (const RecordExtent& extent : record.extents) {
    insert_extent(key, chunk, ExtentLocation::from_record(extent, payload_address));
    payload_address += extent.length;
  }
  file.data_end = std::max(file.data_end, chunk_offset + chunk.extents.get_end());
}

void Catalog::truncate_file(FileRow& file, uint64_t size, Version version) {
  file.size_floor = size;
  if (size >= file.data_end) return;
  const RowKey boundary{file.id, get_chunk_index(size)};
  const uint64_t kept_bytes = size % kChunkBytes;
  const ChunkRow* chunk = chunks_.find(boundary);
  const bool keeps_boundary =
      chunk != nullptr && !chunk->extents.find_overlapping({0, kept_bytes}).empty();
  if (keeps_boundary && chunk->extents.get_end() > kept_bytes) {
    ChunkRow& cropped = chunks_.modify(boundary);
    cropped.version = version;
    cropped.extents.erase({kept_bytes, kChunkBytes},
                          [this](const ExtentLocation& extent) { release_extent(extent); });
  }
  const RowKey first_dropped = keeps_boundary ? boundary.get_successor() : boundary;
  if (!chunks_.find_last_key({file.id, 0}, first_dropped)) return detach_chunks(file);
  uint64_t next_index = first_dropped.secondary;
  for (size_t erased_count = kScanRowCount; erased_count == kScanRowCount;) {
    erased_count = erase_chunks(file.id, next_index, kScanRowCount);
  }
  file.data_end = size;
  update_data_end(file);
}

// `file.data_end` must be an upper bound of the last chunk's offset.
void Catalog::update_data_end(FileRow& file) {
  const RowKey end{file.id, get_chunk_index(file.data_end) + 1};
  const std::optional<RowKey> last = chunks_.find_last_key({file.id, 0}, end);
  const ChunkRow* chunk = last ? chunks_.find(*last) : nullptr;
  if (chunk != nullptr) {
    file.data_end = get_chunk_range(last->secondary).begin + chunk->extents.get_end();
  } else {
    file.id = 0;
    file.data_end = 0;
  }
}

void Catalog::delete_group(GroupId group) {
  delete_group_files(group, RangeSet({0, UINT64_MAX}));
  groups_.erase({group});
}

void Catalog::delete_files(const RangeSet& inodes) {
  RangeSet new_inodes;
  for (const ByteRange range : inodes.list_ranges()) {
    for (const ByteRange gap : absent_inodes_.list_gaps(range)) new_inodes.insert(gap);
    absent_inodes_.insert(range);
  }
  if (new_inodes.empty()) return;
  frame_sequence_ = 0;  // The caller repeats the deletion after a crash.
  for (const GroupId group : list_groups()) delete_group_files(group, new_inodes);
}

// Alternates between the next range and the next file, so that the cost follows the shorter list.
void Catalog::delete_group_files(GroupId group, const RangeSet& inodes) {
  ByteRange window = inodes.get_bounds();
  while (const std::optional<ByteRange> range = inodes.find_first(window)) {
    auto rows = files_.scan({group, range->begin}, {group, window.end}, 1);
    if (rows.empty()) return;
    auto& [key, file] = rows.front();
    window.begin = key.secondary + 1;
    if (!inodes.contains_value(key.secondary)) continue;
    detach_chunks(file);
    files_.erase(key);
  }
}

void Catalog::detach_chunks(FileRow& file) {
  if (file.id == 0) return;
  deleted_file_rows_.modify({file.id}) = true;
  deleted_files_[file.id] = {.frame_sequence = frame_sequence_};
  file.id = 0;
  file.data_end = 0;
}

void Catalog::erase_deleted_chunks(size_t max_count) {
  while (max_count > 0 && has_deleted_chunks()) {
    auto& [id, file] = *deleted_files_.begin();
    frame_sequence_ = file.frame_sequence;
    const size_t erased_count = erase_chunks(id, file.next_chunk_index, max_count);
    if (erased_count == max_count) return;
    deleted_file_rows_.erase({id});
    deleted_files_.erase(deleted_files_.begin());
    max_count -= erased_count + 1;
  }
}

size_t Catalog::erase_chunks(FileId id, uint64_t& next_index, size_t max_count) {
  const auto rows = chunks_.scan({id, next_index}, get_end_key(id), max_count);
  for (const auto& [key, chunk] : rows) {
    erase_chunk(key, chunk);
    next_index = key.secondary + 1;
  }
  return rows.size();
}

void Catalog::erase_chunk(RowKey key, const ChunkRow& chunk) {
  for (const ExtentLocation& extent : chunk.extents.get_extents()) release_extent(extent);
  chunks_.erase(key);
}

void Catalog::relocate_extent(RowKey chunk, const ExtentLocation& copy) {
  frame_sequence_ = SegmentTable::kNotLogged;
  insert_extent(chunk, chunks_.modify(chunk), copy);
}

void Catalog::insert_extent(RowKey key, ChunkRow& chunk, const ExtentLocation& extent) {
  const SegmentId segment = get_segment(extent.address);
  segments_.add_live_bytes(segment, extent.length);
  if (std::exchange(chunk.listed_segment, segment) != segment) segments_.add_chunk(segment, key);
  chunk.extents.insert(extent, [this](const ExtentLocation& old) { release_extent(old); });
  ++inserted_extent_count_;
}

void Catalog::release_extent(const ExtentLocation& extent) {
  segments_.remove_live_bytes(get_segment(extent.address), extent.length, frame_sequence_);
}

std::vector<GroupId> Catalog::list_groups() {
  std::vector<GroupId> groups;
  for (const auto& row : groups_.scan({}, kMaxRowKey, SIZE_MAX)) {
    groups.push_back(row.first.primary);
  }
  return groups;
}

FileRow Catalog::get_file(GroupId group, InodeId inode) {
  const FileRow* file = files_.find({group, inode});
  return file != nullptr ? *file : FileRow{};
}

FileState Catalog::get_file_state(GroupId group, InodeId inode) {
  return make_file_state(inode, get_file(group, inode));
}

std::vector<FileState> Catalog::list_files(GroupId group, InodeId first_inode, size_t max_count) {
  std::vector<FileState> files;
  for (const auto& [key, file] : files_.scan({group, first_inode}, get_end_key(group), max_count)) {
    files.push_back(make_file_state(key.secondary, file));
  }
  return files;
}

const ChunkRow* Catalog::find_chunk(ChunkId chunk) {
  const FileRow file = get_file(chunk.group, chunk.inode);
  if (file.id == 0 || chunk.index > get_chunk_index(file.data_end - 1)) return nullptr;
  return chunks_.find({file.id, chunk.index});
}

const ChunkRow* Catalog::find_chunk(RowKey key) {
  return deleted_files_.contains(key.primary) ? nullptr : chunks_.find(key);
}

std::vector<ChunkInfo> Catalog::list_chunks(ChunkId first, size_t max_count) {
  const FileId id = get_file(first.group, first.inode).id;
  std::vector<ChunkInfo> chunks;
  for (const auto& [key, chunk] : chunks_.scan({id, first.index}, get_end_key(id), max_count)) {
    chunks.push_back({key.secondary, chunk.version});
  }
  return chunks;
}

std::vector<RowKey> Catalog::list_chunk_keys(RowKey first, size_t max_count) {
  std::vector<RowKey> keys;
  for (const auto& row : chunks_.scan(first, kMaxRowKey, max_count)) keys.push_back(row.first);
  return keys;
}

uint64_t Catalog::get_change_count() const {
  return groups_.get_changed_count() + files_.get_changed_count() + chunks_.get_changed_count() +
         deleted_file_rows_.get_changed_count() + inserted_extent_count_;
}

void Catalog::collect_changes(IndexBatch& batch) {
  chunks_.collect_changes(batch);
  deleted_file_rows_.collect_changes(batch);
  files_.collect_changes(batch);
  groups_.collect_changes(batch);
  inserted_extent_count_ = 0;
}

void Catalog::finish_checkpoint() {
  chunks_.finish_checkpoint();
  deleted_file_rows_.finish_checkpoint();
  files_.finish_checkpoint();
  groups_.finish_checkpoint();
}

}  // namespace seamfs::store
