#include "tools/copy/stores/manifest_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <ranges>

#include "shared/common/escape.h"

namespace seamfs::copy {
namespace {

constexpr const char* kManifestName = "manifest.json";
constexpr const char* kDirectoryManifestName = "directory.json";
constexpr const char* kFilesDirectoryName = "files";

template <typename Document>
Result<std::optional<Document>> read_document(Store& store, const Path& path) {
  const auto text = store.read_file(path);
  // From S3, EIO means that the server is unreachable.
  if (!text && store.is_file_system() && is_damage_error(text.error())) {
    return make_error(EBADMSG, "{}", text.error().message);
  }
  SEAMFS_RETURN_IF_ERROR(text);
  if (!*text) return std::nullopt;
  auto document = parse_document<Document>(**text);
  if (document) return std::move(*document);
  return make_error(document.error().code, "the manifest {} is unusable: {}",
                    quote_bytes(store.get_location(path)), document.error().message);
}

template <typename Document>
Result<std::optional<Document>> load_document(const Location& location) {
  auto document = read_document<Document>(*location.store, location.path);
  if (document || !is_unusable_document(document.error())) return document;
  auto spare = read_document<Document>(*location.store, Path(location.path).concat(kSpareSuffix));
  const bool uses_spare = spare ? spare->has_value() : !is_unusable_document(spare.error());
  return uses_spare ? std::move(spare) : std::move(document);
}

// Documents are readable by all, so their directory decides who reads them.
Status set_document_access(const Location& directory, const Attributes& attributes) {
  Access access{.permissions = S_IRWXU};
  if (!is_world_readable(attributes.mode)) access = {attributes.uid, attributes.gid, S_IRWXU};
  if ((attributes.mode & S_IRGRP) != 0) access.permissions |= S_IRGRP | S_IXGRP;
  if ((attributes.mode & S_IROTH) != 0) access.permissions |= S_IROTH | S_IXOTH;
  return directory.store->set_directory_access(directory.path, access);
}

template <typename Document>
Status save_document(const Location& location, const Document& document) {
  return location.store->write_document(location.path, serialize_document(document));
}

// Returns the owner of the document at `location` if `is_expected` accepts its contents. Both come
// from one open file, because the document may have been replaced since it was loaded.
template <typename Document>
Result<uint32_t> get_document_owner(const Location& location, auto is_expected) {
  const auto file = location.store->open_file(location.path);
  SEAMFS_RETURN_IF_ERROR(file);
  const auto status = (*file)->get_status();
  SEAMFS_RETURN_IF_ERROR(status);
  std::string text(std::min(status->attributes.size, kSegmentBytes), 0);
  Piece piece{{0, text.size()}, reinterpret_cast<std::byte*>(text.data())};
  SEAMFS_RETURN_IF_ERROR((*file)->read(piece));
  const auto document = parse_document<Document>(text);
  if (document && is_expected(*document)) return status->attributes.uid;
  return make_error(EPERM, "{} is damaged or has changed", location.quote());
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
  if (manifest.owns_directory && S_ISDIR(manifest.attributes.mode)) {
    SEAMFS_RETURN_IF_ERROR(
        set_document_access(directory.get_child(kManifestDirectoryName), manifest.attributes));
  }
  return save_document(get_directory_manifest_location(directory), manifest);
}

Status repair_directory_manifest(const Location& directory) {
  const auto manifest = load_directory_manifest(directory);
  if (manifest || manifest.error().code != EBADMSG) return {};
  const auto text = directory.store->read_file(get_directory_manifest_location(directory).path);
  const bool owns_directory = text.value_or("").value_or("").contains("\"owns_directory\":true");
  return save_directory_manifest(directory, {.owns_directory = owns_directory});
}

Status check_node_privileges(const Location& directory, const std::string& name,
                             const Attributes& attributes) {
  const bool is_device = S_ISCHR(attributes.mode) || S_ISBLK(attributes.mode);
  if (!is_device || geteuid() != 0 || !directory.store->is_file_system()) return {};
  const auto owner = get_document_owner<DirectoryManifest>(
      get_directory_manifest_location(directory), [&](const DirectoryManifest& manifest) {
        return manifest.entries.contains(name) && manifest.entries.at(name) == attributes;
      });
  SEAMFS_RETURN_IF_ERROR(owner);
  if (*owner == 0) return {};
  return make_error(EPERM,
                    "the device node {} is not copied, because its manifest belongs to uid={}",
                    quote_bytes(name), *owner);
}

Status check_file_privileges(const Location& file, const Attributes& attributes) {
  const bool sets_group = (attributes.mode & S_ISGID) != 0 && (attributes.mode & S_IXGRP) != 0;
  // "security.capability" is one of these.
  const bool has_root_attribute =
      !std::ranges::all_of(std::views::keys(attributes.extended_attributes), is_copied_attribute);
  const bool needs_root = sets_group || has_root_attribute;
  const bool is_privileged = needs_root || (attributes.mode & S_ISUID) != 0;
  if (!is_privileged || geteuid() != 0 || !file.store->is_file_system()) return {};
  const auto owner = get_document_owner<Manifest>(
      {file.store, get_manifest_path(file.path) / kManifestName},
      [&](const Manifest& manifest) { return manifest.attributes == attributes; });
  SEAMFS_RETURN_IF_ERROR(owner);
  if (*owner == 0 || (*owner == attributes.uid && !needs_root)) return {};
  return make_error(EPERM,
                    "its set-ID bits and privileged attributes are not copied, because its "
                    "manifest belongs to uid={}",
                    *owner);
}

Result<std::optional<Manifest>> ManifestDirectory::load_manifest() const {
  return load_document<Manifest>(directory_.get_child(kManifestName));
}

Result<Manifest> ManifestDirectory::rebuild_manifest() const {
  const auto status = file_.store->get_status(file_.path);
  SEAMFS_RETURN_IF_ERROR(status);
  Manifest manifest{.attributes = {S_IFREG, geteuid(), getegid()}};
  if (*status) {
    manifest.attributes = (*status)->attributes;
    manifest.copy_identity = (*status)->identity;
  }
  // An object has no mode, and its source may have been private.
  if (!*status || !file_.store->is_file_system()) manifest.attributes.mode = S_IFREG | 0600;
  const auto segments = list_records();
  SEAMFS_RETURN_IF_ERROR(segments);
  for (const ByteRange segment : list_units(*segments, kSegmentBytes)) {
    const auto record = load_record(segment.begin);
    if (!record && is_unusable_document(record.error())) continue;
    SEAMFS_RETURN_IF_ERROR(record);
    manifest.attributes.size = std::max(manifest.attributes.size, record->end);
    const std::string_view key = record->source_key;  // As Manifest::get_source_key().
    const size_t index = key.rfind('#');
    if (uint64_t epoch = 0; index != std::string_view::npos &&
                            absl::SimpleAtoi(std::string(key.substr(index + 1)), &epoch) &&
                            epoch >= manifest.epoch) {
      manifest.source_identity = key.substr(0, index);
      manifest.epoch = epoch;
    }
    // The pieces of the last upload are staged, unless the object exists.
    for (const auto& [offset, generation] : record->upload_generations) {
      manifest.assembly_count = std::max(manifest.assembly_count, generation + (*status ? 1 : 0));
    }
  }
  return manifest;
}

Status ManifestDirectory::repair_manifest(const std::string& source_identity) const {
  if (const auto stored = load_manifest(); stored || stored.error().code != EBADMSG) return {};
  auto manifest = rebuild_manifest();
  SEAMFS_RETURN_IF_ERROR(manifest);
  if (manifest->source_identity.empty()) manifest->source_identity = source_identity;
  if (manifest->source_identity == source_identity) return save_manifest(*manifest);
  return make_error(
      EEXIST,
      "refusing to overwrite {}, whose manifest is damaged and whose records are those "
      "of another source",
      file_.quote());
}

Status ManifestDirectory::set_access(const Attributes& attributes) const {
  return set_document_access(directory_, attributes);
}

Status ManifestDirectory::save_manifest(const Manifest& manifest) const {
  SEAMFS_RETURN_IF_ERROR(set_access(manifest.attributes));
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
