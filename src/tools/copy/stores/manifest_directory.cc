#include "tools/copy/stores/manifest_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

namespace seamfs::copy {
namespace {

constexpr const char* kManifestName = "manifest.json";
constexpr const char* kDirectoryManifestName = "directory.json";
constexpr const char* kFilesDirectoryName = "files";

template <typename Document>
Result<std::optional<Document>> load_document(const Location& location) {
  const auto text = location.store->read_file(location.path);
  SEAMFS_RETURN_IF_ERROR(text);
  if (!*text) return std::nullopt;
  auto document = parse_document<Document>(**text);
  if (document) return std::move(*document);
  const auto spare = location.store->read_file(Path(location.path).concat(kSpareSuffix));
  SEAMFS_RETURN_IF_ERROR(spare);
  if (auto spare_document = parse_document<Document>(spare->value_or(""))) {
    return std::move(*spare_document);
  }
  return make_error(document.error().code, "the manifest {} is unusable: {}", location.quote(),
                    document.error().message);
}

template <typename Document>
Status save_document(const Location& location, const Document& document) {
  return location.store->write_document(location.path, serialize_document(document));
}

Location get_directory_manifest_location(const Location& directory) {
  return directory.get_child(Path(kManifestDirectoryName) / kDirectoryManifestName);
}

}  // namespace

bool is_manifest_entry(const std::string& name) {
  // A document has spare and temporary files.
  return name == kFilesDirectoryName || name.contains(kDirectoryManifestName);
}

Path get_manifest_root(const Path& directory) {
  return directory / kManifestDirectoryName / kFilesDirectoryName;
}

Path get_manifest_path(const Path& file) {
  return get_manifest_root(file.parent_path()) / file.filename();
}

Result<std::optional<DirectoryManifest>> load_directory_manifest(const Location& directory) {
  return load_document<DirectoryManifest>(get_directory_manifest_location(directory));
}

Status save_directory_manifest(const Location& directory, const DirectoryManifest& manifest) {
  return save_document(get_directory_manifest_location(directory), manifest);
}

Result<std::optional<Manifest>> ManifestDirectory::load_manifest() const {
  return load_document<Manifest>(directory_.get_child(kManifestName));
}

Status ManifestDirectory::save_manifest(const Manifest& manifest) const {
  return save_document(directory_.get_child(kManifestName), manifest);
}

Result<SegmentRecord> ManifestDirectory::load_record(uint64_t offset) const {
  auto record = load_document<SegmentRecord>(get_record_location(offset));
  SEAMFS_RETURN_IF_ERROR(record);
  return std::move(*record).value_or(SegmentRecord{});
}

Result<SegmentRecord> ManifestDirectory::load_checked_record(uint64_t offset,
                                                             const Manifest& manifest) const {
  if (manifest.state == Manifest::State::kUpdating) return load_record(offset);
  const auto digest = manifest.segment_digests.find(get_unit_range(offset, kSegmentBytes).begin);
  if (digest == manifest.segment_digests.end()) return SegmentRecord{};
  auto record = load_record(offset);
  if (!record || record->contents.compute_digest() == digest->second) return record;
  return make_error(EBADMSG, "{} is missing, or does not belong to its {}",
                    get_record_location(offset).quote(), kManifestName);
}

Status ManifestDirectory::save_record(uint64_t offset, const SegmentRecord& record) const {
  return save_document(get_record_location(offset), record);
}

Result<RangeSet> ManifestDirectory::list_records() const {
  const auto names = directory_.store->list_directory(directory_.path);
  SEAMFS_RETURN_IF_ERROR(names);
  RangeSet segments;
  for (absl::string_view name : *names) {
    uint32_t index = 0;
    if (absl::ConsumePrefix(&name, "segment-") && absl::ConsumeSuffix(&name, ".json") &&
        absl::SimpleAtoi(name, &index)) {
      segments.insert(get_unit_range(index * kSegmentBytes, kSegmentBytes));
    }
  }
  return segments;
}

Location ManifestDirectory::get_record_location(uint64_t offset) const {
  return directory_.get_child(fmt::format("segment-{}.json", offset / kSegmentBytes));
}

}  // namespace seamfs::copy
