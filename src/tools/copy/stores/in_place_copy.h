#pragma once

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// An open file of a file system.
class RegularFile : public SourceFile {
 public:
  Result<std::string> read_all();

  virtual Result<uint64_t> get_size() = 0;
  // Lists the units in `range` that have written bytes.
  virtual Result<RangeSet> list_data(ByteRange range, uint64_t unit);
  virtual Status write(uint64_t offset, std::span<const std::byte> bytes) = 0;
  virtual Status sync() = 0;
  virtual Status resize(uint64_t size) = 0;
  // Makes the next read of the synced bytes in `range` reach the storage.
  virtual void drop_cache(ByteRange /*range*/) {}
};

// Returns the copy whose bytes are those of `file`.
std::unique_ptr<CopyData> make_in_place_copy(std::unique_ptr<RegularFile> file,
                                             CopyData::Traits traits);

}  // namespace seamfs::copy
