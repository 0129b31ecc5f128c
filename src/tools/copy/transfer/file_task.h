#pragma once

#include "tools/copy/transfer/destination.h"
#include "tools/copy/transfer/hard_links.h"

// The work of one round on one regular file.
namespace seamfs::copy {

// What the next round knows of a file.
struct FileState {
  [[nodiscard]] bool has_copy() const { return !file_identity.empty(); }

  std::unique_ptr<Destination> destination;  // While a follower sees the file change.
  Path copy_path;
  std::string file_identity;  // From get_file_identity().
  std::string listed_stamp;   // Of the source, in the listing that preceded the last pass.
  Attributes attributes;
  std::string token;
  uint64_t copy_digest = 0;  // Of the copy's manifest and stamp.
};

struct FileTask : PlannedFile {
  bool was_saved = false;  // By an earlier round.
  std::string listed_stamp;
  bool needs_manifest = false;
  Replacement replacement = Replacement::kNone;

  FileState state;  // While the task runs.
  Status status;
  bool has_vanished = false;            // The source has, since the listing.
  bool is_new_copy = false;             // No earlier round had saved it, or that copy was lost.
  std::vector<Location> refused_links;  // Of `new_links`. They become separate copies.
};

// Runs a pass if the file has changed, and a second one if the first leaves the copy unfinished.
// Completes the copy once the file does not change.
Status follow_file(FileTask& task, Context& context);
// Runs passes until the copy is complete. Fails with EAGAIN if the file keeps changing. A follower
// may leave a copy as it does between its rounds, unless the file is sealed or being overwritten.
Status complete_file(FileTask& task, Context& context);
// True if `copy` is still as the round that returned `state` has left it.
bool is_copy_unchanged(const Location& copy, const FileState& state);

}  // namespace seamfs::copy
