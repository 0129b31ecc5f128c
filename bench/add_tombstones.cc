// Edits a metadata backup as if 2 * COUNT more files had been created, and every other one deleted.
// The remaining ones get no records. deletions.py runs it.
//
// Usage: add_tombstones BACKUP_FILE COUNT

#include <fmt/format.h>

#include <fstream>
#include <span>
#include <sstream>

#include "manager/service/files/inode_table.h"
#include "manager/service/recovery/metadata_image.h"
#include "shared/cluster/checksummed_frame.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

constexpr int kRecordsPerFrame = 1000;
// Above the revisions that the disks have seen since the backup, so that the recovery is exact.
constexpr Revision kAddedRevisionCount = 1'000'000;

void add_tombstones(uint64_t count, MetadataImage& image) {
  const InodeId first = (image.head.last_inode() / kInodesPerPage + 1) * kInodesPerPage;
  const InodeId end = first + 2 * count;
  FileStateTable files;
  for (InodeId page_start = first; page_start < end; page_start += kInodesPerPage) {
    wire::MapUpdate update;
    for (InodeId id = page_start; id < std::min(end, page_start + kInodesPerPage); id += 2) {
      encode_range({id, id + 1}, update.add_deleted_inodes());
    }
    files.apply_update(update);
    image.put_record(keys::make_key(keys::kTombstone, page_start),
                     make_tombstone_record(files, page_start / kInodesPerPage));
  }
  image.head.set_last_inode(end);
  image.head.set_revision(image.head.revision() + kAddedRevisionCount);
}

std::string encode_backup(const MetadataImage& image) {
  std::string bytes;
  for (auto record = image.records.begin(); record != image.records.end();) {
    wire::BackupPage page;
    page.set_offset(bytes.size());
    page.set_head(image.head.SerializeAsString());
    for (; record != image.records.end() && page.records_size() < kRecordsPerFrame; ++record) {
      wire::BackupPage::Record& entry = *page.add_records();
      entry.set_key(record->first);
      entry.set_value(record->second);
    }
    page.set_is_consistent(record == image.records.end());
    bytes += encode_checksummed_frame(page);
  }
  return bytes;
}

}  // namespace
}  // namespace seamfs

int main(int argument_count, char** argument_values) {
  const std::span arguments(argument_values, argument_count);
  if (arguments.size() != 3) {
    fmt::print(stderr, "usage: add_tombstones BACKUP_FILE COUNT\n");
    return 2;
  }
  std::stringstream contents;
  contents << std::ifstream(arguments[1]).rdbuf();
  seamfs::BackupDecoder decoder;
  decoder.append_bytes(contents.str());
  auto image = decoder.take_image();
  if (!image) {
    fmt::print(stderr, "{}\n", image.error().message);
    return 1;
  }
  seamfs::add_tombstones(std::stoull(arguments[2]), *image);
  return std::ofstream(arguments[1]) << seamfs::encode_backup(*image) << std::flush ? 0 : 1;
}
