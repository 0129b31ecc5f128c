#include "tools/copy/s3/s3_store.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <unistd.h>

#include "shared/common/escape.h"
#include "tools/copy/s3/s3_copy.h"
#include "tools/copy/stores/manifest_directory.h"

namespace seamfs::copy {
namespace {

constexpr uint64_t kMaxObjectBytes = 5 * 1024 * kGiB;

// A key is printable UTF-8, so each other byte becomes %XX. So does a backslash, which some servers
// take for a slash. The manifests have the exact names.
std::string encode_key(std::string_view bytes) {
  static const std::map<char, std::string> kEscapes{
      {'n', "%0A"}, {'r', "%0D"}, {'t', "%09"}, {'\\', "%5C"}, {'"', "\""}};
  const std::string escaped = escape_bytes(bytes);
  std::string key;
  for (size_t index = 0; index < escaped.size(); ++index) {
    if (escaped[index] != '\\') {
      key += escaped[index];
    } else if (const char kind = escaped[++index]; kind == 'x') {
      key += "%" + absl::AsciiStrToUpper(escaped.substr(index + 1, 2));
      index += 2;
    } else {
      key += kEscapes.at(kind);
    }
  }
  return key;
}

Error make_omission(const std::string& key, std::string_view reason) {
  return {EINVAL, fmt::format("the key {} cannot be copied: {}", quote_bytes(key), reason)};
}

EntryStatus make_object_status(const S3Response& object) {
  return {{.mode = S_IFREG | 0644,
           .uid = geteuid(),
           .gid = getegid(),
           .modification_time_ns = object.modification_time_s * 1'000'000'000,
           .size = object.content_length},
          object.etag,
          fmt::format("{}-{}", object.etag, object.content_length)};
}

// An object without a manifest, as it was when it was opened.
class PlainObject : public SourceFile {
 public:
  PlainObject(S3Bucket& bucket, std::string key, EntryStatus status)
      : bucket_(bucket), key_(std::move(key)), status_(std::move(status)) {}

  [[nodiscard]] std::string get_identity() const override { return key_ + status_.identity; }
  Result<EntryStatus> get_status() override { return status_; }

  Result<ChangeList> list_changes(ByteRange range, const std::string& token,
                                  uint64_t unit) override {
    if (token == status_.stamp) return ChangeList{.token = token};
    range = range.intersect({0, status_.attributes.size});
    return ChangeList{range.empty() ? RangeSet() : RangeSet(align_range(range, unit)), 0,
                      status_.stamp};
  }

  Status read(Piece& piece) override {
    piece.written = RangeSet(piece.range);
    return bucket_.read_range(key_, piece.range.begin, piece.get_bytes(piece.range),
                              status_.identity);
  }

 private:
  S3Bucket& bucket_;
  std::string key_;
  EntryStatus status_;
};

// S3 has no locks.
class AbsentLockFile : public LockFile {
 public:
  Status set_lock(uint64_t /*slot*/, int /*type*/, bool /*is_blocking*/) override { return {}; }
};

class S3Store : public Store {
 public:
  S3Store(std::string bucket, S3Config config, Path named_prefix)
      : bucket_(std::move(bucket), std::move(config)), named_prefix_(std::move(named_prefix)) {}

  // Finds the components of `path` that another program has stored without escapes.
  Status find_unescaped_names(const Path& path) {
    if (!path.has_filename()) return {};
    SEAMFS_RETURN_IF_ERROR(find_unescaped_names(path.parent_path()));
    if (encode_key(path.filename().native()) == path.filename()) return {};
    SEAMFS_RETURN_IF_ERROR(list_source_directory(path.parent_path()));
    return {};
  }

  [[nodiscard]] std::string get_location(const Path& path) const override {
    return "s3://" + bucket_.get_name() + path.native();
  }
  [[nodiscard]] std::string get_stored_name(const std::string& name) const override {
    return encode_key(name);
  }
  [[nodiscard]] bool is_file_system() const override { return false; }
  [[nodiscard]] uint64_t get_max_file_bytes() const override { return kMaxObjectBytes; }

  Result<std::optional<EntryStatus>> get_status(const Path& path) override {
    if (path != "/") {
      const auto object = bucket_.head_object(get_key(path));
      SEAMFS_RETURN_IF_ERROR(object);
      if (*object && (*object)->content_length > 0 && path != named_prefix_) {
        return make_object_status(**object);
      }
      // Some servers show a directory as an empty object.
      const auto names = bucket_.list_names(get_prefix(path), /*stops_at_first=*/true);
      SEAMFS_RETURN_IF_ERROR(names);
      if (names->empty())
        return *object ? std::optional(make_object_status(**object)) : std::nullopt;
    }
    return EntryStatus{{.mode = S_IFDIR | 0755, .uid = geteuid(), .gid = getegid()}};
  }

  Result<std::vector<std::string>> list_directory(const Path& path) override {
    auto names = bucket_.list_names(get_prefix(path));
    if (names) std::erase_if(*names, is_reserved_name);
    return names;
  }

  Result<DirectoryNames> list_source_directory(const Path& path) override {
    const std::string prefix = get_prefix(path);
    auto listing = bucket_.list_objects(prefix);
    SEAMFS_RETURN_IF_ERROR(listing);
    DirectoryNames result;
    if (listing->object_names.erase("") > 0) {
      // An empty one only marks the directory.
      const auto marker = bucket_.head_object(prefix);
      SEAMFS_RETURN_IF_ERROR(marker);
      if (*marker && (*marker)->content_length > 0) {
        result.omissions.push_back(make_omission(prefix, "it has data and ends with a slash"));
      }
    }
    std::set<std::string> names = listing->object_names;
    names.insert(listing->prefix_names.begin(), listing->prefix_names.end());
    for (const std::string& name : names) {
      const bool is_prefix = listing->prefix_names.contains(name);
      const std::string key = prefix + name + (is_prefix ? "/" : "");
      const bool is_unescaped = encode_key(name) != name;
      if (is_reserved_name(name) || name.contains('\0')) {
        result.omissions.push_back(make_omission(key, "a component is not a valid file name"));
        continue;
      }
      if (is_unescaped && names.contains(encode_key(name))) {
        result.omissions.push_back(make_omission(key, "its escaped form is another key"));
        continue;
      }
      if (is_prefix && listing->object_names.contains(name)) {
        result.omissions.push_back(make_omission(
            prefix + name, "it is an object and a prefix; copy the prefix with a final slash"));
      }
      result.names.push_back(name);
      const std::lock_guard lock(mutex_);
      if (is_unescaped) unescaped_paths_.insert(path / name);
    }
    return result;
  }

  Result<std::optional<std::string>> read_file(const Path& path) override {
    return bucket_.get_object(get_key(path));
  }
  Status write_document(const Path& path, std::string_view text) override {
    return bucket_.put_object(get_key(path), text);
  }
  Status create_file(const Path& path, std::string_view bytes) override {
    return write_document(path, bytes);
  }
  Status set_directory_access(const Path& /*path*/, const Access& /*access*/) override {
    return {};
  }
  Status create_node(const Path& /*path*/, const Attributes& /*attributes*/) override { return {}; }
  Status set_attributes(const Path& /*path*/, const Attributes& /*attributes*/,
                        const std::string& /*identity*/) override {
    return {};
  }

  Result<std::unique_ptr<LockFile>> open_lock_file(const Path& /*path*/) override {
    return std::make_unique<AbsentLockFile>();
  }

  Result<std::unique_ptr<SourceFile>> open_file(const Path& path) override {
    const auto object = bucket_.head_object(get_key(path));
    SEAMFS_RETURN_IF_ERROR(object);
    if (!*object) return make_error(ENOENT, "the object is missing");
    return std::make_unique<PlainObject>(bucket_, get_key(path), make_object_status(**object));
  }

  Result<std::unique_ptr<CopyData>> open_copy(const Path& path, Manifest& manifest,
                                              CopyAccess access, uint64_t expected_size) override {
    return open_s3_copy(bucket_, get_key(path), get_prefix(get_manifest_path(path) / "staged"),
                        manifest, access, expected_size);
  }

 private:
  static bool is_reserved_name(const std::string& name) {
    return name.empty() || name == "." || name == "..";
  }

  std::string get_key(const Path& path) {
    if (!path.has_filename()) return "";
    const std::string prefix = get_prefix(path.parent_path());
    const std::string name = path.filename();
    const std::lock_guard lock(mutex_);
    return prefix + (unescaped_paths_.contains(path) ? name : encode_key(name));
  }

  std::string get_prefix(const Path& path) { return path == "/" ? "" : get_key(path) + "/"; }

  S3Bucket bucket_;
  const Path named_prefix_;  // A directory, even if it is also the key of an object.
  std::mutex mutex_;
  std::set<Path> unescaped_paths_;  // Their last component is in their key as it is.
};

}  // namespace

Result<std::shared_ptr<Store>> make_s3_store(const std::string& bucket, const Path& named_path,
                                             bool is_prefix) {
  if (bucket.empty() || encode_uri(bucket, /*keeps_slashes=*/false) != bucket) {
    return make_error(EINVAL, "{} is not the name of a bucket", quote_bytes(bucket));
  }
  auto config = load_s3_config();
  SEAMFS_RETURN_IF_ERROR(config);
  auto store = std::make_shared<S3Store>(bucket, std::move(*config), is_prefix ? named_path : "");
  SEAMFS_RETURN_IF_ERROR(store->find_unescaped_names(named_path));
  return store;
}

}  // namespace seamfs::copy
