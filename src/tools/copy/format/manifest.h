#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "shared/common/result.h"
#include "tools/copy/format/contents.h"

// The documents that describe a copy. docs/internals/copy.md has their format.
namespace seamfs::copy {

struct Attributes {
  uint32_t mode = 0;  // With the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;
  int64_t modification_time_ns = 0;
  uint64_t size = 0;  // Of a regular file.
  uint64_t device_number = 0;
  bool is_protected = false;
  bool is_write_once = false;
  bool is_sealed = false;
  std::string link_target;
  std::string link_group;  // Of a regular file with hard links: equal for all its names.
  std::map<std::string, std::string> extended_attributes;

  // False for symbolic links and special files, which their attributes describe completely.
  [[nodiscard]] bool has_contents() const { return S_ISREG(mode) || S_ISDIR(mode); }
  bool operator==(const Attributes&) const = default;
};

// See attribute_values.h.
using AttributeNames = std::set<std::string>;

// An S3 object that has a piece of an unassembled copy.
struct StoredPiece {
  ByteRange range;
  std::optional<uint64_t> staged_digest;  // Absent for the object of an earlier assembly.
};

struct SegmentRecord {
  Contents contents;
  uint64_t end = 0;  // The file's size, cropped to the segment. 0: nothing was copied.
  // The segment has all changes up to `token`, if Manifest::get_source_key() is still `source_key`.
  std::string source_key;
  std::string token;
  // From CopyData::list_changes(), for a state of the copy that `contents` describes. May be empty.
  std::string copy_token;
  // For S3, by the offset of a piece: Manifest::assembly_count at its last upload.
  std::map<uint64_t, uint64_t> upload_generations;
  // By offset. Only recover_record() sets it, and it is not stored.
  std::map<uint64_t, StoredPiece> recovered_pieces;
};

struct Manifest {
  enum class State {
    kUpdating,  // The data and the segment records may be ahead of the manifest and of each other.
    kSaved,     // All bytes are durable and verified.
    kComplete,  // The copy is also a plain file or object, with its attributes and its seal.
  };

  [[nodiscard]] std::string get_source_key() const;
  // Covers the size, the holes and the checksums.
  [[nodiscard]] uint64_t compute_digest() const;
  [[nodiscard]] RangeSet list_segments() const;
  // True if the copy is complete, or as complete as a follower's copy of a growing file can be.
  [[nodiscard]] bool is_finished() const;

  State state = State::kUpdating;
  // The run that saved it had more to do: to complete it, or to confirm that it is no mixture.
  bool is_unfinished = false;
  // A follower is updating it and has only added bytes, so the last saved state is still readable.
  bool has_saved_state = false;
  Attributes attributes;
  // By the offset of each segment with written bytes: Contents::compute_digest().
  std::map<uint64_t, uint64_t> segment_digests;
  bool is_salvaged = false;  // --salvage has made it from a damaged or interrupted copy.

  std::string origin;  // Store::get_origin() of the source.
  std::string source_identity;
  uint64_t epoch = 0;  // Raising it invalidates the tokens of all segments.
  std::string token;   // The copy has all changes up to this ChangeList::token.

  std::string copy_identity;          // Empty until the file or object exists.
  std::string copy_stamp;             // Of a state of the copy that no other program had changed.
  AttributeNames applied_attributes;  // Those that the copy itself was found to have.
  AttributeNames omitted_attributes;  // Those that release 0.4.0 has sealed the copy without.

  std::string upload_id;  // Of the S3 multipart upload that receives the pieces directly.
  uint64_t assembly_count = 0;
  uint64_t assembled_digest = 0;  // compute_digest() of the S3 object.
};

struct DirectoryManifest {
  Attributes attributes;
  bool owns_directory = false;  // It was absent or empty, so it gets `attributes`.
  // Includes the entries that the source has deleted. Of those with contents, only the file type is
  // set.
  std::map<std::string, Attributes> entries;

  // As those of a Manifest. Each is empty if it is unknown.
  std::string origin;
  std::string source_identity;
  std::string copy_identity;
  AttributeNames applied_attributes;
  bool is_unfinished = false;  // The directory is to get `attributes`, and may lack them.

  bool operator==(const DirectoryManifest&) const = default;
};

// What a copy had before a change, besides the bytes that were kept.
struct EarlierState {
  int64_t time_ns = 0;  // Of the change.
  Attributes attributes;
  // The file was truncated here, or at 0 lost its seal or its name. What it has had from this
  // offset on since then does not continue this state.
  uint64_t removed_offset = kMaxFileBytes;
  RangeSet written;            // From `removed_offset` on.
  bool is_other_file = false;  // All that was kept until then belongs to another file.
};

// `Document` is SegmentRecord, Manifest, DirectoryManifest or EarlierState.
template <typename Document>
std::string serialize_document(const Document& document);
// Fails with EBADMSG if `text` is damaged.
template <typename Document>
Result<Document> parse_document(std::string_view text);

}  // namespace seamfs::copy
