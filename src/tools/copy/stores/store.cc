#include "tools/copy/stores/store.h"

#include <sys/stat.h>
#include <unistd.h>

#include <random>

#include "shared/common/escape.h"

namespace seamfs::copy {

Result<RangeSet> find_damaged_blocks(CopyData& data, Piece& piece, const SegmentRecord& record) {
  auto blocks = data.read_available_blocks(piece, record);
  SEAMFS_RETURN_IF_ERROR(blocks);
  insert_ranges(
      find_differences(piece, record.contents.crop(piece.range), data.get_traits().has_exact_holes),
      *blocks);
  return blocks;
}

std::string Location::quote() const { return quote_bytes(store->get_location(path)); }

Result<DirectoryNames> Store::list_source_directory(const Path& path) {
  auto names = list_directory(path);
  SEAMFS_RETURN_IF_ERROR(names);
  return DirectoryNames{std::move(*names)};
}

Status Store::set_extended_attributes(const Path& path, const Attributes& /*attributes*/) {
  return make_error(ENOTSUP, "{} is not in a cluster", quote_bytes(get_location(path)));
}

Status Store::create_hard_link(const Path& /*path*/, const Path& link_path) {
  return make_error(ENOTSUP, "{} cannot be a hard link", quote_bytes(get_location(link_path)));
}

Status Store::remove_hard_link(const Path& link_path) {
  return make_error(ENOTSUP, "{} cannot be a hard link", quote_bytes(get_location(link_path)));
}

Status Store::rename_entry(const Path& path, const Path& /*new_path*/) {
  return make_error(ENOTSUP, "{} is not in a cluster", quote_bytes(get_location(path)));
}

// A mount does not name its cluster, and other clusters have the same inode numbers. So this also
// compares the change times, which may advance between the queries.
bool is_same_cluster_directory(const Location& first, const Location& second) {
  if (!first.store->is_in_cluster(first.path) || !second.store->is_in_cluster(second.path)) {
    return false;
  }
  const auto get_status = [](const Location& location) {
    return location.store->get_status(location.path).value_or(std::nullopt);
  };
  const auto earlier = get_status(first);
  const auto other = get_status(second);
  const auto later = get_status(first);
  return earlier && other && later && earlier->inode_number == other->inode_number &&
         earlier->change_time_ns <= other->change_time_ns &&
         other->change_time_ns <= later->change_time_ns;
}

std::unexpected<Error> make_foreign_file_error(const Location& file) {
  return make_error(EEXIST, "refusing to overwrite {}, which `seamfs copy` has not written",
                    file.quote());
}

std::unexpected<Error> make_replaced_entry_error(const std::string& location) {
  return make_error(ESTALE, "{} was deleted or replaced during the copy", quote_bytes(location));
}

Status check_file_type(const Path& path, uint32_t mode, uint32_t expected_mode) {
  if ((mode & S_IFMT) == (expected_mode & S_IFMT)) return {};
  return make_error(ESTALE, "{} has mode={:o}, expected the file type {:o}",
                    quote_bytes(path.native()), mode, expected_mode & S_IFMT);
}

bool is_same_node(const Attributes& first, const Attributes& second) {
  return (first.mode & S_IFMT) == (second.mode & S_IFMT) &&
         first.link_target == second.link_target && first.device_number == second.device_number;
}

uint32_t get_permissions(const Attributes& attributes) {
  const bool has_owner =
      geteuid() == 0 || (attributes.uid == geteuid() && attributes.gid == getegid());
  return attributes.mode & (has_owner ? ALLPERMS : ACCESSPERMS | S_ISVTX);
}

bool is_world_readable(uint32_t mode) { return (mode & S_IRGRP) != 0 && (mode & S_IROTH) != 0; }

Access get_initial_file_access(const Attributes& attributes) {
  return {std::nullopt, attributes.gid,
          (attributes.mode & (S_IRGRP | S_IROTH)) | S_IRUSR | S_IWUSR};
}

Access get_initial_directory_access(const Attributes& attributes, const Attributes& current) {
  const uint32_t allowed_bits = current.mode | S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH | S_ISVTX;
  // Root keeps a new directory until it is complete. A former owner must not read the new entries.
  const auto uid = current.uid == 0 ? std::nullopt : std::optional(attributes.uid);
  return {uid, attributes.gid, (get_permissions(attributes) & allowed_bits) | S_IRWXU};
}

const std::string& get_run_id() {
  static const std::string kRunId =
      fmt::format("{:08x}{:08x}", std::random_device()(), std::random_device()());
  return kRunId;
}

}  // namespace seamfs::copy
