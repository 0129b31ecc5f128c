#pragma once

#include "tools/copy/transfer/context.h"
#include "tools/copy/transfer/source_directory.h"

namespace seamfs::copy {

// True if `manifest` has an entry `name` with another file type than `attributes`.
bool has_other_type(const DirectoryManifest& manifest, const std::string& name,
                    const Attributes& attributes);

// Returns how `source` relates to the directory of which `destination` is a copy. Fails with EEXIST
// if that is another one, whose attributes it would change. The top directory of a copy
// `may_be_shared` by sources with different names.
enum class DirectoryRelation {
  kSame,          // Or there is no copy yet, or it may be replaced.
  kContinuation,  // It was restored from the copy, or has its attributes and all its names.
  kOther,         // It only adds entries.
};
Result<DirectoryRelation> check_directory_identity(const Location& source_location,
                                                   const DirectoryListing& source,
                                                   const Location& destination, bool may_be_shared,
                                                   const CopyOptions& options);

// Creates the directory `destination` if necessary, and returns its manifest. That of a new one has
// no attributes yet. `attributes` are those of the source.
Result<DirectoryManifest> prepare_directory(const Location& destination,
                                            const Attributes& attributes);

// Creates the copy of a directory with its symbolic links and special files, and stores its
// manifest. Reports those that it cannot create to `progress`.
Result<DirectoryManifest> create_directory_copy(const DirectoryListing& source,
                                                const Location& destination, bool records_identity,
                                                Progress& progress);

// Sets the attributes of the directory, and checks them. Call it after its entries are copied.
Status complete_directory_copy(const Location& destination, DirectoryManifest manifest);

}  // namespace seamfs::copy
