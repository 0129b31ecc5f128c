#include "tools/copy/stores/store.h"

#include <sys/stat.h>
#include <unistd.h>

#include "shared/common/escape.h"

namespace seamfs::copy {

std::string Location::quote() const { return quote_bytes(store->get_location(path)); }

Status Store::create_hard_link(const Path& /*path*/, const Path& link_path) {
  return make_error(ENOTSUP, "{} cannot be a hard link", quote_bytes(get_location(link_path)));
}

Status Store::remove_hard_link(const Path& link_path) {
  return make_error(ENOTSUP, "{} cannot be a hard link", quote_bytes(get_location(link_path)));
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

bool is_same_node(const Attributes& first, const Attributes& second) {
  return (first.mode & S_IFMT) == (second.mode & S_IFMT) &&
         first.link_target == second.link_target && first.device_number == second.device_number;
}

uint32_t get_permissions(const Attributes& attributes) {
  const bool has_owner =
      geteuid() == 0 || (attributes.uid == geteuid() && attributes.gid == getegid());
  return attributes.mode & (has_owner ? ALLPERMS : ACCESSPERMS | S_ISVTX);
}

uint32_t get_initial_permissions(const Attributes& attributes) {
  return (attributes.mode & (S_IRUSR | S_IRGRP | S_IROTH)) | S_IRUSR | S_IWUSR;
}

}  // namespace seamfs::copy
