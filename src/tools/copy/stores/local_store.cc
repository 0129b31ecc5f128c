#include "tools/copy/stores/local_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "shared/common/durable_file.h"
#include "tools/copy/stores/local_file.h"

namespace seamfs::copy {
namespace {

namespace fs = std::filesystem;

// File systems such as exFAT have no owners, modes or extended attributes. The manifest has them.
bool has_failed(int result) { return result != 0 && errno != EPERM && errno != ENOTSUP; }

Status write_user_attributes(const Path& path, const Attributes& attributes) {
  const auto current = get_local_status(path);
  SEAMFS_RETURN_IF_ERROR(current);
  if (current->attributes.extended_attributes == attributes.extended_attributes) return {};
  if (has_failed(chmod(path.c_str(), (current->attributes.mode & ALLPERMS) | S_IWUSR))) {
    return make_system_error("change the mode of", path);
  }
  for (const auto& [name, value] : current->attributes.extended_attributes) {
    if (!attributes.extended_attributes.contains(name) &&
        has_failed(lremovexattr(path.c_str(), name.c_str()))) {
      return make_system_error("remove an extended attribute of", path);
    }
  }
  for (const auto& [name, value] : attributes.extended_attributes) {
    if (!is_copied_attribute(name) ||
        !has_failed(lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0))) {
      continue;
    }
    // ext4 has room for 4 KiB. An outdated value must not stay in place of a larger one.
    const bool is_too_large = errno == ENOSPC || errno == E2BIG || errno == ERANGE;
    if (!is_too_large || (lremovexattr(path.c_str(), name.c_str()) != 0 && errno != ENODATA)) {
      return make_system_error("set an extended attribute of", path);
    }
  }
  return {};
}

class LocalStore : public Store {
 public:
  [[nodiscard]] std::string get_location(const Path& path) const override { return path; }
  [[nodiscard]] bool is_in_cluster(const Path& path) const override {
    return is_on_seamfs_mount(path);
  }

  Result<std::optional<EntryStatus>> get_status(const Path& path) override {
    auto status = get_local_status(path);
    if (!status && status.error().code == ENOENT) return std::nullopt;
    return status;
  }

  Result<std::vector<std::string>> list_directory(const Path& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    errno = error.value();
    if (error && errno != ENOENT) return make_system_error("list", path);
    return names;
  }

  Result<std::optional<std::string>> read_file(const Path& path) override {
    const auto file = LocalFile::open(path, O_RDONLY);
    if (!file && file.error().code == ENOENT) return std::nullopt;
    SEAMFS_RETURN_IF_ERROR(file);
    return (*file)->read_all();
  }

  Status write_document(const Path& path, std::string_view text) override {
    return replace_file(path, text, 0644);
  }

  Status create_file(const Path& path, std::string_view bytes) override {
    return replace_file(path, bytes, 0600);
  }

  Status create_directories(const Path& path) override { return create_synced_directories(path); }

  Status create_node(const Path& path, const Attributes& attributes) override {
    const uint32_t type = attributes.mode & S_IFMT;
    const auto old = get_local_status(path);
    if (old && (old->attributes.mode & S_IFMT) == type) unlink(path.c_str());
    if (S_ISLNK(type)) {
      if (symlink(attributes.link_target.c_str(), path.c_str()) != 0) {
        return make_system_error("create the link", path);
      }
    } else if (mknod(path.c_str(), type | S_IRUSR | S_IWUSR, attributes.device_number) != 0) {
      if (errno == EPERM) errno = ENOTSUP;  // Also for a device node, unless the user is root.
      return make_system_error("create the special file", path);
    }
    return sync_directory(path.parent_path());
  }

  Status set_attributes(const Path& path, const Attributes& attributes) override {
    const bool is_link = S_ISLNK(attributes.mode);
    const FileDescriptor file(
        attributes.has_contents() ? open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW) : -1);
    if (has_failed(lchown(path.c_str(), geteuid() == 0 ? attributes.uid : -1, attributes.gid))) {
      return make_system_error("change the owner of", path);
    }
    if (!is_link) {
      SEAMFS_RETURN_IF_ERROR(write_user_attributes(path, attributes));
      if (has_failed(chmod(path.c_str(), get_permissions(attributes)))) {
        return make_system_error("change the mode of", path);
      }
    }
    const Duration time(attributes.modification_time_ns);
    const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
    const std::array<timespec, 2> times{
        {{.tv_nsec = UTIME_OMIT}, {seconds.count(), (time - seconds).count()}}};
    if (has_failed(utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW))) {
      return make_system_error("set the time of", path);
    }
    if (file.is_open() && fsync(file.get()) != 0) return make_system_error("sync", path);
    return {};
  }

  Status set_extended_attributes(const Path& path, const Attributes& attributes) override {
    return write_user_attributes(path, attributes);
  }

  Result<std::unique_ptr<LockFile>> open_lock_file(const Path& path) override {
    SEAMFS_RETURN_IF_ERROR(create_directories(path.parent_path()));
    return LocalFile::open(path, O_RDWR | O_CREAT, 0644);
  }

  Result<std::unique_ptr<SourceFile>> open_file(const Path& path) override {
    auto file = LocalFile::open(path, O_RDONLY);
    SEAMFS_RETURN_IF_ERROR(file);
    SEAMFS_RETURN_IF_ERROR((*file)->check_holes_visible());
    return file;
  }

  Result<std::unique_ptr<CopyData>> open_copy(const Path& path, Manifest& manifest,
                                              CopyAccess access,
                                              uint64_t /*expected_size*/) override {
    auto file = access == CopyAccess::kRead ? LocalFile::open(path, O_RDONLY)
                                            : open_for_writing(path, manifest.attributes);
    SEAMFS_RETURN_IF_ERROR(file);
    return make_in_place_copy(std::move(*file), {.checks_writes = false});
  }

 private:
  static Result<std::unique_ptr<LocalFile>> open_for_writing(const Path& path,
                                                             const Attributes& attributes) {
    const uint32_t mode = get_initial_permissions(attributes);
    auto file = LocalFile::open(path, O_RDWR | O_CREAT, mode);
    if (!file && file.error().code == EACCES && chmod(path.c_str(), mode) == 0) {
      file = LocalFile::open(path, O_RDWR);
    }
    SEAMFS_RETURN_IF_ERROR(file);
    SEAMFS_RETURN_IF_ERROR(sync_directory(path.parent_path()));
    return file;
  }
};

}  // namespace

std::shared_ptr<Store> make_local_store() { return std::make_shared<LocalStore>(); }

}  // namespace seamfs::copy
