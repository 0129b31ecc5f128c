#pragma once

#include "shared/common/copy_manifest_name.h"
#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// True if `name` is one that a directory named kManifestDirectoryName can have.
bool is_manifest_entry(const std::string& name);
// Returns the directory that has one subdirectory for each copied file of `directory`.
Path get_manifest_root(const Path& directory);
// Returns the directory that holds everything about the copy at `file`.
Path get_manifest_path(const Path& file);

Result<std::optional<DirectoryManifest>> load_directory_manifest(const Location& directory);
Status save_directory_manifest(const Location& directory, const DirectoryManifest& manifest);

// The documents of one copied file. Thread-safe.
class ManifestDirectory {
 public:
  explicit ManifestDirectory(const Location& file)
      : directory_{file.store, get_manifest_path(file.path)} {}

  [[nodiscard]] const Location& get_location() const { return directory_; }
  [[nodiscard]] Result<std::optional<Manifest>> load_manifest() const;
  [[nodiscard]] Status save_manifest(const Manifest& manifest) const;
  // Returns the record of the segment that contains `offset`, or an empty one.
  [[nodiscard]] Result<SegmentRecord> load_record(uint64_t offset) const;
  // As load_record(). Unless `manifest` is being updated, fails with EBADMSG if they disagree.
  [[nodiscard]] Result<SegmentRecord> load_checked_record(uint64_t offset,
                                                          const Manifest& manifest) const;
  [[nodiscard]] Status save_record(uint64_t offset, const SegmentRecord& record) const;
  // Returns the segments that have a record.
  [[nodiscard]] Result<RangeSet> list_records() const;

 private:
  [[nodiscard]] Location get_record_location(uint64_t offset) const;

  Location directory_;
};

}  // namespace seamfs::copy
