#include "tools/copy/format/manifest.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace seamfs::copy {
namespace {

using Json = nlohmann::json;
using State = Manifest::State;

constexpr int kFormat = 1;
constexpr std::array<std::string_view, 3> kStateNames{"updating", "saved", "complete"};

// Each calls `visit(name, field)` for the fields of a stored structure.

void visit_fields(Attributes& value, auto visit) {
  visit("mode", value.mode);
  visit("uid", value.uid);
  visit("gid", value.gid);
  visit("modification_time_ns", value.modification_time_ns);
  visit("size", value.size);
  visit("device_number", value.device_number);
  visit("is_protected", value.is_protected);
  visit("is_write_once", value.is_write_once);
  visit("is_sealed", value.is_sealed);
  visit("link_target", value.link_target);
  visit("link_group", value.link_group);
  visit("extended_attributes", value.extended_attributes);
}

void visit_fields(SegmentRecord& value, auto visit) {
  visit("contents", value.contents);
  visit("end", value.end);
  visit("source_key", value.source_key);
  visit("token", value.token);
  visit("copy_token", value.copy_token);
  visit("upload_generations", value.upload_generations);
}

void visit_fields(Manifest& value, auto visit) {
  visit("state", value.state);
  visit("is_unfinished", value.is_unfinished);
  visit("has_saved_state", value.has_saved_state);
  visit("attributes", value.attributes);
  visit("segment_digests", value.segment_digests);
  visit("is_salvaged", value.is_salvaged);
  visit("origin", value.origin);
  visit("source_identity", value.source_identity);
  visit("epoch", value.epoch);
  visit("token", value.token);
  visit("copy_identity", value.copy_identity);
  visit("copy_stamp", value.copy_stamp);
  visit("applied_attributes", value.applied_attributes);
  visit("omitted_attributes", value.omitted_attributes);
  visit("upload_id", value.upload_id);
  visit("assembly_count", value.assembly_count);
  visit("assembled_digest", value.assembled_digest);
}

void visit_fields(DirectoryManifest& value, auto visit) {
  visit("attributes", value.attributes);
  visit("owns_directory", value.owns_directory);
  visit("entries", value.entries);
  visit("origin", value.origin);
  visit("source_identity", value.source_identity);
  visit("copy_identity", value.copy_identity);
  visit("applied_attributes", value.applied_attributes);
  visit("is_unfinished", value.is_unfinished);
}

void visit_fields(EarlierState& value, auto visit) {
  visit("time_ns", value.time_ns);
  visit("attributes", value.attributes);
  visit("removed_offset", value.removed_offset);
  visit("written", value.written);
  visit("is_other_file", value.is_other_file);
}

template <typename T>
concept Structure = requires(T value) { visit_fields(value, [](const char*, auto&) {}); };
template <typename T>
concept NameMap = std::same_as<typename T::key_type, std::string>;

std::string format_checksum(uint64_t checksum) { return fmt::format("{:016x}", checksum); }

std::string unescape_string(const std::string& text) {
  std::string bytes;
  if (!absl::CUnescape(text, &bytes)) throw std::invalid_argument("invalid escape sequence");
  return bytes;
}

template <typename T>
Json encode_value(T& value) {
  Json json = Json::object();
  if constexpr (std::same_as<T, std::string>) {
    json = absl::CEscape(value);  // Strings are arbitrary bytes.
  } else if constexpr (std::same_as<T, State>) {
    json = kStateNames.at(std::to_underlying(value));
  } else if constexpr (std::same_as<T, RangeSet>) {
    json = Json::array();
    for (const auto [begin, end] : value.list_ranges()) json.push_back({begin, end});
  } else if constexpr (std::same_as<T, AttributeNames>) {
    json = Json::array();
    for (const std::string& name : value) json.push_back(absl::CEscape(name));
  } else if constexpr (std::same_as<T, Contents>) {
    json = {{"written", encode_value(value.written)}, {"xxh3", Json::array()}};
    for (const auto& entry : value.checksums) json["xxh3"].push_back(format_checksum(entry.second));
  } else if constexpr (NameMap<T>) {
    for (auto& [name, element] : value) json[absl::CEscape(name)] = encode_value(element);
  } else if constexpr (Structure<T>) {
    visit_fields(value, [&](const char* name, auto& field) { json[name] = encode_value(field); });
  } else {
    json = value;
  }
  return json;
}

RangeSet decode_ranges(const Json& json) {
  RangeSet ranges;
  for (const Json& range : json) ranges.insert({range.at(0), range.at(1)});
  return ranges;
}

Contents decode_contents(const Json& json) {
  Contents contents{.written = decode_ranges(json.at("written"))};
  if (contents.written.get_bounds().size() > kSegmentBytes) {
    throw std::invalid_argument("the written ranges exceed one segment");
  }
  for (const ByteRange block : list_units(contents.written, kBlockBytes)) {
    const std::string checksum = json.at("xxh3").at(contents.checksums.size());
    contents.checksums[block.begin] = std::stoull(checksum, nullptr, 16);
  }
  return contents;
}

template <typename T>
void decode_value(const Json& json, T& value) {
  if constexpr (std::same_as<T, std::string>) {
    value = unescape_string(json);
  } else if constexpr (std::same_as<T, State>) {
    const auto name = std::ranges::find(kStateNames, json.get<std::string>());
    if (name == kStateNames.end()) throw std::invalid_argument("unknown state");
    value = static_cast<State>(name - kStateNames.begin());
  } else if constexpr (std::same_as<T, RangeSet>) {
    value = decode_ranges(json);
  } else if constexpr (std::same_as<T, AttributeNames>) {
    for (const Json& name : json) value.insert(unescape_string(name));
  } else if constexpr (std::same_as<T, Contents>) {
    value = decode_contents(json);
  } else if constexpr (NameMap<T>) {
    for (const auto& item : json.items()) {
      decode_value(item.value(), value[unescape_string(item.key())]);
    }
  } else if constexpr (Structure<T>) {
    visit_fields(value, [&](const char* name, auto& field) {
      // A document of an earlier release lacks the newer fields.
      if (json.contains(name)) decode_value(json.at(name), field);
    });
  } else {
    json.get_to(value);
  }
}

}  // namespace

std::string Manifest::get_source_key() const {
  return fmt::format("{}#{}", source_identity, epoch);
}

uint64_t Manifest::compute_digest() const {
  std::string text = std::to_string(attributes.size);
  for (const auto& [offset, digest] : segment_digests) text += format_checksum(digest);
  return compute_checksum(text);
}

bool Manifest::is_finished() const {
  return state == State::kComplete ||
         (state == State::kSaved && !is_unfinished && !attributes.is_sealed);
}

RangeSet Manifest::list_segments() const {
  RangeSet segments;
  for (const auto& entry : segment_digests) {
    segments.insert(get_unit_range(entry.first, kSegmentBytes));
  }
  return segments;
}

template <typename Document>
std::string serialize_document(const Document& document) {
  Document fields = document;
  const std::string body = encode_value(fields).dump();
  return fmt::format("{{\"format\":{},\"xxh3\":\"{}\",\"body\":{}}}\n", kFormat,
                     format_checksum(compute_checksum(body)), body);
}

template <typename Document>
Result<Document> parse_document(std::string_view text) {
  try {
    // A document is one line. The rest of a longer one that it has overwritten may follow.
    const Json json = Json::parse(text.substr(0, text.find('\n')));
    if (const int format = json.at("format"); format != kFormat) {
      return make_error(ENOTSUP, "format={} is unknown; expected {}", format, kFormat);
    }
    if (json.at("xxh3") != format_checksum(compute_checksum(json.at("body").dump()))) {
      return make_error(EBADMSG, "checksum mismatch");
    }
    Document document;
    decode_value(json.at("body"), document);
    return document;
  } catch (const std::exception& exception) {
    return make_error(EBADMSG, "{}", exception.what());
  }
}

template std::string serialize_document(const SegmentRecord&);
template std::string serialize_document(const Manifest&);
template std::string serialize_document(const DirectoryManifest&);
template std::string serialize_document(const EarlierState&);
template Result<EarlierState> parse_document(std::string_view);
template Result<SegmentRecord> parse_document(std::string_view);
template Result<Manifest> parse_document(std::string_view);
template Result<DirectoryManifest> parse_document(std::string_view);

}  // namespace seamfs::copy
