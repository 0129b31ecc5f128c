#pragma once

#include "tools/copy/stores/store.h"
#include "tools/copy/transfer/context.h"

// Hard links in a copy. Outside a cluster a file has its holes only in its manifest, so each name
// is a complete copy. In a cluster one name of a file is the copy, and each other name is a hard
// link to it, with a link manifest: one whose `link_target` is the relative path of the copy.
namespace seamfs::copy {

// A regular file of the source tree.
struct PlannedFile {
  Location source;
  Location destination;
  Attributes attributes;
  bool has_copy = false;  // If true, `destination` is known to have no link manifest.

  // Results of plan_hard_links().
  Result<bool> needs_copy = true;  // False for a name that is or becomes a link.
  std::vector<Location> new_links;
};

// Decides which of `files` become links in a cluster, and removes the links that are outdated.
// `root` is the destination of the run.
void plan_hard_links(const std::vector<PlannedFile*>& files, const Location& root,
                     Context& context);
// `manifest` is that of `file`, which is not sealed yet.
Status create_link_copy(const Location& file, const Manifest& manifest, const Location& link);
// `file`, which has `manifest`, is to become the copy of another source. Returns true if one of
// `names` has the same copy. If they are its links, one becomes the copy, and `file` is deleted.
Result<bool> hand_over_copy(const Location& file, const Manifest& manifest,
                            const std::vector<Location>& names);
// Returns the copy that `file` is a link to, or else `file`. Fails with EBADMSG if the two names no
// longer have one inode.
Result<Location> resolve_link_copy(const Location& file);

}  // namespace seamfs::copy
