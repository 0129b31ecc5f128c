#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "tools/copy/format/manifest.h"

// What a local file system, a cluster and an S3 bucket have in common. All methods block and are
// thread-safe.
namespace seamfs::copy {

class RateLimiter;

using Path = std::filesystem::path;  // Absolute and normal.

// A store that cannot replace a document atomically first writes it to a file with this suffix.
inline constexpr std::string_view kSpareSuffix = ".spare";

struct EntryStatus {
  Attributes attributes;
  std::string identity;  // Differs for another file at the same path.
  std::string stamp;     // Also differs after a change of the file.
  uint64_t inode_number = 0;
  int64_t change_time_ns = 0;
};

struct Access {
  std::optional<uint32_t> uid;  // Only root sets it. An absent ID stays as it is.
  std::optional<uint32_t> gid;
  uint32_t permissions = 0;
};

struct DirectoryNames {
  std::vector<std::string> names;
  std::vector<Error> omissions;  // One for each entry that no path can name.
};

struct ChangeList {
  RangeSet ranges;  // Aligned to the requested unit. They include all bytes that were written.
  uint64_t removed_offset = kMaxFileBytes;    // From here on, bytes may have become holes.
  std::string token;                          // Identifies a state that later reads include.
  uint64_t truncated_offset = kMaxFileBytes;  // Of a truncate since the token, if the store knows.
};

class SourceFile {
 public:
  virtual ~SourceFile() = default;

  [[nodiscard]] virtual std::string get_identity() const = 0;
  virtual Result<EntryStatus> get_status() = 0;
  // Lists what has changed in `range` since `token`, which the same file has returned for the same
  // range. With an empty token it lists all data.
  virtual Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                          uint64_t unit) = 0;
  // Fills the buffer of `piece` and sets `written`. Bytes beyond the file's end are holes.
  virtual Status read(Piece& piece) = 0;
  // As read(), but the bytes that a cluster has lost become holes. Returns those that may be lost.
  virtual Result<RangeSet> read_remaining_bytes(Piece& piece) {
    SEAMFS_RETURN_IF_ERROR(read(piece));
    return RangeSet();
  }
  // True if list_damage() names losses of the original, and not of a copy.
  [[nodiscard]] virtual bool is_original() const { return false; }
  // Makes the writes that other nodes have cached visible to the calls above.
  virtual Status save_writes() { return {}; }
  // Returns nothing unless --salvage has met damage so far, and else the ranges that may lack bytes
  // for that reason.
  [[nodiscard]] virtual std::optional<RangeSet> list_damage() const { return std::nullopt; }
};

// The bytes of a copy.
class CopyData {
 public:
  struct Traits {
    bool is_in_place = true;       // Otherwise write() replaces a whole piece, atomically.
    bool has_exact_holes = false;  // Otherwise holes can read as written zeros.
    bool checks_writes = true;     // Otherwise only reading shows that the bytes have arrived.
    bool is_readable = true;
    bool tracks_changes = false;  // Otherwise list_changes() must not be called.
  };
  using RecordLoader = std::function<Result<SegmentRecord>(uint64_t offset)>;

  virtual ~CopyData() = default;

  [[nodiscard]] virtual Traits get_traits() const = 0;
  // As EntryStatus::identity, if the copy is written in place.
  [[nodiscard]] virtual std::string get_identity() const { return {}; }
  // Returns nothing while the manifest alone defines the size.
  virtual Result<std::optional<uint64_t>> get_size() = 0;
  // Lists the units in `range` that may have bytes which no record describes.
  virtual Result<RangeSet> list_data(ByteRange range, uint64_t unit) = 0;
  // Lists the versions of the pieces in `range` that read() finds only through a record.
  virtual Result<std::vector<StoredPiece>> list_stored_pieces(ByteRange /*range*/) { return {}; }
  // As SourceFile::list_changes(). The token of another file counts as empty.
  virtual Result<ChangeList> list_changes(ByteRange /*range*/, const std::string& /*token*/,
                                          uint64_t /*unit*/) {
    return make_error(ENOTSUP, "the store does not track the changes of a copy");
  }
  // As SourceFile::read(), from the storage and not from a cache. `record` is the stored one.
  virtual Status read(Piece& piece, const SegmentRecord& record) = 0;
  // As read(), but the blocks that the storage has lost become holes. Returns those blocks.
  virtual Result<RangeSet> read_available_blocks(Piece& piece, const SegmentRecord& record) = 0;
  // Stores `ranges` of `piece`, which `contents` describes, and returns the bytes sent.
  // `may_exist` is true if an interrupted run may have stored them.
  virtual Result<uint64_t> write(const Piece& piece, const RangeSet& ranges,
                                 const Contents& contents, bool may_exist,
                                 RateLimiter& limiter) = 0;
  virtual Status sync() = 0;
  virtual Status resize(uint64_t size) = 0;
  // Turns a saved copy into a plain file or object, and records that in `manifest`.
  virtual Status assemble(Manifest& /*manifest*/, const RecordLoader& /*load_record*/) {
    return {};
  }
  // Deletes what assemble() has made redundant. Call it once that manifest is stored.
  virtual Status delete_staged_data() { return {}; }
};

// Reads `piece`, and returns the blocks that are unreadable or differ from `record`.
Result<RangeSet> find_damaged_blocks(CopyData& data, Piece& piece, const SegmentRecord& record);

enum class CopyAccess {
  kRead,
  kWrite,             // By one process, until the copy is complete.
  kWriteAndReadBack,  // By several processes, or what is saved must be readable meanwhile.
};

// Advisory locks on numbered slots. They end with the object or its process.
class LockFile {
 public:
  virtual ~LockFile() = default;
  // `type` is F_RDLCK, F_WRLCK or F_UNLCK. Fails with EAGAIN on a conflict, unless `is_blocking`.
  virtual Status set_lock(uint64_t slot, int type, bool is_blocking) = 0;
};

class Store {
 public:
  virtual ~Store() = default;

  // Returns `path` as a LOCATION.
  [[nodiscard]] virtual std::string get_location(const Path& path) const = 0;
  // Returns a name of `path` that is the same on every machine.
  [[nodiscard]] virtual std::string get_origin(const Path& path) const {
    return get_location(path);
  }
  // Returns the name under which list_directory() shows the entry `name`.
  [[nodiscard]] virtual std::string get_stored_name(const std::string& name) const { return name; }
  // True if its files have exact holes and seals, and so need no manifest to be a source.
  [[nodiscard]] virtual bool is_cluster() const { return false; }
  // True if `path` is in a cluster, which a local path is through a mount.
  [[nodiscard]] virtual bool is_in_cluster(const Path& /*path*/) const { return is_cluster(); }
  // False if directories, symbolic links and attributes exist only in manifests.
  [[nodiscard]] virtual bool is_file_system() const { return true; }
  // False if the owner and the mode of `path` may come from the options of its mount.
  [[nodiscard]] virtual bool stores_owners(const Path& /*path*/) const { return is_cluster(); }
  [[nodiscard]] virtual uint64_t get_max_file_bytes() const { return kMaxFileBytes; }

  // No method follows a symbolic link below the path that the command line names.

  // Returns nothing if `path` does not exist.
  virtual Result<std::optional<EntryStatus>> get_status(const Path& path) = 0;
  // Returns no names if `path` does not exist.
  virtual Result<std::vector<std::string>> list_directory(const Path& path) = 0;
  // As list_directory(), for a directory that other programs may have filled.
  virtual Result<DirectoryNames> list_source_directory(const Path& path);
  virtual Result<std::optional<std::string>> read_file(const Path& path) = 0;

  // These are durable when they return, and create the missing parent directories.

  // Atomic, or else the complete new text is in the file with kSpareSuffix.
  virtual Status write_document(const Path& path, std::string_view text) = 0;
  // Atomic. Only the owner can read the new file.
  virtual Status create_file(const Path& path, std::string_view bytes) = 0;
  // Creates a missing directory for its owner alone, and then sets what the user may of `access`.
  // That change is durable with the directory's next one.
  virtual Status set_directory_access(const Path& path, const Access& access) = 0;
  // Creates a symbolic link or a special file, and replaces an existing one of its type. Fails with
  // ENOTSUP if only a manifest can hold that special file.
  virtual Status create_node(const Path& path, const Attributes& attributes) = 0;
  // These four are for a cluster.
  virtual Status set_extended_attributes(const Path& path, const Attributes& attributes);
  virtual Status create_hard_link(const Path& path, const Path& link_path);
  virtual Status remove_hard_link(const Path& link_path);
  virtual Status rename_entry(const Path& path, const Path& new_path);
  // Sets all that the store supports, except the size. Only root sets the owner. Fails with ESTALE
  // unless `identity` is empty or that of the regular file at `path`.
  virtual Status set_attributes(const Path& path, const Attributes& attributes,
                                const std::string& identity) = 0;

  virtual Result<std::unique_ptr<LockFile>> open_lock_file(const Path& path) = 0;
  virtual Result<std::unique_ptr<SourceFile>> open_file(const Path& path) = 0;
  // For writing, it creates a missing file, and may set `manifest.upload_id`. Fails with ESTALE if
  // what was uploaded so far cannot be used. `manifest` must outlive the result.
  virtual Result<std::unique_ptr<CopyData>> open_copy(const Path& path, Manifest& manifest,
                                                      CopyAccess access,
                                                      uint64_t expected_size) = 0;
};

// A path in a store.
struct Location {
  std::shared_ptr<Store> store;
  Path path;

  [[nodiscard]] Location get_child(const Path& name) const { return {store, path / name}; }
  // For messages.
  [[nodiscard]] std::string quote() const;
};

// True if both name one directory of a cluster, through any cluster files or mounts.
bool is_same_cluster_directory(const Location& first, const Location& second);

std::unexpected<Error> make_foreign_file_error(const Location& file);

std::unexpected<Error> make_replaced_entry_error(const std::string& location);
// Fails with ESTALE unless `mode`, which `path` has, and `expected_mode` have one file type.
Status check_file_type(const Path& path, uint32_t mode, uint32_t expected_mode);

// False for the extended attributes that belong to one machine, such as ACLs and security labels.
// Those of a cluster belong to none, and root copies them all.
inline bool is_copied_attribute(std::string_view name) { return name.starts_with("user."); }
// True if two symbolic links or special files have the same type, target and device number.
bool is_same_node(const Attributes& first, const Attributes& second);
// Returns the permission bits that a copy gets. It has no set-ID bit without its owner.
uint32_t get_permissions(const Attributes& attributes);
// True if the mode lets all users read, so that the owner and the group make no difference.
bool is_world_readable(uint32_t mode);
// These return the access to a copy that is still being written, whose source has `attributes`.
// Those who can read the source can read it. `current` describes an existing directory.
Access get_initial_file_access(const Attributes& attributes);
Access get_initial_directory_access(const Attributes& attributes, const Attributes& current);

// True if a read of a file system has failed because the stored bytes are lost or corrupt.
inline bool is_damage_error(const Error& error) {
  return error.code == EIO || error.code == EBADMSG || error.code == EUCLEAN ||
         error.code == ENODATA;
}
// Returns a string that differs for each process. A token with it proves nothing to a later run.
const std::string& get_run_id();

}  // namespace seamfs::copy
