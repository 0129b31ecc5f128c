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
