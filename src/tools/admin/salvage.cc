#include "tools/admin/salvage.h"

#include <sys/stat.h>

#include "client/api/path_resolver.h"
#include "shared/common/escape.h"

namespace seamfs {

Result<int> salvage_files(AdminConnection& admin, const std::filesystem::path& admin_file,
                          const std::vector<std::string>& paths) {
  const auto config = load_client_config(admin_file);
  SEAMFS_RETURN_IF_ERROR(config);
  const auto client = BlockingClient::connect(*config);
  SEAMFS_RETURN_IF_ERROR(client);
  wire::ManagerRequest request;
  request.mutable_salvage_files()->set_includes_all_files(paths.empty());
  for (const std::string& path : paths) {
    const auto file = resolve_existing_path(**client, path, FinalSymlink::kFollow);
    SEAMFS_RETURN_IF_ERROR(file);
    if (!S_ISREG(file->inode->mode()))
      return make_error(EISDIR, "{} is a directory", quote_bytes(path));
    request.mutable_salvage_files()->add_inodes(file->inode->id());
  }
  SEAMFS_RETURN_IF_ERROR(admin.apply_durable_change(request));
  return 0;
}

}  // namespace seamfs
