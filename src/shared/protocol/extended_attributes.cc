#include "shared/protocol/extended_attributes.h"

#include <algorithm>

#include "shared/common/escape.h"

namespace seamfs {
namespace {

constexpr std::string_view kProtectedPrefix = "user.seamfs.";

std::unexpected<Error> make_missing_attribute_error(const wire::Inode& inode,
                                                    std::string_view name) {
  return make_error(ENODATA, "inode={} has no extended attribute {}", inode.id(),
                    quote_bytes(name));
}

Status check_capacity(const ExtendedAttributeChange& change, const wire::Inode& inode) {
  size_t byte_count = change.name().size() + change.value().size();
  int attribute_count = 1;
  for (const wire::ExtendedAttribute& attribute : inode.extended_attributes()) {
    if (attribute.name() == change.name()) continue;
    byte_count += attribute.name().size() + attribute.value().size();
    ++attribute_count;
  }
  if (byte_count <= kMaxExtendedAttributeBytes && attribute_count <= kMaxExtendedAttributeCount) {
    return {};
  }
  return make_error(
      ENOSPC, "inode={} would have {} extended attributes of {} bytes, the limits are {} and {}",
      inode.id(), attribute_count, byte_count, kMaxExtendedAttributeCount,
      kMaxExtendedAttributeBytes);
}

}  // namespace

Status validate_extended_attribute_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxExtendedAttributeNameBytes) {
    return make_error(ERANGE, "the attribute name has {} bytes, expected 1 to {}", name.size(),
                      kMaxExtendedAttributeNameBytes);
  }
  // Every write on every node would have to remove it, and mounts are nosuid.
  if (name == "security.capability") {
    return make_error(EOPNOTSUPP, "file capabilities are not supported");
  }
  for (const std::string_view prefix : {"user.", "trusted.", "security."}) {
    if (!name.starts_with(prefix)) continue;
    if (name != prefix && !name.contains('\0')) return {};
    return make_error(EINVAL, "invalid attribute name {}", quote_bytes(name));
  }
  return make_error(EOPNOTSUPP, "the attribute name {} begins with none of {}", quote_bytes(name),
                    "'user.', 'trusted.' and 'security.'");
}

Status validate_extended_attribute_change(const ExtendedAttributeChange& change) {
  SEAMFS_RETURN_IF_ERROR(validate_extended_attribute_name(change.name()));
  const size_t byte_count = change.name().size() + change.value().size();
  if (byte_count <= kMaxExtendedAttributeBytes) return {};
  return make_error(E2BIG, "the name and value of {} have {} bytes, the limit is {}",
                    quote_bytes(change.name()), byte_count, kMaxExtendedAttributeBytes);
}

const std::string* find_extended_attribute(const wire::Inode& inode, std::string_view name) {
  for (const wire::ExtendedAttribute& attribute : inode.extended_attributes()) {
    if (attribute.name() == name) return &attribute.value();
  }
  return nullptr;
}

Result<std::string> get_extended_attribute(const wire::Inode& inode, std::string_view name) {
  if (const std::string* value = find_extended_attribute(inode, name)) return *value;
  return make_missing_attribute_error(inode, name);
}

Status apply_extended_attribute_change(const ExtendedAttributeChange& change, wire::Inode& inode) {
  SEAMFS_RETURN_IF_ERROR(validate_extended_attribute_change(change));
  const std::string& name = change.name();
  const std::string* old_value = find_extended_attribute(inode, name);
  if (old_value == nullptr) {
    if (change.must_exist() || !change.has_value()) {
      return make_missing_attribute_error(inode, name);
    }
  } else if (change.must_be_absent()) {
    return make_error(EEXIST, "inode={} has the extended attribute {}", inode.id(),
                      quote_bytes(name));
  } else if (inode.is_protected() && name.starts_with(kProtectedPrefix) &&
             (!change.has_value() || change.value() != *old_value)) {
    return make_error(EPERM, "inode={} is protected, so its attribute {} cannot change", inode.id(),
                      quote_bytes(name));
  }
  if (change.has_value()) SEAMFS_RETURN_IF_ERROR(check_capacity(change, inode));

  auto& attributes = *inode.mutable_extended_attributes();
  const auto index = std::partition_point(attributes.begin(), attributes.end(),
                                          [&](const auto& other) { return other.name() < name; }) -
                     attributes.begin();
  if (!change.has_value()) {
    attributes.erase(attributes.begin() + index);
    return {};
  }
  if (old_value == nullptr) {
    attributes.Add()->set_name(name);
    std::rotate(attributes.pointer_begin() + index, attributes.pointer_end() - 1,
                attributes.pointer_end());
  }
  attributes[static_cast<int>(index)].set_value(change.value());
  return {};
}

}  // namespace seamfs
