#pragma once

#include "client/api/blocking_client.h"
#include "tools/copy/stores/in_place_copy.h"

namespace seamfs::copy {

// Returns the EntryStatus::identity of a regular file.
std::string make_cluster_identity(const FileLayout& layout);
// Fails with EIO if an accepted loss hides the size (R8).
Result<EntryStatus> make_entry_status(const FileAttributes& attributes);

// A file of a cluster. It reads saved bytes only, so it disturbs no writer.
class ClusterFile : public RegularFile, public LockFile {
 public:
  // `client` must outlive the file.
  static Result<std::unique_ptr<ClusterFile>> open(BlockingClient& client, const Path& path,
                                                   int flags, uint32_t mode, int max_symlink_count);
  ClusterFile(BlockingClient& client, HandleId handle) : client_(client), handle_(handle) {}
  ClusterFile(const ClusterFile&) = delete;
  ClusterFile& operator=(const ClusterFile&) = delete;
  ~ClusterFile() override;

  [[nodiscard]] InodeId get_inode() const { return layout_.inode; }
  [[nodiscard]] std::string get_identity() const override;
  Result<EntryStatus> get_status() override;
  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override;
  Status read(Piece& piece) override;
  Result<RangeSet> read_remaining_bytes(Piece& piece) override;
  Status save_writes() override;
  Result<uint64_t> get_size() override;
  Status write(uint64_t offset, std::span<const std::byte> bytes) override;
  Status sync() override { return client_.call(&Client::sync, handle_); }
  Status resize(uint64_t size) override;
  Status set_lock(uint64_t slot, int type, bool is_blocking) override;

 private:
  // Unless `lost_ranges` is null, these add to it instead of failing with EIO.
  Status read_piece(Piece& piece, RangeSet* lost_ranges);
  Result<RangeSet> list_saved_ranges(ByteRange range, RangeSet* lost_ranges);
  Status read_each_range(Piece& piece, Duration timeout, RangeSet& lost_ranges);
  Status read_saved_ranges(const Piece& piece, Duration timeout);

  BlockingClient& client_;
  HandleId handle_;
  FileLayout layout_;
  std::atomic<bool> has_locks_ = false;
};

}  // namespace seamfs::copy
