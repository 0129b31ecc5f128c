#pragma once

#include <string>
#include <string_view>

#include "shared/common/result.h"
#include "shared/protocol/namespace.pb.h"

// Extended attributes are fields of the inode, so they share its record, lease, backup and life.
namespace seamfs {

using ExtendedAttributeChange = wire::NamespaceRequest::SetExtendedAttribute;

// Of one inode. The bytes are those of all names and values.
inline constexpr size_t kMaxExtendedAttributeBytes = 8192;
inline constexpr int kMaxExtendedAttributeCount = 256;
inline constexpr size_t kMaxExtendedAttributeNameBytes = 255;

// Fails with ERANGE for a bad length, and with EOPNOTSUPP for a name that no inode can have.
Status validate_extended_attribute_name(std::string_view name);
Status validate_extended_attribute_change(const ExtendedAttributeChange& change);

// Returns null if `inode` has no attribute `name`.
const std::string* find_extended_attribute(const wire::Inode& inode, std::string_view name);
// As find_extended_attribute(), but fails with ENODATA.
Result<std::string> get_extended_attribute(const wire::Inode& inode, std::string_view name);

// Fails as setxattr() and removexattr() do, and then leaves `inode` unchanged. On a protected
// inode, an attribute whose name begins with "user.seamfs." keeps its first value (M8).
Status apply_extended_attribute_change(const ExtendedAttributeChange& change, wire::Inode& inode);

}  // namespace seamfs
