#include "manager/service/files/auxiliary_files.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>

#include "manager/service/files/inode_links.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

constexpr std::string_view kSeparators = ".-";
constexpr std::array<std::string_view, 4> kSuffixes = {"journal", "wal", "shm", "lock"};
constexpr size_t kSuperJournalSuffixLength = 11;  // "mj" and 9 hexadecimal digits, in SQLite.

bool has_auxiliary_suffix(std::string_view name) {
  const std::string_view suffix = name.substr(name.find_last_of(kSeparators) + 1);
  return std::ranges::find(kSuffixes, suffix) != kSuffixes.end() ||
         (suffix.size() == kSuperJournalSuffixLength && suffix.starts_with("mj") &&
          suffix.find_first_not_of("0123456789ABCDEF", 2) == std::string_view::npos);
}

bool extends_name(std::string_view name, std::string_view main_name) {
  return !main_name.empty() && name.size() > main_name.size() && name.starts_with(main_name) &&
         kSeparators.contains(name[main_name.size()]);
}

// Returns how the caller has open those files of the request's directory whose names are selected.
Result<MainFileAccess> find_open_file_access(
    InodeTable& inodes, const wire::NamespaceRequest& request,
    absl::FunctionRef<bool(std::string_view)> is_selected) {
  const auto is_selected_link = [&](const InodeLink& link) {
    return link.directory() == request.inode() && is_selected(link.name());
  };
  MainFileAccess access = MainFileAccess::kNone;
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  for (const auto& file : request.remove().open_files()) {
    const auto record = inodes.find_inode(file.inode());
    if (!record) {
      if (record.error().code == kCacheMiss) status = std::unexpected(record.error());
    } else if (std::ranges::any_of(list_links(*record), is_selected_link)) {
      access =
          std::max(access, file.is_writable() ? MainFileAccess::kWrite : MainFileAccess::kRead);
    }
  }
  SEAMFS_RETURN_IF_ERROR(status);
  return access;
}

}  // namespace

std::string_view get_database_name(std::string_view name) {
  for (const std::string_view suffix : {"-journal", "-wal", "-shm"}) {
    if (!name.ends_with(suffix)) continue;
    name.remove_suffix(suffix.size());
    return name == "." || name == ".." ? "" : name;
  }
  return "";
}

Result<MainFileAccess> find_main_file_access(InodeTable& inodes,
                                             const wire::NamespaceRequest& request) {
  const auto& open_files = request.remove().open_files();
  if (open_files.size() > kMaxReportedOpenFiles) {
    return make_error(E2BIG, "open_file_count={} exceeds {}", open_files.size(),
                      kMaxReportedOpenFiles);
  }
  if (!has_auxiliary_suffix(request.name())) return MainFileAccess::kNone;
  return find_open_file_access(inodes, request, [&request](std::string_view name) {
    return extends_name(request.name(), name);
  });
}

Result<MainFileAccess> find_sibling_access(InodeTable& inodes,
                                           const wire::NamespaceRequest& request) {
  return find_open_file_access(
      inodes, request, [&request](std::string_view name) { return name != request.name(); });
}

}  // namespace seamfs
