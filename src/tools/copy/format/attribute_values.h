#pragma once

#include "tools/copy/format/manifest.h"

// Compares the attributes that a copy has with those of its source, one by one.
namespace seamfs::copy {

inline constexpr std::string_view kMountedProtectionAdvice =
    ", which a mount cannot set. Name the destination as CLUSTER_FILE:PATH";

// Returns the names of those of `expected` that `actual` has too.
AttributeNames list_matching_attributes(const Attributes& actual, const Attributes& expected);
// Returns the names of the protections and the seal that `attributes` has.
AttributeNames list_protections(const Attributes& attributes);
// Returns those of the `user.` attributes, which every owner can set.
AttributeNames list_user_attributes(const Attributes& attributes);
// Returns those that the copy of an entry with `attributes` gets from this process in a cluster.
AttributeNames list_settable_attributes(const Attributes& attributes);
// Fails with EBADMSG at the first of `names` that `expected` has and `actual` does not match.
Status check_attributes(const Attributes& actual, const Attributes& expected,
                        const AttributeNames& names);

}  // namespace seamfs::copy
