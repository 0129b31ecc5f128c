#pragma once

#include <string_view>

namespace seamfs {

// The entry of a directory that holds the manifests of its copies. It is never copied itself. The
// manifests are overwritten in place, so it does not inherit write-once.
inline constexpr std::string_view kManifestDirectoryName = ".seamfs-copy";

}  // namespace seamfs
