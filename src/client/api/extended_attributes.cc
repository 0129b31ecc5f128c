#include "client/api/extended_attributes.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "client/api/permissions.h"
#include "shared/common/escape.h"

namespace seamfs {
namespace {

bool is_trusted_name(std::string_view name) { return name.starts_with("trusted."); }

Status check_change_permission(const wire::Inode& inode, std::string_view name) {
  if (!name.starts_with("user.")) {
    if (is_root_user()) return {};
    return make_error(EPERM, "only root may change the attribute {}", quote_bytes(name));
  }
  if (!S_ISREG(inode.mode()) && !S_ISDIR(inode.mode())) {
    return make_error(EPERM, "only regular files and directories can have the attribute {}",
                      quote_bytes(name));
  }
  if (S_ISDIR(inode.mode()) && (inode.mode() & S_ISVTX) != 0) {
    SEAMFS_RETURN_IF_ERROR(check_ownership(inode));
  }
  return check_access(inode, W_OK);
}

Status send_change(BlockingClient& client, const wire::Inode& inode,
                   const ExtendedAttributeChange& change) {
  SEAMFS_RETURN_IF_ERROR(validate_extended_attribute_change(change));
  SEAMFS_RETURN_IF_ERROR(check_change_permission(inode, change.name()));
  return client.call_for(get_own_process(), &Client::set_extended_attribute, inode.id(), change);
}

}  // namespace

Result<ExtendedAttributeChange> make_attribute_assignment(std::string_view name,
                                                          std::string_view value, int flags) {
  if ((flags & ~(XATTR_CREATE | XATTR_REPLACE)) != 0) {
    return make_error(EINVAL, "unknown setxattr flags={:#x}", flags);
  }
  ExtendedAttributeChange change;
  change.set_name(std::string(name));
  change.set_value(std::string(value));
  change.set_must_be_absent((flags & XATTR_CREATE) != 0);
  change.set_must_exist((flags & XATTR_REPLACE) != 0);
  return change;
}

std::string list_extended_attributes(const wire::Inode& inode, bool is_root) {
  std::string names;
  for (const wire::ExtendedAttribute& attribute : inode.extended_attributes()) {
    if (is_root || !is_trusted_name(attribute.name())) names.append(attribute.name()) += '\0';
  }
  return names;
}

Result<std::string> read_extended_attribute(const wire::Inode& inode, std::string_view name) {
  SEAMFS_RETURN_IF_ERROR(validate_extended_attribute_name(name));
  if (is_trusted_name(name) && !is_root_user()) {
    return make_error(ENODATA, "only root may read the attribute {}", quote_bytes(name));
  }
  if (name.starts_with("user.")) SEAMFS_RETURN_IF_ERROR(check_access(inode, R_OK));
  return get_extended_attribute(inode, name);
}

Status set_extended_attribute(BlockingClient& client, const wire::Inode& inode,
                              std::string_view name, std::string_view value, int flags) {
  const auto change = make_attribute_assignment(name, value, flags);
  SEAMFS_RETURN_IF_ERROR(change);
  return send_change(client, inode, *change);
}

Status remove_extended_attribute(BlockingClient& client, const wire::Inode& inode,
                                 std::string_view name) {
  ExtendedAttributeChange change;
  change.set_name(std::string(name));
  return send_change(client, inode, change);
}

}  // namespace seamfs
