#pragma once

#include <set>

#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Returns the attributes of a file, directory or link, also of a copy that exists only in parts.
Result<std::optional<Attributes>> find_entry(const Location& location);

// False also if the store does not answer.
bool is_entry_absent(const Location& location);

struct DirectoryListing {
  Attributes attributes;
  std::map<std::string, Attributes> entries;        // Excludes the manifests.
  std::vector<Error> omissions;                     // As DirectoryNames::omissions.
  std::optional<Error> manifest_error;              // Of the manifest that was skipped.
  std::map<std::string, std::string> entry_stamps;  // Empty for an entry with only a manifest.
  std::string origin;
  std::string identity;  // Of a copy: that of its source. Empty if it is unknown.
  std::string stamp;     // From before the listing.
  uint64_t inode_number = 0;
  bool has_vanished_entry = false;
  bool has_manifest = false;
  bool has_reserved_name = false;        // An entry is named kManifestDirectoryName.
  std::set<std::string> recorded_names;  // Those that the manifest has.
};

// With `uses_manifests`, the result includes the entries that manifests name, even if they are
// missing, and the recorded attributes of the directory. `is_salvaging` skips an unusable manifest.
Result<DirectoryListing> list_entries(const Location& directory, bool uses_manifests,
                                      bool is_salvaging = false);
// Fails if the entry of `directory` that is excluded from `listing` holds other data than
// manifests.
Status check_reserved_name(const Location& directory, const DirectoryListing& listing);

}  // namespace seamfs::copy
