#pragma once

#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/context.h"

// Decides whether a source and a copy belong together, if their recorded identities differ.
namespace seamfs::copy {

// Returns the part of a SourceFile::get_identity() that is equal for a file, for its copies, and
// for their salvaged and undone states. The versions of an S3 object count as one file.
std::string get_file_identity(std::string_view source_identity);
// For two identities with one origin. Release 0.4.0 recorded only the inode number in a mount.
bool is_same_identity(std::string_view identity, std::string_view recorded_identity);
// False for an inode number without a birth time, which another file system can have too.
bool is_unique_identity(std::string_view source_identity);

// True if `source`, which is another file than `manifest` names, has every byte, protection and
// extended attribute of the copy, and no other bytes if that is sealed. A restored file has.
Result<bool> is_continuation(SourceFile& source, const ManifestDirectory& directory,
                             const Manifest& manifest, Context& context);

// True if the copy at `file` is that of an interrupted follower, and `source` has every byte,
// protection and extended attribute of its last saved state, which a plain restore returns.
Result<bool> continues_saved_state(SourceFile& source, const Location& file, Manifest manifest,
                                   Context& context);

// True if each block of the file at `file` matches its record, or has only zeros and bytes of
// `source`. That identifies an interrupted copy whose inode number has changed.
Result<bool> is_partial_copy(SourceFile& source, const Location& file, Manifest manifest,
                             Context& context);

}  // namespace seamfs::copy
