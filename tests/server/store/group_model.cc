#include "server/store/group_model.h"

#include <algorithm>

namespace seamfs {
namespace {

// Returns the file offset after the chunk's last byte, or 0 if it has none.
uint64_t find_data_end(uint64_t chunk_index, const GroupModel::Chunk& chunk) {
  const auto last = std::find_if(chunk.cells.rbegin(), chunk.cells.rend(), std::identity());
  if (last == chunk.cells.rend()) return 0;
  return GroupModel::get_window(chunk_index).begin + (chunk.cells.rend() - last);
}

void truncate_file(GroupModel::File& file, const Mutation& mutation) {
  file.size_floor = mutation.truncate_size;
  for (auto& [index, chunk] : file.chunks) {
    if (find_data_end(index, chunk) <= mutation.truncate_size) continue;
    const ByteRange kept = GroupModel::get_window(index).intersect({0, mutation.truncate_size});
    std::fill(chunk.cells.begin() + kept.size(), chunk.cells.end(), 0);
    chunk.version = mutation.version;
  }
  std::erase_if(file.chunks,
                [](const auto& entry) { return find_data_end(entry.first, entry.second) == 0; });
}

void write_chunk(GroupModel::File& file, const Mutation& mutation) {
  if (mutation.extents.empty()) return;
  GroupModel::Chunk& chunk = file.chunks[mutation.chunk_index];
  chunk.version = mutation.version;
  write_cells(mutation.extents, mutation.writers,
              GroupModel::get_window(mutation.chunk_index).begin, chunk.cells);
}

}  // namespace

ByteRange GroupModel::get_window(uint64_t chunk_index) {
  const ByteRange chunk = get_chunk_range(chunk_index);
  const uint64_t begin = chunk_index % 2 == 0 ? chunk.begin : chunk.end - kWindowBytes;
  return {begin, begin + kWindowBytes};
}

void GroupModel::apply_mutation(const Mutation& mutation) {
  if (mutation.sets_group_version) version = mutation.version;
  File& file = files[mutation.inode];
  switch (mutation.kind) {
    case Mutation::Kind::kWrite:
      write_chunk(file, mutation);
      file.modification_time_ns =
          std::max(file.modification_time_ns, mutation.modification_time_ns);
      break;
    case Mutation::Kind::kTruncate:
      truncate_file(file, mutation);
      break;
    case Mutation::Kind::kReplaceChunk:
      file.chunks.erase(mutation.chunk_index);
      write_chunk(file, mutation);
      break;
    case Mutation::Kind::kSetFileState:
      file.size_floor = mutation.size_floor;
      file.modification_time_ns = mutation.modification_time_ns;
      break;
    case Mutation::Kind::kSetGroupMetadata:
      metadata = mutation.group_metadata;
      break;
  }
  if (file.chunks.empty() && file.size_floor == 0 && file.modification_time_ns == 0) {
    files.erase(mutation.inode);
  }
}

void GroupModel::delete_files(const RangeSet& inodes) {
  std::erase_if(files,
                [&](const auto& entry) { return inodes.contains({entry.first, entry.first + 1}); });
}

std::vector<FileState> GroupModel::list_files() const {
  std::vector<FileState> states;
  for (const auto& [inode, file] : files) {
    const auto last = file.chunks.rbegin();
    const uint64_t data_end = file.chunks.empty() ? 0 : find_data_end(last->first, last->second);
    states.push_back({inode, data_end, file.size_floor, file.modification_time_ns});
  }
  return states;
}

const GroupModel::Chunk& GroupModel::get_chunk(InodeId inode, uint64_t chunk_index) const {
  static const Chunk kEmptyChunk;
  const auto file = files.find(inode);
  if (file == files.end() || !file->second.chunks.contains(chunk_index)) return kEmptyChunk;
  return file->second.chunks.at(chunk_index);
}

void write_cells(const ExtentList& extents, const std::vector<SessionId>& writers, uint64_t offset,
                 std::vector<Cell>& cells) {
  for (size_t index = 0; index < extents.size(); ++index) {
    const Extent& extent = extents[index];
    SEAMFS_CHECK((ByteRange{offset, offset + cells.size()}.contains(extent.get_range())));
    const SessionId writer = writers.at(index);
    std::ranges::transform(
        extent.data.get_bytes(), cells.begin() + (extent.offset - offset),
        [writer](std::byte byte) { return writer << 8 | static_cast<Cell>(byte); });
  }
}

}  // namespace seamfs
