#pragma once

#include "shared/common/file_descriptor.h"
#include "tools/copy/stores/in_place_copy.h"

namespace seamfs::copy {

// Describes errno after a failure to `action` the local `path`.
std::unexpected<Error> make_system_error(std::string_view action, const Path& path);

// Returns the status of `descriptor`, or of `path` if it is negative.
Result<EntryStatus> get_local_status(const Path& path, int descriptor = -1);
bool is_on_seamfs_mount(const Path& path);

// A file of a local file system. It has no versions, so any change counts as one of all bytes.
class LocalFile : public RegularFile, public LockFile {
 public:
  static Result<std::unique_ptr<LocalFile>> open(const Path& path, int flags, uint32_t mode = 0);
  LocalFile(Path path, FileDescriptor descriptor, std::string identity)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        identity_(std::move(identity)) {}

  // Fails if this is a sparse file on a SeamFS mount, which rounds the holes.
  [[nodiscard]] Status check_holes_visible() const;

  [[nodiscard]] std::string get_identity() const override { return identity_; }
  Result<EntryStatus> get_status() override { return get_local_status(path_, descriptor_.get()); }
  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override;
  Status read(Piece& piece) override;
  Result<uint64_t> get_size() override;
  Status write(uint64_t offset, std::span<const std::byte> bytes) override;
  Status sync() override;
  Status resize(uint64_t size) override;
  void drop_cache(ByteRange range) override;
  Status set_lock(uint64_t slot, int type, bool is_blocking) override;

 private:
  [[nodiscard]] Result<RangeSet> list_data(ByteRange range, uint64_t unit) const;

  Path path_;
  FileDescriptor descriptor_;
  std::string identity_;
};

}  // namespace seamfs::copy
