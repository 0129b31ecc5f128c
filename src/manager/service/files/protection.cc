#include "manager/service/files/protection.h"

#include <sys/stat.h>

#include "manager/service/files/audit_log.h"
#include "shared/common/survey_layout.h"
#include "shared/protocol/extended_attributes.h"

namespace seamfs {
namespace {

// Returns 0 without a valid survey attribute.
uint64_t get_survey_header_bytes(const wire::Inode& inode) {
  const std::string* value = find_extended_attribute(inode, kSurveyAttributeName);
  if (value == nullptr || !S_ISREG(inode.mode())) return 0;
  return parse_survey_layout(*value).value_or(SurveyLayout()).header_bytes;
}

// Only `unprotect` lifts write-once.
bool is_write_once_after(const wire::NamespaceRequest& call, const wire::Inode& inode) {
  return call.set_protection().is_protected() &&
         (call.set_protection().is_write_once() || inode.is_write_once());
}

}  // namespace

Result<bool> is_write_once_change(const ControlState& state, InodeTable& inodes,
                                  const wire::NamespaceRequest& call) {
  if (!call.has_set_protection() || call.set_protection().has_is_sealed()) return false;
  const auto record = inodes.find_inode(call.inode());
  SEAMFS_RETURN_IF_ERROR(record);
  const wire::Inode& inode = record->inode();
  return S_ISREG(inode.mode()) && (is_write_once_after(call, inode) != inode.is_write_once() ||
                                   extends_writable_header(state, call, inode));
}

bool extends_writable_header(const ControlState& state, const wire::NamespaceRequest& call,
                             const wire::Inode& inode) {
  return inode.is_write_once() && call.set_protection().is_protected() &&
         call.set_protection().is_write_once() &&
         get_survey_header_bytes(inode) > state.map.files.get_header_bytes(inode.id());
}

Status set_protection(ControlState& state, InodeTable& inodes, const wire::NamespaceRequest& call,
                      metadata::InodeRecord& record) {
  wire::Inode& inode = *record.mutable_inode();
  if (inode.link_count() == 0) return make_error(ENOENT, "inode={} was deleted", inode.id());
  if (!S_ISREG(inode.mode()) && !S_ISDIR(inode.mode())) {
    return make_error(EINVAL, "inode={} is neither a regular file nor a directory", inode.id());
  }
  const auto path = inodes.find_path(record);
  SEAMFS_RETURN_IF_ERROR(path);
  const bool is_write_once = is_write_once_after(call, inode);
  if (is_write_once != inode.is_write_once() || extends_writable_header(state, call, inode)) {
    inodes.set_mark(inode.id(), wire::InodeMark::WRITE_ONCE, is_write_once,
                    is_write_once ? get_survey_header_bytes(inode) : 0);
  }
  inode.set_is_write_once(is_write_once);
  inode.set_is_protected(call.set_protection().is_protected());
  record.clear_creator_session();
  record.clear_creator_process_id();
  inodes.set_mark(inode.id(), wire::InodeMark::PROTECTED, inode.is_protected());
  inodes.save_inode(record);
  std::string detail = is_write_once ? "write-once" : "";
  if (const uint64_t header_bytes = state.map.files.get_header_bytes(inode.id())) {
    detail += fmt::format(" header_size={}", header_bytes);
  }
  append_audit_event(state, {inode.is_protected() ? "protect" : "unprotect", &call.actor(),
                             inode.id(), *path, std::move(detail)});
  return {};
}

}  // namespace seamfs
