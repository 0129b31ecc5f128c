#include "manager/service/recovery/recovery_service.h"

namespace seamfs {

Status RecoveryService::execute_request(const Request& request, bool is_refusing) {
  const wire::ManagerRequest& message = request.message;
  const metadata::Head& head = state_.head;
  wire::ManagerResponse response;
  if (!is_refusing && !head.is_serving()) {
    return make_error(EAGAIN, "the manager waits for the storage servers");
  }
  if (message.has_recover() && head.has_last_recovery() &&
      head.last_recovery().nonce() == message.recover().nonce() && !is_refusing) {
    *response.mutable_recovery_report() = head.last_recovery();
  } else if (!is_refusing) {
    return make_error(EALREADY, "the metadata is intact, so there is nothing to recover");
  } else if (message.has_upload_backup()) {
    SEAMFS_RETURN_IF_ERROR(append_upload(message.upload_backup()));
  } else {
    if (!recovery_ || recovery_->get_nonce() != message.recover().nonce()) {
      SEAMFS_RETURN_IF_ERROR(start_recovery(message.recover()));
    }
    const char* reason = disks_.is_disk_opening()
                             ? "a server is opening a disk; stop it if that disk hangs"
                             : "the recovery is in progress";
    return std::unexpected(recovery_->get_failure().value_or(Error{EAGAIN, reason}));
  }
  state_.respond(request.get_caller(), std::move(response));
  return {};
}

bool RecoveryService::advance_recovery() {
  if (!recovery_) return false;
  recovery_->run_step();
  return recovery_->is_finished();
}

Status RecoveryService::append_upload(const wire::BackupPiece& piece) {
  if (piece.offset() == 0) upload_ = {};
  if (piece.offset() > upload_.get_offset()) {
    return make_error(EIO, "the upload was interrupted at offset={}: run the command again",
                      upload_.get_offset());
  }
  if (piece.offset() < upload_.get_offset()) return {};  // It was resent.
  upload_.append_bytes(piece.data());
  is_upload_complete_ = piece.is_last();
  return {};
}

Status RecoveryService::start_recovery(const wire::RecoverRequest& request) {
  if (recovery_ && !recovery_->get_failure()) {
    return make_error(EAGAIN, "another recovery is in progress");
  }
  std::optional<MetadataImage> image;
  if (request.uses_upload()) {
    if (!std::exchange(is_upload_complete_, false)) {
      return make_error(EIO, "the upload was interrupted: run the command again");
    }
    auto decoded = upload_.take_image();
    SEAMFS_RETURN_IF_ERROR(decoded);
    image = std::move(*decoded);
  }
  recovery_.emplace(state_, disks_, revision_archive_.make_complete_head(), request,
                    std::move(image));
  return {};
}

}  // namespace seamfs
