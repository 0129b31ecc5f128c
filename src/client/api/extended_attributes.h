#pragma once

#include <string>
#include <string_view>

#include "client/api/blocking_client.h"
#include "shared/protocol/extended_attributes.h"

namespace seamfs {

// `flags` is as for setxattr().
Result<ExtendedAttributeChange> make_attribute_assignment(std::string_view name,
                                                          std::string_view value, int flags);
// Returns the names, each followed by NUL. Only root sees those that begin with "trusted.".
std::string list_extended_attributes(const wire::Inode& inode, bool is_root);

// These check the permissions of this process, as Linux does.
Result<std::string> read_extended_attribute(const wire::Inode& inode, std::string_view name);
Status set_extended_attribute(BlockingClient& client, const wire::Inode& inode,
                              std::string_view name, std::string_view value, int flags = 0);
Status remove_extended_attribute(BlockingClient& client, const wire::Inode& inode,
                                 std::string_view name);

}  // namespace seamfs
