#include "manager/etcd/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

#include "shared/common/durable_file.h"

namespace seamfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMember = "member";
constexpr const char* kPrevious = "member.previous";
constexpr const char* kKeptPrefix = "member.kept-";
constexpr const char* kDeleted = "member.deleted";
constexpr const char* kIdentity = "identity";

std::string compute_identity(const fs::path& directory) {
  struct statx attributes{};
  statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &attributes);
  return fmt::format("{}:{}.{}", attributes.stx_ino, attributes.stx_btime.tv_sec,
                     attributes.stx_btime.tv_nsec);
}

std::unexpected<Error> convert_error(const fs::filesystem_error& error) {
  return make_error(error.code().value(), "{}", error.what());
}

}  // namespace

DataSummary EtcdDirectory::read_summary() const {
  std::string identity;  // Absent in format 1.
  std::ifstream(path_ / kIdentity) >> identity;
  LogSummary log = read_log_summary(path_ / kMember, member_count_);
  if (log.cluster_id.empty() && log.revision_key == 0) {
    const LogSummary previous = read_log_summary(path_ / kPrevious, member_count_);
    log.cluster_id = previous.cluster_id;
    log.revision_key = previous.revision_key;
  }
  return {.log = std::move(log),
          .is_catching_up = is_catching_up(),
          .is_restored = !identity.empty() && identity != compute_identity(path_)};
}

Status EtcdDirectory::check_member_index() const {
  std::string identity;
  uint32_t member_index = 0;  // Absent in formats 1 and 2.
  std::ifstream file(path_ / kIdentity);
  if (!(file >> identity >> member_index) || member_index == member_index_) return {};
  return make_error(EXDEV, "{} belongs to member_index={}, expected {}. {}", path_.string(),
                    member_index, member_index_, kForeignDirectoryAdvice);
}

bool EtcdDirectory::is_catching_up() const {
  std::error_code error;
  return fs::exists(path_ / kPrevious, error);
}

uint64_t EtcdDirectory::get_database_bytes() const {
  std::error_code error;
  const uint64_t size = fs::file_size(path_ / kMember / "snap" / "db", error);
  return error ? 0 : size;
}

Status EtcdDirectory::move_data_aside() try {
  const fs::path member = path_ / kMember;
  SEAMFS_RETURN_IF_ERROR(create_synced_directories(member));
  if (!is_catching_up()) {
    fs::rename(member, path_ / kPrevious);
  } else if (read_log_summary(member, member_count_).position.empty() &&
             !has_unreadable_records(member)) {
    fs::remove_all(member);  // The previous attempt received nothing.
  } else {
    keep_copy(member);
  }
  return sync_directory(path_);
} catch (const fs::filesystem_error& error) {
  return convert_error(error);
}

Status EtcdDirectory::prepare_bootstrap() try {
  // The database may be intact although the log is damaged.
  if (fs::exists(path_ / kMember / "snap" / "db")) keep_copy(path_ / kMember);
  return record_identity();
} catch (const fs::filesystem_error& error) {
  return convert_error(error);
}

Status EtcdDirectory::prepare_empty_start(RaftIdentity identity) {
  return create_empty_log(path_ / kMember, identity);
}

Status EtcdDirectory::record_identity() {
  SEAMFS_RETURN_IF_ERROR(check_member_index());
  SEAMFS_RETURN_IF_ERROR(create_synced_directories(path_));
  return replace_file(path_ / kIdentity,
                      fmt::format("{} {}\n", compute_identity(path_), member_index_), 0600);
}

Status EtcdDirectory::finish_catch_up(const metadata::Head& head) try {
  if (is_catching_up()) keep_copy(path_ / kPrevious);
  fs::remove_all(path_ / kDeleted);
  for (const fs::path& copy : std::vector<fs::path>(fs::directory_iterator(path_), {})) {
    if (!copy.filename().string().starts_with(kKeptPrefix)) continue;
    const LogSummary log = read_log_summary(copy, member_count_);
    if (fs::is_empty(copy) ||
        (is_contained_in_history(log, head) && !has_unreadable_records(copy))) {
      // A partly deleted copy would be kept for ever.
      fs::rename(copy, path_ / kDeleted);
      fs::remove_all(path_ / kDeleted);
    } else {
      spdlog::warn("keeping {}: its revision={} is not known to be in the history of revision={}",
                   copy.string(), log.last_revision, head.revision());
    }
  }
  return record_identity();
} catch (const fs::filesystem_error& error) {
  return convert_error(error);
}

void EtcdDirectory::keep_copy(const fs::path& copy) const {
  for (uint64_t number = 1;; ++number) {
    const fs::path destination = path_ / fmt::format("{}{}", kKeptPrefix, number);
    if (!fs::exists(destination)) return fs::rename(copy, destination);
  }
}

}  // namespace seamfs
