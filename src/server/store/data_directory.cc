#include "server/store/data_directory.h"

#include <sys/file.h>
#include <toml++/toml.h>

#include <charconv>
#include <random>
#include <sstream>

#include "shared/common/durable_file.h"

namespace seamfs::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIdentityName = "identity.toml";

// Writes `identity` in the current format.
Status save_identity(const fs::path& path, toml::table identity) {
  identity.insert_or_assign("format_version", kDiskFormatVersion);
  std::ostringstream text;
  text << identity << '\n';
  return replace_file(path / kIdentityName, text.view(), 0600);
}

// Saves `identity` with a new disk ID.
Status write_identity(const fs::path& path, toml::table identity, bool is_migrated) {
  std::random_device random;
  const DiskId id = make_disk_id(std::uniform_int_distribution<uint64_t>()(random), is_migrated);
  identity.insert_or_assign("disk_id", fmt::format("{:016x}", id));
  return save_identity(path, std::move(identity));
}

Result<toml::table> read_identity(const fs::path& path) {
  const std::string identity_path = path / kIdentityName;
  try {
    return toml::parse_file(identity_path);
  } catch (const toml::parse_error& error) {
    return make_error(EBADMSG, "cannot read {}: {}", identity_path, error.description());
  }
}

Status check_identity(const fs::path& path, const toml::table& identity,
                      const std::string& cluster_id, ServerId server_id) {
  const std::string identity_path = path / kIdentityName;
  const auto stored_version = identity["format_version"].value<uint32_t>();
  const auto stored_cluster = identity["cluster_id"].value<std::string>();
  const auto stored_server = identity["server_id"].value<ServerId>();
  if (stored_version > kDiskFormatVersion) {
    return make_error(ENOTSUP, "data directory {} has disk format {}, newer than the supported {}",
                      path.string(), *stored_version, kDiskFormatVersion);
  }
  if (stored_version.value_or(0) == 0 || !stored_cluster || !stored_server) {
    return make_error(EBADMSG, "{} lacks format_version, cluster_id or server_id", identity_path);
  }
  if (*stored_cluster != cluster_id) {
    return make_error(EINVAL, "data directory {} belongs to cluster {}, not to cluster {}",
                      path.string(), *stored_cluster, cluster_id);
  }
  if (*stored_server != server_id) {
    return make_error(EINVAL, "data directory {} belongs to server {}, not to server {}",
                      path.string(), *stored_server, server_id);
  }
  return {};
}

}  // namespace

Result<PosixFile> claim_data_directory(const fs::path& path, const std::string& cluster_id,
                                       ServerId server_id, uint32_t disk_index) {
  Result<PosixFile> directory = create_directory_durably(path);
  SEAMFS_RETURN_IF_ERROR(directory);
  if (flock(directory->get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_file_error(errno, "lock", path);
    return make_error(EBUSY, "data directory {} is locked by a running server, or listed twice",
                      path.string());
  }
  auto entries = list_directory(path);
  SEAMFS_RETURN_IF_ERROR(entries);
  std::erase_if(*entries, [](const fs::path& entry) {
    // A crash in write_identity() leaves a temporary file.
    const bool is_temporary = entry.stem() == kIdentityName;
    return entry.filename() == "lost+found" || is_temporary;
  });
  if (entries->empty()) {
    const toml::table identity{
        {"cluster_id", cluster_id}, {"server_id", server_id}, {"disk_index", disk_index}};
    SEAMFS_RETURN_IF_ERROR(write_identity(path, identity, /*is_migrated=*/false));
  } else if (std::ranges::count(*entries, path / kIdentityName) == 0) {
    return make_error(ENOTEMPTY, "data directory {} is not empty and has no {}", path.string(),
                      kIdentityName);
  }
  auto identity = read_identity(path);
  SEAMFS_RETURN_IF_ERROR(identity);
  SEAMFS_RETURN_IF_ERROR(check_identity(path, *identity, cluster_id, server_id));
  if ((*identity)["format_version"] == 1) {
    identity->insert("disk_index", disk_index);
    SEAMFS_RETURN_IF_ERROR(write_identity(path, *identity, /*is_migrated=*/true));
  } else if ((*identity)["format_version"] != kDiskFormatVersion) {
    SEAMFS_RETURN_IF_ERROR(save_identity(path, *identity));
  }
  SEAMFS_RETURN_IF_ERROR(read_disk_id(path));
  return directory;
}

Result<std::optional<uint32_t>> read_disk_index(const fs::path& path, const std::string& cluster_id,
                                                ServerId server_id) {
  std::error_code error;
  if (!fs::exists(path / kIdentityName, error)) {
    if (error) return make_file_error(error.value(), "read", path / kIdentityName);
    return std::nullopt;
  }
  const auto identity = read_identity(path);
  SEAMFS_RETURN_IF_ERROR(identity);
  SEAMFS_RETURN_IF_ERROR(check_identity(path, *identity, cluster_id, server_id));
  if (!identity->contains("disk_index")) return std::nullopt;
  const auto index = (*identity)["disk_index"].value<uint32_t>();
  if (index.value_or(kMaxDisksPerServer) >= kMaxDisksPerServer) {
    return make_error(EBADMSG, "{} has no valid disk_index", (path / kIdentityName).string());
  }
  return index;
}

Result<DiskId> read_disk_id(const fs::path& path) {
  const auto identity = read_identity(path);
  SEAMFS_RETURN_IF_ERROR(identity);
  const std::string text = (*identity)["disk_id"].value_or("");
  const char* const end = text.data() + text.size();
  DiskId id = 0;
  if (std::from_chars(text.data(), end, id, 16).ptr != end || id == 0) {
    return make_error(EBADMSG, "{} has no valid disk_id", (path / kIdentityName).string());
  }
  return id;
}

Status renew_disk_id(const fs::path& path) {
  const auto identity = read_identity(path);
  SEAMFS_RETURN_IF_ERROR(identity);
  return write_identity(path, *identity, /*is_migrated=*/false);
}

}  // namespace seamfs::store
