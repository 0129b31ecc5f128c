#pragma once

#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/context.h"
#include "tools/copy/transfer/replaced_bytes.h"

namespace seamfs::copy {

// `file` differs from its manifest.
std::unexpected<Error> make_changed_copy_error(const Location& file);

// Which copies of another file a source may replace. Their bytes are kept as after a truncate.
enum class Replacement { kNone, kUnprotected, kUnsealed };

// The error code for a name that holds the copy of another file.
inline constexpr int kOtherFileError = ENOTUNIQ;

// One copy that this process may change: its ownership, its lock and the states of its manifest.
class Destination {
 public:
  // Waits for other processes that write to `file`. Fails with EEXIST or kOtherFileError unless
  // `file` is absent, an unchanged copy of `source`, or one that `source` continues or may replace.
  static Result<std::unique_ptr<Destination>> open(const Location& file, SourceFile& source,
                                                   const std::string& origin,
                                                   Replacement replacement, Context& context);
  Destination(const Location& file, Context& context)
      : file_(file), directory_(file), context_(context) {}

  [[nodiscard]] const Location& get_location() const { return file_; }
  [[nodiscard]] const ManifestDirectory& get_directory() const { return directory_; }
  // The attributes and digests are those of the last commit().
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  [[nodiscard]] CopyData& get_data() { return *data_; }
  // True if the data may have bytes that the segment records do not describe.
  [[nodiscard]] bool is_uncertain() const { return is_uncertain_; }
  // True if another program may have changed the recorded bytes since an update was interrupted.
  [[nodiscard]] bool needs_verification() const { return needs_verification_; }

  [[nodiscard]] Status check_size_limit(uint64_t size) const;
  // Another identity than before invalidates all tokens, so that the checksums are compared.
  void set_source_identity(const std::string& identity);

  // These four are thread-safe.

  // Returns the record of the segment at `offset`.
  [[nodiscard]] Result<SegmentRecord> load_record(uint64_t offset);
  Status save_record(uint64_t offset, const SegmentRecord& record);
  // Must precede each change of the data or of a record's contents.
  Status begin_update();
  // Keeps `ranges` of `piece`, which was read from the copy, before they are replaced.
  Status keep_bytes(const Piece& piece, const RangeSet& ranges);

  // Keeps the size, the attributes, and the holes from `removed_offset` on, before they change.
  Status keep_state(uint64_t removed_offset);
  // Gives a write-once copy the layout in `attributes`, so that its header stays writable.
  Status declare_survey_header(const Attributes& attributes);
  // Takes the copy from the readers that a source with `attributes` has lost, before it gets bytes
  // that they must not see.
  Status restrict_access(const Attributes& attributes);
  // Removes the bytes from about `offset` on, and keeps them.
  Status rewind(uint64_t offset);
  // Makes `manifest` the stored one, once all its segments are saved.
  Status commit(Manifest manifest);
  // Records the stamp of the data after a failed pass, which spares the next one a verification.
  Status record_interruption();
  // Fails unless each segment record of the saved copy is stored and intact.
  Status check_records();
  // Records that a pass has found no change, for a copy whose completion is postponed.
  Status confirm();
  // Makes the saved copy a plain file or object with its attributes and its seal. Before those, it
  // gets the hard links `new_links`. Returns those of them that are under another quota or exceed
  // the limit on names.
  Result<std::vector<Location>> complete(const std::vector<Location>& new_links);

 private:
  // What the copy holds, as seen from the source.
  enum class Relation {
    kSame,
    kOtherFile,   // The source is to replace it.
    kSavedState,  // The source continues its last saved state, without the interrupted pass.
  };

  Status take_lock();
  // Makes the next pass compare the checksums of all segments.
  void invalidate_tokens();
  // Fails if another file has taken the name of the open one.
  Status set_attributes(const Attributes& attributes);
  Result<Relation> check_ownership(SourceFile& source, const std::string& origin,
                                   Replacement replacement, const Attributes& attributes);
  Result<Relation> check_identity(SourceFile& source, const std::string& origin,
                                  Replacement replacement);
  Status check_unchanged(const EntryStatus& status, SourceFile& source);
  Status replace_file(const std::string& source_identity, const Attributes& attributes);
  // Moves the bytes beyond the last saved size to the replaced ones.
  Status undo_interrupted_pass();
  // Records those of the source's `attributes` that an earlier release has sealed the copy without.
  void record_omitted_attributes(const Attributes& attributes);
  [[nodiscard]] AttributeNames list_required_attributes(const Attributes& attributes) const;
  // Fails if the copy is sealed, and so cannot get `attributes`.
  [[nodiscard]] Status check_sealed_attributes(const Attributes& attributes) const;
  // Gives a saved copy the attributes that do not hinder further passes.
  Status apply_interim_attributes();
  // Fails if a copy in a cluster lacks an attribute that this process can set.
  [[nodiscard]] Status check_stored_attributes() const;
  // Fails if a copy in a mount lacks a protection or its seal.
  [[nodiscard]] Status check_mounted_protections() const;
  // Returns the end of the last bytes that a segment record describes.
  [[nodiscard]] Result<uint64_t> find_recorded_end() const;
  // Fails if the data has changed since this process has saved or checked it.
  [[nodiscard]] Status check_stamp() const;
  Status reset(const Attributes& attributes);
  Status open_data(uint64_t expected_size);
  Status crop_record(uint64_t segment_offset, uint64_t offset);
  // Records the present identity and stamp of the data, and stores the manifest.
  Status save_manifest(Manifest::State state);
  Status refresh_status();
  Status save_state(Manifest::State state);
  Status set_manifest_lock(int type);

  Location file_;
  ManifestDirectory directory_;
  Context& context_;
  std::unique_ptr<LockFile> lock_;
  Manifest manifest_;
  std::unique_ptr<CopyData> data_;
  Attributes stored_attributes_;  // Those that the store enforces.
  // The last ones that apply_interim_attributes() has set. A local store may lack some.
  Attributes interim_attributes_;
  bool is_uncertain_ = false;
  bool needs_verification_ = false;
  std::mutex record_mutex_;
  std::map<uint64_t, SegmentRecord> saved_records_;  // The highest, which a follower needs again.
  std::mutex mutex_;
  bool has_replaced_bytes_ = false;                    // In the current update.
  std::optional<ReplacedBytesWriter> replaced_bytes_;  // Of the current update.
};

}  // namespace seamfs::copy
