#include "server/store/log/segment_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

namespace seamfs::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSegmentSuffix = ".segment";
constexpr std::string_view kRemovedSuffix = ".free";
constexpr size_t kMaxOpenFileCount = 128;
// Exceeds the spare segments plus those that the writes in progress can span.
constexpr size_t kSyncedSegmentCount = 24;
constexpr size_t kCheckedSegmentCount = 4096;
constexpr Duration kRemovedFileLifetime = std::chrono::seconds(20);
// Segments leave this much of the file system to the index.
constexpr uint64_t kIndexHeadroomBytes = 32 * kMiB;

}  // namespace

Result<std::vector<SegmentDevice::SegmentInfo>> SegmentFiles::load_segments() {
  is_direct_ = detect_direct_io();
  const auto paths = list_directory(directory_.get_path());
  SEAMFS_RETURN_IF_ERROR(paths);
  std::vector<SegmentDevice::SegmentInfo> segments;
  for (const fs::path& path : *paths) {
    const std::optional<SegmentId> id = parse_file_number(path);
    if (id && path.extension() == kRemovedSuffix) add_removed_file(path);
    if (!id || path.extension() != kSegmentSuffix) continue;
    identities_[*id] = identify_file(*id);
    segments.push_back({*id, identities_[*id].size});
    if (identities_[*id].inode == 0) return make_file_error(errno, "measure", path);
  }
  std::ranges::sort(segments, {}, &SegmentDevice::SegmentInfo::id);
  for (size_t count = std::min(segments.size(), kSyncedSegmentCount); count > 0; --count) {
    const auto file = open_segment(segments[segments.size() - count].id);
    SEAMFS_RETURN_IF_ERROR(file);
    SEAMFS_RETURN_IF_ERROR((*file)->sync());
  }
  SEAMFS_RETURN_IF_ERROR(directory_.sync());
  measure_space();
  return segments;
}

// tmpfs accepts O_DIRECT but copies all the same, so an aligned copy would only add cost.
bool SegmentFiles::detect_direct_io() const {
  struct statfs statistics{};
  if (fstatfs(directory_.get_descriptor(), &statistics) == 0 && statistics.f_type == TMPFS_MAGIC) {
    return false;
  }
  const fs::path path = directory_.get_path() / "probe";
  const Result<PosixFile> file = PosixFile::open(path, O_RDWR | O_CREAT | O_DIRECT);
  unlink(path.c_str());
  return file || file.error().code != EINVAL;
}

SegmentFiles::FileIdentity SegmentFiles::identify_file(SegmentId segment) const {
  struct stat attributes{};
  if (stat(directory_.get_numbered_path(segment, kSegmentSuffix).c_str(), &attributes) != 0)
    return {};
  return {attributes.st_ino, static_cast<uint64_t>(attributes.st_size)};
}

std::vector<SegmentId> SegmentFiles::check_segments() {
  absl::btree_map<SegmentId, bool> segments;  // True for those that the log may still write.
  {
    const std::lock_guard lock(mutex_);
    auto entry = identities_.lower_bound(next_checked_segment_);
    for (; entry != identities_.end() && segments.size() < kCheckedSegmentCount; ++entry) {
      segments[entry->first] = false;
    }
    next_checked_segment_ = entry != identities_.end() ? entry->first : 0;
    auto newest = identities_.rbegin();
    for (size_t count = std::min(identities_.size(), kSyncedSegmentCount); count > 0; --count) {
      segments[(newest++)->first] = true;
    }
  }
  std::vector<SegmentId> damaged_segments;
  for (const auto& [segment, may_be_written] : segments) {
    if (!update_identity(segment, may_be_written)) damaged_segments.push_back(segment);
  }
  return damaged_segments;
}

bool SegmentFiles::update_identity(SegmentId segment, bool may_be_written) {
  FileIdentity current = identify_file(segment);
  std::unique_lock lock(mutex_);
  const FileIdentity previous = std::exchange(identities_[segment], current);
  if (current.inode == previous.inode && current.size >= previous.size) return true;
  lock.unlock();
  // If this fails, so does the next write.
  if (may_be_written &&
      PosixFile::preallocate(directory_.get_numbered_path(segment, kSegmentSuffix),
                             previous.size) &&
      directory_.sync()) {
    current = identify_file(segment);
  }
  lock.lock();
  identities_[segment] = current;
  // A deleted file would stay readable through its descriptor until the process ends.
  open_files_.erase(segment);
  return false;
}

Status SegmentFiles::preserve_segments(SegmentId first) {
  if (const std::lock_guard lock(mutex_); identities_.lower_bound(first) == identities_.end()) {
    return {};
  }
  const Result<PosixFile> target = create_quarantine_directory(directory_.get_path().parent_path());
  SEAMFS_RETURN_IF_ERROR(target);
  const auto paths = list_directory(directory_.get_path());
  SEAMFS_RETURN_IF_ERROR(paths);
  for (const fs::path& path : *paths) {
    if (path.extension() != kSegmentSuffix || parse_file_number(path) < first) continue;
    if (link(path.c_str(), (target->get_path() / path.filename()).c_str()) != 0) {
      return make_file_error(errno, "link", path);
    }
  }
  spdlog::warn(
      "{} keeps the unusable part of the log. Delete it only after `seamfs status` exits with 0",
      target->get_path().string());
  return target->sync();
}

Status SegmentFiles::allocate_segment(SegmentId segment, uint64_t size) {
  const Result<fs::path> path = take_free_file(segment, size);
  SEAMFS_RETURN_IF_ERROR(path);
  const Status status = PosixFile::preallocate(*path, size);
  if (!status) unlink(path->c_str());
  measure_space();
  SEAMFS_RETURN_IF_ERROR(status);
  SEAMFS_RETURN_IF_ERROR(rename_file(*path, directory_.get_numbered_path(segment, kSegmentSuffix)));
  {
    const FileIdentity identity = identify_file(segment);
    const std::lock_guard lock(mutex_);
    identities_[segment] = {identity.inode, size};
  }
  // The segment exists now, so that a failure must not be retried as ENOSPC.
  if (const Status synced = directory_.sync(); !synced) {
    return std::unexpected(Error{EIO, synced.error().message});
  }
  return {};
}

Result<fs::path> SegmentFiles::take_free_file(SegmentId segment, uint64_t size) {
  if (const std::lock_guard lock(mutex_); !removed_files_.empty()) {
    RemovedFile file = std::move(removed_files_.front());
    removed_files_.pop_front();
    removed_bytes_ -= file.size;
    return std::move(file.path);
  }
  measure_space();
  fs::path path = directory_.get_numbered_path(segment, kRemovedSuffix);
  if (available_bytes_ < size + kIndexHeadroomBytes) return make_file_error(ENOSPC, "create", path);
  return path;
}

uint64_t SegmentFiles::announce_removal(SegmentId segment) {
  const std::lock_guard lock(mutex_);
  const auto identity = identities_.find(segment);
  const uint64_t size = identity != identities_.end() ? identity->second.size : 0;
  removed_bytes_ += size;
  return size;
}

void SegmentFiles::remove_segment(SegmentId segment, uint64_t announced_bytes) {
  {
    const std::lock_guard lock(mutex_);
    open_files_.erase(segment);
    identities_.erase(segment);
  }
  const fs::path path = directory_.get_numbered_path(segment, kSegmentSuffix);
  const fs::path removed_path = directory_.get_numbered_path(segment, kRemovedSuffix);
  // Reuse would overwrite the file for its other links too.
  std::error_code error;
  if (fs::hard_link_count(path, error) == 1 && rename_file(path, removed_path)) {
    add_removed_file(removed_path);
  } else if (unlink(path.c_str()) != 0 && errno != ENOENT) {
    spdlog::warn("{}", make_file_error(errno, "delete", path).error().message);
  }
  removed_bytes_ -= announced_bytes;
}

void SegmentFiles::add_removed_file(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (error) return;
  const std::lock_guard lock(mutex_);
  removed_files_.push_back({path, size, std::chrono::steady_clock::now()});
  removed_bytes_ += size;
}

bool SegmentFiles::delete_unused_file() {
  constexpr size_t kKeptFileCount = 3;  // Enough for a new tail and its spare segments.
  RemovedFile file;
  {
    const std::lock_guard lock(mutex_);
    if (removed_files_.empty()) return false;
    const bool is_old = std::chrono::steady_clock::now() - removed_files_.front().removal_time >
                        kRemovedFileLifetime;
    const bool is_space_low = available_bytes_ < std::min(capacity_bytes_ / 2, 4 * kGiB);
    if (!is_old && !(is_space_low && removed_files_.size() > kKeptFileCount)) return false;
    file = std::move(removed_files_.front());
    removed_files_.pop_front();
  }
  unlink(file.path.c_str());
  measure_space();
  removed_bytes_ -= file.size;
  return true;
}

Result<std::shared_ptr<const PosixFile>> SegmentFiles::open_segment(SegmentId segment) {
  if (const std::lock_guard lock(mutex_); open_files_.contains(segment))
    return open_files_[segment];
  Result<PosixFile> opened = PosixFile::open(directory_.get_numbered_path(segment, kSegmentSuffix),
                                             O_RDWR | O_DSYNC | (is_direct_ ? O_DIRECT : 0));
  SEAMFS_RETURN_IF_ERROR(opened);
  auto file = std::make_shared<const PosixFile>(std::move(*opened));
  const std::lock_guard lock(mutex_);
  // Closes the oldest segment, never the log's tail.
  if (open_files_.size() >= kMaxOpenFileCount) open_files_.erase(open_files_.begin());
  open_files_.emplace(segment, file);
  return file;
}

void SegmentFiles::measure_space() {
  if (const Result<DiskSpace> space = directory_.get_disk_space()) {
    capacity_bytes_ = space->capacity_bytes;
    available_bytes_ = space->free_bytes;
  }
}

DiskSpace SegmentFiles::get_space() const {
  return {capacity_bytes_, available_bytes_ + removed_bytes_};
}

}  // namespace seamfs::store
