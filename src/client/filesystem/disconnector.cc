#include "client/filesystem/disconnector.h"

#include "client/filesystem/client.h"
#include "client/filesystem/session_manager.h"
#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"

namespace seamfs {

void Disconnector::disconnect(Callback<void> callback) {
  SEAMFS_CHECK(!handles_.is_disconnecting());
  handles_.begin_disconnect();
  callback_ = std::move(callback);
  timer_.start(kDisconnectTimeout, [this] {
    status_ = make_error(ETIMEDOUT, "{} open files were not saved within {} s",
                         handles_.get_open_file_count(), kDisconnectTimeout.count());
    finish_disconnect();
  });
  if (pending_truncation_count_ == 0 || handles_.get_open_file_count() == 0 ||
      !SEAMFS_RULE("L12.disconnect")) {
    return close_all_handles();
  }
  // A close releases locks, and the truncation could then erase the next holder's writes (L12).
  deferred_handles_ = std::exchange(handles_.get_entries(), {});
  sessions_.flush_all_files([](const Status&) {});  // The closes or the timeout report a failure.
}

void Disconnector::finish_truncation() {
  if (--pending_truncation_count_ > 0 || !deferred_handles_ || !callback_) return;
  handles_.get_entries() = std::move(*deferred_handles_);
  deferred_handles_.reset();
  close_all_handles();
}

void Disconnector::handle_file_release() {
  if (handles_.is_disconnecting() && handles_.get_open_file_count() == 0) {
    runtime_.defer([this] { complete_stripes(); });
  }
}

void Disconnector::close_all_handles() {
  while (!handles_.get_entries().empty()) {
    const auto& [id, handle] = *handles_.get_entries().begin();
    // The close of a read-only handle also fails if only its session has ended.
    const bool can_report_loss = handle.is_writable || !handle.inherited_loss;
    client_.close(id, [this, can_report_loss](Status status) {
      if (can_report_loss && !status && status_) status_ = std::move(status);
    });
  }
  if (handles_.get_open_file_count() == 0) complete_stripes();
}

// The bytes are saved, and after the timeout repair completes their stripes (S11).
void Disconnector::complete_stripes() {
  constexpr Duration kCompletionTimeout = std::chrono::seconds(2);
  if (!callback_) return;
  if (sessions_.get_session_id() == 0 || !SEAMFS_RULE("S11.disconnect")) return finish_disconnect();
  timer_.start(kCompletionTimeout, [this] { finish_disconnect(); });
  sessions_.get_data_client().complete_stripes(
      make_deferred<void>(runtime_, [this](const Status&) { finish_disconnect(); }));
}

void Disconnector::finish_disconnect() {
  if (!callback_) return;
  timer_.cancel();
  sessions_.stop(handles_.get_open_file_count() == 0,
                 [this, callback = std::exchange(callback_, nullptr)]() mutable {
                   callback(status_ ? sessions_.get_losses().check_all_files() : status_);
                 });
}

}  // namespace seamfs
