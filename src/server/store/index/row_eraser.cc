#include "server/store/index/row_eraser.h"

namespace seamfs::store {
namespace {

// One step erases this much of a paged chunk.
constexpr uint64_t kErasedPageBytes = 4 * kPageBytes;

}  // namespace

RowEraser::RowEraser(StoreContext& context, const GroupRows& groups, IndexTable<FileRow>& files,
                     ChunkTable& chunks)
    : context_(context),
      groups_(groups),
      files_(files),
      chunks_(chunks),
      run_rows_(context, TableTag::kDroppedChunks, 0),
      file_set_rows_(context, TableTag::kDroppedFileSets, 0) {}

void RowEraser::load_state() {
  for (const auto& [key, row] : run_rows_.scan({}, kMaxRowKey, SIZE_MAX)) {
    runs_[key.primary].next = row.first_index;
  }
  for (const auto& row : file_set_rows_.scan({}, kMaxRowKey, SIZE_MAX)) {
    file_sets_.try_emplace(row.first.primary);
  }
}

void RowEraser::drop_chunks(FileRow& file, uint64_t first_index) {
  if (file.id == 0) return;
  std::vector<ChunkRun>& runs = file.extension.later_runs;
  for (; !runs.empty() && runs.back().first_index >= first_index; runs.pop_back()) {
    drop_run(runs.back().id, 0);
  }
  drop_run(runs.empty() ? file.id : runs.back().id, first_index);
  if (first_index > 0) return;
  file.id = 0;
  file.data_end = 0;
  file.extension.properties.history.chunk_digest = 0;
  file.extension = {.properties = std::move(file.extension.properties)};
}

void RowEraser::drop_run(FileId id, uint64_t first_index) {
  run_rows_.replace({id}).first_index = first_index;
  runs_[id] = {chunks_.get_frame_sequence(), first_index};
}

void RowEraser::drop_file_set(FileSetId file_set) {
  file_set_rows_.replace({file_set}) = true;
  file_sets_[file_set] = {chunks_.get_frame_sequence()};
}

void RowEraser::hide_inodes(const RangeSet& inodes) {
  ++hidden_count_;
  queue_inodes(inodes);
}

void RowEraser::drop_inodes(const RangeSet& inodes) {
  --hidden_count_;
  queue_inodes(inodes);
  if (!is_sweeping()) start_next_pass();
}

void RowEraser::start_next_pass() {
  swept_inodes_ = hidden_count_ == 0 ? std::exchange(queued_inodes_, {}) : RangeSet();
  swept_filter_ = hidden_count_ == 0 ? std::exchange(queued_filter_, nullptr) : nullptr;
}

void RowEraser::queue_inodes(const RangeSet& inodes) {
  for (const ByteRange range : inodes.list_ranges()) {
    for (const ByteRange gap : absent_inodes_.list_gaps(range)) queued_inodes_.insert(gap);
    absent_inodes_.insert(range);
  }
}

bool RowEraser::is_dropped(RowKey chunk) const {
  const auto run = runs_.find(chunk.primary);
  return run != runs_.end() && chunk.secondary >= run->second.next;
}

bool RowEraser::has_work() const { return !runs_.empty() || !file_sets_.empty() || is_sweeping(); }

// Chunks come first, because only they free space.
void RowEraser::run_step() {
  if (!runs_.empty()) return erase_chunks();
  if (!file_sets_.empty()) return erase_file_set();
  if (is_sweeping()) sweep_inodes();
}

// Alternates between the next range and the next files, so that the cost follows the shorter list.
void RowEraser::sweep_inodes() {
  std::vector<IndexTable<FileRow>::KeyedRow> dropped_files;
  auto group = groups_.lower_bound(next_group_);
  InodeId inode = group != groups_.end() && group->first == next_group_ ? next_inode_ : 0;
  const InodeId end = swept_filter_ ? UINT64_MAX : swept_inodes_.get_bounds().end;
  const size_t max_count = context_.options.step_chunk_count;
  for (size_t cost = 0; group != groups_.end() && cost < max_count; ++cost) {
    const FileSetId file_set = group->second.file_set;
    const std::optional<ByteRange> range =
        swept_filter_ ? ByteRange{inode, end} : swept_inodes_.find_first({inode, end});
    auto rows = files_.scan({file_set, range ? range->begin : end}, {file_set, end}, max_count);
    cost += rows.size();
    inode = rows.size() < max_count ? 0 : rows.back().first.secondary + 1;
    if (inode == 0) ++group;
    for (auto& row : rows) {
      if (is_swept(row.first.secondary)) dropped_files.push_back(std::move(row));
    }
  }
  if (context_.index_reader.is_probing()) return;
  chunks_.set_frame_sequence(0);
  for (auto& [key, file] : dropped_files) erase_file(key, std::move(file));
  next_group_ = group != groups_.end() ? group->first : 0;
  next_inode_ = inode;
  if (group == groups_.end()) start_next_pass();
}

void RowEraser::erase_file_set() {
  auto& [file_set, cursor] = *file_sets_.begin();
  const size_t max_count = context_.options.step_chunk_count;
  auto rows = files_.scan({file_set, cursor.next}, {file_set + 1}, max_count);
  if (context_.index_reader.is_probing()) return;
  chunks_.set_frame_sequence(cursor.frame_sequence);
  for (auto& [key, file] : rows) {
    erase_file(key, std::move(file));
    cursor.next = key.secondary + 1;
  }
  if (rows.size() == max_count) return;
  file_set_rows_.erase({file_set});
  file_sets_.erase(file_sets_.begin());
}

void RowEraser::erase_file(RowKey key, FileRow file) {
  drop_chunks(file, 0);
  files_.erase(key);
}

void RowEraser::erase_chunks() {
  const bool is_probing = context_.index_reader.is_probing();
  size_t remaining_count = context_.options.step_chunk_count;
  for (auto run = runs_.begin(); run != runs_.end() && remaining_count > 0;) {
    auto& [id, cursor] = *run;
    const auto rows = chunks_.scan_chunks({id, cursor.next}, {id + 1}, remaining_count);
    const auto owner = rows.empty() ? std::nullopt : find_owner(id, rows.front().second);
    for (const auto& [key, chunk] : rows) {
      const uint64_t size =
          chunk.is_paged() ? round_up(chunk.get_end(), kErasedPageBytes) - kErasedPageBytes : 0;
      if (chunk.is_paged()) chunks_.prefetch_crop(key, size);
      if (!is_probing) {
        SEAMFS_CHECK(!owner || files_.find(*owner)->get_chunk_key(key.secondary) != key,
                     "inode={} chunk_index={} is in use", chunk.inode, key.secondary);
        const ChunkBalance balance = chunks_.get_balance();
        chunks_.set_frame_sequence(cursor.frame_sequence);
        size > 0 ? chunks_.crop_chunk(key, size, chunk.version) : chunks_.erase_chunk(key, chunk);
        cursor.next = key.secondary + (size > 0 ? 0 : 1);
        if (owner)
          files_.modify(*owner).add_chunk_changes(balance, chunks_.get_balance(),
                                                  /*has_stored_bytes=*/true);
      }
      if (chunk.is_paged()) return;
    }
    if (rows.size() == remaining_count) return;
    remaining_count -= rows.size() + 1;
    if (!is_probing) run_rows_.erase({id});
    run = is_probing ? std::next(run) : runs_.erase(run);
  }
}

// File IDs ascend, so a lower one than that of the first run is from before the file was empty.
std::optional<RowKey> RowEraser::find_owner(FileId id, const ChunkRow& chunk) {
  const auto group = groups_.find(chunk.group);
  if (group == groups_.end()) return std::nullopt;
  const RowKey key{group->second.file_set, chunk.inode};
  const FileRow* file = files_.find(key);
  if (file == nullptr || file->extension.stored_bytes == 0 || id < file->id) return std::nullopt;
  return key;
}

uint64_t RowEraser::get_change_count() const {
  return run_rows_.get_change_count() + file_set_rows_.get_change_count();
}

void RowEraser::collect_changes(IndexBatch& batch) {
  run_rows_.collect_changes(batch);
  file_set_rows_.collect_changes(batch);
}

void RowEraser::finish_checkpoint() {
  run_rows_.finish_checkpoint();
  file_set_rows_.finish_checkpoint();
}

}  // namespace seamfs::store
