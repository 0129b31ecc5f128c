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

// Loading a document fails with EBADMSG if it is damaged or unreadable, and with ENOTSUP if its
// format number is unknown.
inline bool is_unusable_document(const Error& error) {
  return error.code == EBADMSG || error.code == ENOTSUP;
}

Result<std::optional<DirectoryManifest>> load_directory_manifest(const Location& directory);
Status save_directory_manifest(const Location& directory, const DirectoryManifest& manifest);
// If the manifest of `directory` is damaged, replaces it by one without entries.
Status repair_directory_manifest(const Location& directory);

// A user can write any manifest, and must not get a set-ID program or a device node from root's
// copy. These fail with EPERM if root would create one from a manifest of another user.
Status check_node_privileges(const Location& directory, const std::string& name,
                             const Attributes& attributes);
Status check_file_privileges(const Location& file, const Attributes& attributes);

// The documents of one copied file. Thread-safe.
class ManifestDirectory {
 public:
  explicit ManifestDirectory(const Location& file)
      : file_(file), directory_{file.store, get_manifest_path(file.path)} {}

  [[nodiscard]] const Location& get_location() const { return directory_; }
  [[nodiscard]] Result<std::optional<Manifest>> load_manifest() const;
  // Returns the manifest of an interrupted copy, from the file's status and the intact records.
  // It replaces a damaged one. Its source_identity is empty if no record has it.
  [[nodiscard]] Result<Manifest> rebuild_manifest() const;
  // Replaces a damaged manifest, unless the records name another source than `source_identity`.
  [[nodiscard]] Status repair_manifest(const std::string& source_identity) const;
  // Includes set_access().
  [[nodiscard]] Status save_manifest(const Manifest& manifest) const;
  // Lets only those read the documents who can read a file with `attributes`.
  [[nodiscard]] Status set_access(const Attributes& attributes) const;
  // Returns the record of the segment that contains `offset`, or an empty one.
  [[nodiscard]] Result<SegmentRecord> load_record(uint64_t offset) const;
  // As load_record(). Unless `manifest` is being updated, fails with EBADMSG if they disagree.
  [[nodiscard]] Result<SegmentRecord> load_checked_record(uint64_t offset,
                                                          const Manifest& manifest) const;
  [[nodiscard]] Status save_record(uint64_t offset, const SegmentRecord& record) const;
  // Returns the segments that have a record.
  [[nodiscard]] Result<RangeSet> list_records() const;
  [[nodiscard]] Location get_record_location(uint64_t offset) const;

 private:
  Location file_;
  Location directory_;
};

}  // namespace seamfs::copy
