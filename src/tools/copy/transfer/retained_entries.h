#pragma once

#include "tools/copy/stores/store.h"
#include "tools/copy/transfer/context.h"

// The entries that stay in a copy after the source has deleted or renamed them.
namespace seamfs::copy {

struct RetainedEntry {
  Location location;
  bool is_directory = false;
};

// Reports each of `entries`, and of the entries below them, that `verify` or copying back would
// refuse as unfinished. Finishes the directories.
void check_retained_entries(std::vector<RetainedEntry> entries, Context& context);

// Returns the regular files that the manifests of `directory` and of its descendants name.
Result<std::vector<Location>> list_copied_files(const Location& directory);

}  // namespace seamfs::copy
