#include "tools/copy/stores/location.h"

#include "shared/common/escape.h"
#include "tools/copy/s3/s3_store.h"
#include "tools/copy/stores/cluster_store.h"
#include "tools/copy/stores/local_store.h"

namespace seamfs::copy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kS3Prefix = "s3://";

Path normalize_path(const Path& path) {
  const Path normal = (Path("/") / path.relative_path()).lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

// Returns the index of the colon after a cluster file, or npos.
size_t find_cluster_separator(const std::string& text) {
  size_t index = text.find(':');
  for (std::error_code error; index != std::string::npos; index = text.find(':', index + 1)) {
    const std::string prefix = text.substr(0, index);
    if (prefix.ends_with(".toml")) break;
    if (text[index + 1] == '/' && fs::is_regular_file(prefix, error)) break;
  }
  return index;
}

Result<std::shared_ptr<Store>> open_store(const LocationName& name) {
  const Path named_directory = name.has_trailing_slash ? name.path : name.path.parent_path();
  if (name.kind == LocationName::Kind::kCluster) {
    return connect_cluster_store(name.store_name, named_directory);
  }
  if (name.kind == LocationName::Kind::kS3) {
    return make_s3_store(name.store_name, name.path, name.has_trailing_slash);
  }
  return make_local_store();
}

}  // namespace

Result<LocationName> LocationName::parse(const std::string& text) {
  if (text.empty()) return make_error(EINVAL, "the location is empty");
  LocationName name{.has_trailing_slash = text.ends_with('/')};
  std::error_code error;
  if (text.starts_with(kS3Prefix)) {
    const size_t end = std::min(text.find('/', kS3Prefix.size()), text.size());
    name.kind = Kind::kS3;
    name.store_name = text.substr(kS3Prefix.size(), end - kS3Prefix.size());
    name.path = text.substr(end);
    // S3 does not normalize a key, so the normal path would name another object.
    if (name.path.native() != name.path.lexically_normal().native() ||
        text.substr(end).contains("//")) {
      return make_error(EINVAL, R"({} has an empty, "." or ".." component in its key)",
                        quote_bytes(text));
    }
  } else if (const size_t index = find_cluster_separator(text); index != std::string::npos) {
    name.kind = Kind::kCluster;
    name.store_name = fs::absolute(text.substr(0, index), error).lexically_normal();
    name.path = text.substr(index + 1);
  } else if (text.contains("://") || text.find(':') < text.find('/')) {
    // As a local path, HOST:PATH or s3:/BUCKET would put the second copy on this machine.
    return make_error(EINVAL,
                      "{} is not CLUSTER_FILE:PATH, a local path or s3://BUCKET/KEY; start a local "
                      "path that has a colon with ./",
                      quote_bytes(text));
  } else {
    name.path = fs::weakly_canonical(fs::absolute(text), error);
  }
  if (error) return make_error(error.value(), "{}: {}", quote_bytes(text), error.message());
  name.path = normalize_path(name.path);
  return name;
}

Result<Location> LocationName::open() const {
  auto store = open_store(*this);
  SEAMFS_RETURN_IF_ERROR(store);
  return Location{std::move(*store), path};
}

bool LocationName::contains(const LocationName& other) const {
  return kind == other.kind && store_name == other.store_name &&
         std::ranges::mismatch(path, other.path).in1 == path.end();
}

}  // namespace seamfs::copy
