#pragma once

#include <mutex>

#include "tools/copy/stores/in_place_copy.h"
#include "tools/copy/stores/local_entry.h"

namespace seamfs::copy {

// A file of a local file system. It has no versions, so any change counts as one of all bytes.
class LocalFile : public RegularFile, public LockFile {
 public:
  // Fails unless `entry` is a regular file. Waits for the break of another process's lease.
  static Result<std::unique_ptr<LocalFile>> open(const LocalEntry& entry, int flags);
  LocalFile(LocalEntry entry, std::string identity)
      : entry_(std::move(entry)), identity_(std::move(identity)) {}

  // Fails if this is a sparse file on a SeamFS mount, which rounds the holes.
  [[nodiscard]] Status check_holes_visible() const;

  [[nodiscard]] std::string get_identity() const override { return identity_; }
  Result<EntryStatus> get_status() override;
  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override;
  Result<RangeSet> list_data(ByteRange range, uint64_t unit) override;
  Status read(Piece& piece) override;
  Result<uint64_t> get_size() override;
  Status write(uint64_t offset, std::span<const std::byte> bytes) override;
  Status sync() override;
  Status resize(uint64_t size) override;
  void drop_cache(ByteRange range) override;
  Status set_lock(uint64_t slot, int type, bool is_blocking) override;

 private:
  [[nodiscard]] Result<std::string> make_token(const struct statx& status) const;
  // After this, a write that the caller's reads miss changes the times of `status`.
  Status expose_later_writes(const struct statx& status);

  LocalEntry entry_;
  std::string identity_;
  std::mutex mutex_;
  std::string synced_stamp_;  // Of the last expose_later_writes().
};

}  // namespace seamfs::copy
