#pragma once

#include <vector>

#include "server/store/metadata_files.h"
#include "shared/common/buffer.h"
#include "shared/common/result.h"

namespace seamfs::store {

using SegmentId = uint64_t;

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;  // Includes removed segments that the device keeps for reuse.
};

// Numbered byte arrays on one disk. Methods require the runtime lock and do not block. Callbacks
// run under the lock, never from within the call, and in any order. Offsets and read sizes are
// multiples of the log's block size.
class SegmentDevice {
 public:
  struct SegmentInfo {
    SegmentId id = 0;
    uint64_t size = 0;
  };
  // Inspects the bytes of a read before its callback runs, possibly without the runtime lock.
  using Inspector = std::move_only_function<void(const Buffer&)>;

  virtual ~SegmentDevice() = default;

  // These are beside the segments, on the same disk.
  [[nodiscard]] virtual MetadataFiles& get_metadata_files() = 0;
  // Returns the segments of the previous process, ascending. Their contents are durable.
  [[nodiscard]] virtual std::vector<SegmentInfo> list_segments() = 0;
  // Durably creates a segment with arbitrary contents, such as those of a removed segment.
  // ENOSPC may be retried.
  virtual void allocate(SegmentId segment, uint64_t size, Callback<void> callback) = 0;
  // Takes effect before any later allocate(), but a crash may undo it. Ignores a missing segment.
  virtual void remove(SegmentId segment) = 0;
  // Writes the concatenation of `data`, a whole number of blocks, and succeeds once it is
  // durable. A crash before that leaves any mixture of old and new bytes in those blocks.
  virtual void write(SegmentId segment, uint64_t offset, BufferList data,
                     Callback<void> callback) = 0;
  // Returns exactly `size` bytes. `inspector` may be empty.
  virtual void read(SegmentId segment, uint64_t offset, uint64_t size, Inspector inspector,
                    Callback<Buffer> callback) = 0;
  // Durably gives the disk a new identity, and keeps the contents of the segments from `first` on
  // where remove() does not affect them. They must not be written again.
  virtual void record_loss(SegmentId first, Callback<void> callback) = 0;
  // Returns, once each, segments that another program has deleted, replaced or shortened. One call
  // checks the newest segments and a part of the others. Writes to a damaged segment that started
  // before the callback may be lost.
  virtual void check_segments(Callback<std::vector<SegmentId>> callback) = 0;
  // May be a fraction of a second out of date.
  [[nodiscard]] virtual DiskSpace get_space() const = 0;
};

}  // namespace seamfs::store
