#include "tools/copy/stores/cluster_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "client/api/batch_read.h"
#include "client/api/open_path.h"
#include "client/api/permissions.h"
#include "client/api/posix_types.h"
#include "shared/protocol/conversions.h"
#include "tools/copy/stores/cluster_changes.h"

namespace seamfs::copy {
namespace {

constexpr Duration kMinReadTimeout = std::chrono::seconds(2);
constexpr Duration kMaxReadTimeout = std::chrono::minutes(5);

}  // namespace

// The signature depends on the installation's key.
std::string make_cluster_identity(const FileLayout& layout) {
  return fmt::format("{}-{:016x}", layout.inode, layout.signature);
}

Result<EntryStatus> make_entry_status(const FileAttributes& attributes) {
  SEAMFS_RETURN_IF_ERROR(attributes.check_size());
  const wire::Inode& inode = attributes.inode;
  if (attributes.is_size_lower_bound) {
    return make_error(EIO,
                      "inode={} may have lost its end beyond size={}; `truncate -r FILE FILE` on a "
                      "mount confirms that size",
                      inode.id(), attributes.size);
  }
  EntryStatus status{.attributes = {.mode = inode.mode(),
                                    .uid = inode.uid(),
                                    .gid = inode.gid(),
                                    .modification_time_ns = inode.modification_time_ns(),
                                    .size = S_ISREG(inode.mode()) ? attributes.size : 0,
                                    .device_number = inode.device_number(),
                                    .is_protected = inode.is_protected(),
                                    .is_write_once = inode.is_write_once(),
                                    .is_sealed = inode.is_sealed(),
                                    .link_target = inode.symlink_target()},
                     .identity = make_cluster_identity(get_file_layout(inode)),
                     .inode_number = inode.id(),
                     .change_time_ns = inode.change_time_ns()};
  if (S_ISREG(inode.mode()) && inode.link_count() > 1) {
    status.attributes.link_group = status.identity;
  }
  for (const wire::ExtendedAttribute& attribute : inode.extended_attributes()) {
    if (attribute.name().starts_with("trusted.") && !is_root_user()) continue;
    status.attributes.extended_attributes[attribute.name()] = attribute.value();
  }
  status.stamp =
      fmt::format("{}-{}-{}-{}-{}", status.identity, attributes.size, inode.modification_time_ns(),
                  inode.change_time_ns(), inode.seal_revision());
  return status;
}

Result<std::unique_ptr<ClusterFile>> ClusterFile::open(BlockingClient& client, const Path& path,
                                                       int flags, uint32_t mode,
                                                       int max_symlink_count) {
  const auto handle = open_path(client, path.native(), flags | O_NOFOLLOW, mode, max_symlink_count);
  SEAMFS_RETURN_IF_ERROR(handle);
  auto file = std::make_unique<ClusterFile>(client, *handle);
  InodeId id = 0;
  client.run_exclusive([&](Client& locked) { id = locked.get_handle_inode(*handle); });
  const auto inode = client.call(&Client::get_inode, id);
  SEAMFS_RETURN_IF_ERROR(inode);
  file->layout_ = get_file_layout(*inode);
  return file;
}

ClusterFile::~ClusterFile() {
  if (has_locks_) {
    const auto request = make_lock_request(wire::FileLock::POSIX, handle_, F_UNLCK, 0, 0);
    std::ignore = client_.lock(handle_, *request);
  }
  std::ignore = client_.call(&Client::close, handle_);  // Every write that counts was synced.
}

std::string ClusterFile::get_identity() const { return make_cluster_identity(layout_); }

Result<EntryStatus> ClusterFile::get_status() {
  const auto attributes = client_.call(&Client::get_file_attributes, handle_);
  SEAMFS_RETURN_IF_ERROR(attributes);
  return make_entry_status(*attributes);
}

Result<ChangeList> ClusterFile::list_changes(ByteRange range, const std::string& token,
                                             uint64_t unit) {
  return list_cluster_changes(client_, handle_, layout_, range, token, unit);
}

Status ClusterFile::read(Piece& piece) { return read_piece(piece, nullptr); }

Result<RangeSet> ClusterFile::read_remaining_bytes(Piece& piece) {
  RangeSet lost_ranges;
  SEAMFS_RETURN_IF_ERROR(read_piece(piece, &lost_ranges));
  return lost_ranges;
}

Status ClusterFile::read_each_range(Piece& piece, Duration timeout, RangeSet& lost_ranges) {
  for (const ByteRange range : piece.written.list_ranges()) {
    for (const ByteRange part : list_units(RangeSet(range), kBlockBytes, range)) {
      Status status = read_saved_ranges({piece.range, piece.buffer, RangeSet(part)}, timeout);
      if (status) continue;
      if (status.error().code != EIO) return status;
      lost_ranges.insert(part);
      piece.written.erase(part);
    }
  }
  piece.fill_holes();
  return {};
}

Status ClusterFile::read_piece(Piece& piece, RangeSet* lost_ranges) {
  // A timeout means a truncate since the listing, or a slow or absent server.
  for (Duration timeout = kMinReadTimeout;; timeout = std::min(2 * timeout, kMaxReadTimeout)) {
    auto ranges = list_saved_ranges(piece.range, lost_ranges);
    SEAMFS_RETURN_IF_ERROR(ranges);
    piece.written = std::move(*ranges);
    piece.fill_holes();
    Status status = read_saved_ranges(piece, timeout);
    if (!status && status.error().code == EIO && lost_ranges != nullptr) {
      status = read_each_range(piece, timeout, *lost_ranges);
    }
    if (status || status.error().code != ETIMEDOUT) return status;
  }
}

Result<RangeSet> ClusterFile::list_saved_ranges(ByteRange range, RangeSet* lost_ranges) {
  RangeSet ranges;
  bool has_accepted_loss = false;
  for (ByteRange rest = range; !rest.empty();) {
    const auto listing =
        client_.call(&Client::list_written_ranges, handle_, rest, /*is_coherent=*/false);
    SEAMFS_RETURN_IF_ERROR(listing);
    for (const auto& entry : listing->entries) ranges.insert(decode_range(entry.range()));
    has_accepted_loss |= listing->has_accepted_loss;
    rest.begin = listing->listed_end;
  }
  if (!has_accepted_loss) return ranges;
  // A read fails with EIO for a hole that may be lost bytes (R8, D5).
  for (const ByteRange hole : ranges.list_gaps(range)) {
    const auto bytes = client_.call(&Client::read, handle_, hole);
    if (bytes) continue;
    if (bytes.error().code != EIO || lost_ranges == nullptr) return std::unexpected(bytes.error());
    lost_ranges->insert(hole);
  }
  return ranges;
}

Status ClusterFile::read_saved_ranges(const Piece& piece, Duration timeout) {
  // A larger request would be read in two passes.
  constexpr uint64_t kRequestBytes = 4 * kMiB;
  std::vector<seamfs_read_request> requests;
  for (const ByteRange range : piece.written.list_ranges()) {
    for (const ByteRange part : list_units(piece.written, kRequestBytes, range)) {
      requests.push_back({piece.get_bytes(part).data(), part.size(), part.begin});
    }
  }
  SEAMFS_RETURN_IF_ERROR(read_batch(client_, handle_, requests, timeout));
  for (const seamfs_read_request& request : requests) {
    SEAMFS_CHECK(std::cmp_equal(request.result, request.length), "offset={}", request.offset);
  }
  return {};
}

Status ClusterFile::save_writes() {
  SEAMFS_RETURN_IF_ERROR(
      client_.call(&Client::list_written_ranges, handle_, kWholeFile, /*is_coherent=*/true));
  return {};
}

Result<uint64_t> ClusterFile::get_size() {
  const auto status = get_status();
  SEAMFS_RETURN_IF_ERROR(status);
  return status->attributes.size;
}

Status ClusterFile::write(uint64_t offset, std::span<const std::byte> bytes) {
  return client_.write(handle_, offset, bytes);
}

Status ClusterFile::resize(uint64_t size) {
  return client_.call_for(get_own_process(), &Client::truncate_file, handle_, size);
}

Status ClusterFile::set_lock(uint64_t slot, int type, bool is_blocking) {
  auto request = make_lock_request(wire::FileLock::POSIX, handle_, type, slot, 1);
  SEAMFS_RETURN_IF_ERROR(request);
  request->set_is_blocking(is_blocking);
  request->mutable_lock()->set_process_id(getpid());
  has_locks_ = true;
  SEAMFS_RETURN_IF_ERROR(client_.lock(handle_, std::move(*request)));
  return {};
}

}  // namespace seamfs::copy
