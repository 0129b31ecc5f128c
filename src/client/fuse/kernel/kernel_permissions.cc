#include "client/fuse/kernel/kernel_permissions.h"

namespace seamfs {

void KernelPermissions::record_reply(const Permissions& permissions) {
  const std::lock_guard lock(mutex_);
  set_expected(permissions);
}

void KernelPermissions::record_forced_reply(const Permissions& permissions, pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  set_expected(permissions);
  forced_reply_ = {permissions, thread_id, sequence_};
}

void KernelPermissions::record_locked_request() {
  const std::lock_guard lock(mutex_);
  if (forced_reply_) apply_forced_reply();
}

void KernelPermissions::record_request(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  if (forced_reply_ && thread_id != 0 && forced_reply_->thread_id == thread_id) {
    apply_forced_reply();
  }
}

bool KernelPermissions::is_confirmed(const Permissions& permissions) const {
  const std::lock_guard lock(mutex_);
  return is_confirmed_ && expected_.value_or(permissions) == permissions;
}

bool KernelPermissions::is_outdated(const Permissions& permissions) const {
  const std::lock_guard lock(mutex_);
  return expected_.value_or(permissions) != permissions;
}

bool KernelPermissions::is_owner_outdated(const Permissions& permissions) const {
  const std::lock_guard lock(mutex_);
  const auto [mode, uid, gid] = expected_.value_or(permissions);
  return Permissions{std::get<0>(permissions), uid, gid} != permissions;
}

bool KernelPermissions::needs_locked_request(const Permissions& permissions) const {
  const std::lock_guard lock(mutex_);
  return forced_reply_ && forced_reply_->permissions != permissions;
}

KernelPermissions::Sequence KernelPermissions::start_check(const Permissions& permissions) {
  const std::lock_guard lock(mutex_);
  set_expected(permissions);
  return sequence_;
}

// Once the check's request is answered, the kernel ignores the replies to all earlier ones.
void KernelPermissions::finish_check(Sequence sequence) {
  const std::lock_guard lock(mutex_);
  if (sequence == sequence_ && (!forced_reply_ || forced_reply_->permissions == expected_)) {
    is_confirmed_ = true;
  }
}

void KernelPermissions::set_expected(const Permissions& permissions) {
  if (expected_.value_or(permissions) != permissions) {
    is_confirmed_ = false;
    ++sequence_;
  }
  expected_ = permissions;
}

// The reply may have replaced other values just now, which voids a running check.
void KernelPermissions::apply_forced_reply() {
  if (forced_reply_->sequence == sequence_) {
    is_confirmed_ = true;
  } else if (forced_reply_->permissions != expected_) {
    ++sequence_;
  }
  forced_reply_.reset();
}

}  // namespace seamfs
