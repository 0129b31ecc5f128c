#include "manager/service/files/auxiliary_files.h"

#include <algorithm>

#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

bool extends_name(std::string_view name, std::string_view main_name) {
  return !main_name.empty() && name.size() > main_name.size() && name.starts_with(main_name) &&
         std::string_view(".-").contains(name[main_name.size()]);
}

}  // namespace

Result<MainFileAccess> find_main_file_access(InodeTable& inodes,
                                             const wire::NamespaceRequest& request) {
  const auto& open_files = request.remove().open_files();
  if (open_files.size() > kMaxReportedOpenFiles) {
    return make_error(E2BIG, "open_file_count={} exceeds {}", open_files.size(),
                      kMaxReportedOpenFiles);
  }
  MainFileAccess access = MainFileAccess::kNone;
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  for (const auto& file : open_files) {
    const auto record = inodes.find_inode(file.inode());
    if (!record) {
      if (record.error().code == kCacheMiss) status = std::unexpected(record.error());
    } else if (record->directory() == request.inode() &&
               extends_name(request.name(), record->name())) {
      access =
          std::max(access, file.is_writable() ? MainFileAccess::kWrite : MainFileAccess::kRead);
    }
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return access;
}

}  // namespace seamfs
