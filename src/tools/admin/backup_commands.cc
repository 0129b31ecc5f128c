#include "tools/admin/backup_commands.h"

#include <unistd.h>

#include <cstring>
#include <fstream>
#include <random>
#include <thread>

#include "shared/common/durable_file.h"
#include "tools/admin/admin_connection.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kUploadPieceBytes = 120 * kKiB;  // A request has at most 128 KiB.
constexpr Duration kPollInterval = 200ms;
constexpr Duration kLeaderTimeout = 5s;  // Outlasts a takeover.
constexpr int kMaxLeaderAttempts = 12;
constexpr Duration kRecoveryCallTimeout = 60s;

struct Arguments {
  std::string admin_file;
  std::string backup_file;
  bool accepts_loss = false;
};

Result<int> save_backup(AdminConnection& admin, const Arguments& arguments) {
  std::string bytes;
  for (bool is_complete = false; !is_complete;) {
    wire::ManagerRequest request;
    request.mutable_read_backup()->set_offset(bytes.size());
    const auto response = admin.call(request);
    SEAMFS_RETURN_IF_ERROR(response);
    bytes += response->backup_piece().data();
    is_complete = response->backup_piece().is_last();
  }
  SEAMFS_RETURN_IF_ERROR(replace_file(arguments.backup_file, bytes, 0600));
  fmt::print("Saved {} bytes of metadata in {}.\n", bytes.size(), arguments.backup_file);
  return 0;
}

// No manager can lead while fewer than a quorum of etcd members have data. Returns true if none led
// at first.
Result<bool> wait_for_leader(AdminConnection& admin) {
  for (int attempt = 1;; ++attempt) {
    const auto status = admin.get_status(kLeaderTimeout);
    if (status) return attempt > 1;
    if (status.error().code != ETIMEDOUT || attempt == kMaxLeaderAttempts) {
      return make_error(status.error().code, "{}. Start all managers and read their logs",
                        status.error().message);
    }
    wire::ManagerRequest request;
    request.set_force_quorum(true);
    admin.broadcast_request(request);
  }
}

// Repeats `request` while it fails with EAGAIN, and prints each new reason.
Result<wire::ManagerResponse> call_until_ready(AdminConnection& admin,
                                               const wire::ManagerRequest& request) {
  for (std::string reason;; std::this_thread::sleep_for(kPollInterval)) {
    auto response = admin.call(request, kRecoveryCallTimeout);
    if (response || response.error().code != EAGAIN) return response;
    if (reason != response.error().message) {
      reason = response.error().message;
      fmt::print(stderr, "Waiting: {}.\n", reason);
    }
  }
}

Status upload_backup(AdminConnection& admin, const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  for (uint64_t offset = 0; !file.eof(); offset += kUploadPieceBytes) {
    std::string data(kUploadPieceBytes, '\0');
    file.read(data.data(), std::ssize(data));
    if (!file && !file.eof()) {
      return make_error(EIO, "cannot read {}: {}", path, std::strerror(errno));
    }
    data.resize(file.gcount());
    wire::ManagerRequest request;
    request.mutable_upload_backup()->set_offset(offset);
    request.mutable_upload_backup()->set_data(std::move(data));
    request.mutable_upload_backup()->set_is_last(file.eof());
    SEAMFS_RETURN_IF_ERROR(call_until_ready(admin, request));
  }
  return {};
}

void print_report(const wire::RecoveryReport& report) {
  fmt::print("Recovered the metadata from {}.\n", report.source());
  if (report.is_exact()) {
    fmt::print("It had every acknowledged change. Client sessions continue.\n");
  } else {
    fmt::print(
        "The latest changes may be missing, so all client sessions have ended. Check recent "
        "renames before any program truncates or replaces a file by name.\n"
        "{} files and directories were deleted after the backup and stay deleted.\n",
        report.deleted_file_count());
  }
  if (report.found_file_count() != 0) {
    fmt::print("{} files without a name are in /{}.\n", report.found_file_count(),
               report.lost_and_found_name());
  }
  if (report.revived_file_count() != 0) {
    fmt::print(
        "{} of them are from the trash, because the backup may lack their restore. They no longer "
        "expire: delete them again, or move them back.\n",
        report.revived_file_count());
  }
  for (const TargetId target : report.damaged_state_targets()) {
    fmt::print("Damaged: metadata/state on disk {} of server-{} may have recorded deletions.\n",
               get_disk_index(target), get_server_id(target));
  }
  if (report.unverified_file_count() != 0) {
    fmt::print(
        "{} files may have been deleted, so their sizes and holes fail with EIO. `seamfs status` "
        "lists them.\n",
        report.unverified_file_count());
  }
  for (const TargetId target : report.missing_targets()) {
    fmt::print("Missing: disk {} of server-{}. `seamfs status` shows whether data waits for it.\n",
               get_disk_index(target), get_server_id(target));
  }
}

Result<int> recover_metadata(AdminConnection& admin, const Arguments& arguments) {
  const auto was_leaderless = wait_for_leader(admin);
  SEAMFS_RETURN_IF_ERROR(was_leaderless);
  wire::ManagerRequest request;
  wire::RecoverRequest& recover = *request.mutable_recover();
  std::random_device random;
  recover.set_nonce(std::uniform_int_distribution<uint64_t>()(random));
  recover.set_uses_upload(!arguments.backup_file.empty());
  recover.set_accepts_loss(arguments.accepts_loss);
  recover.set_uid(geteuid());
  recover.set_gid(getegid());
  const Status upload =
      recover.uses_upload() ? upload_backup(admin, arguments.backup_file) : Status();
  const auto response = upload ? call_until_ready(admin, request) : std::unexpected(upload.error());
  if (!response && response.error().code == EALREADY && *was_leaderless) {
    fmt::print("etcd has a quorum again and its metadata is intact, so no backup was needed.\n");
    return 0;
  }
  SEAMFS_RETURN_IF_ERROR(response);
  print_report(response->recovery_report());
  return 0;
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description,
                               Result<int> (*run)(AdminConnection&, const Arguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("ADMIN_FILE", arguments->admin_file)->required();
    set_action(*command, [arguments, run]() -> Result<int> {
      const auto admin = AdminConnection::create(arguments->admin_file);
      SEAMFS_RETURN_IF_ERROR(admin);
      return run(**admin, *arguments);
    });
    return command;
  };
  add_command("backup", "Save the names and attributes of all files in a local file", save_backup)
      ->add_option("BACKUP_FILE", arguments->backup_file)
      ->required();
  CLI::App* recover =
      add_command("recover", "Restore the metadata after etcd has lost it", recover_metadata);
  recover
      ->add_option("--from", arguments->backup_file,
                   "A file from `seamfs backup`, used if etcd and the servers have nothing newer")
      ->check(CLI::ExistingFile);
  recover->add_flag("--accept-loss", arguments->accepts_loss,
                    "Continue without the disks or changes that an earlier attempt has named");
}

}  // namespace seamfs
