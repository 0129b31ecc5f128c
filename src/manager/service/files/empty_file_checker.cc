#include "manager/service/files/empty_file_checker.h"

#include "manager/service/files/file_measurement.h"
#include "manager/service/files/inode_leases.h"

namespace seamfs {
namespace {

// The deletion is repeated within this time.
constexpr Duration kResultLifetime = std::chrono::seconds(1);

}  // namespace

Result<bool> EmptyFileChecker::is_file_empty(InodeId inode) {
  if (inode <= get_last_inode_with_loss(state_.map)) return false;
  std::erase_if(checks_, [this](const auto& entry) {
    return entry.second.expiry_time <= state_.get_active_time();
  });
  const auto [entry, is_new] = checks_.try_emplace(inode);
  if (entry->second.is_empty) return *entry->second.is_empty;
  if (is_new) {
    const uint64_t id = entry->second.id = ++last_check_id_;
    measure_files(state_.map, disks_, {inode}, [this, inode, id](const auto& files) {
      const auto check = checks_.find(inode);
      if (check == checks_.end() || check->second.id != id) return;
      if (!files) {
        checks_.erase(check);
        return;
      }
      check->second.is_empty = files->front().size() == 0;
      check->second.expiry_time = state_.get_active_time() + kResultLifetime;
    });
  }
  return make_error(kLeaseConflict, "inode={} is being measured", inode);
}

}  // namespace seamfs
