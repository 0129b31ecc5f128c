#include <sys/stat.h>

#include "shared/common/arithmetic.h"
#include "shared/common/escape.h"
#include "tools/command/command.h"
#include "tools/command/json_output.h"
#include "tools/command/survey_options.h"
#include "tools/copy/commands.h"
#include "tools/copy/format/attribute_values.h"
#include "tools/copy/stores/location.h"
#include "tools/copy/stores/manifest_directory.h"
#include "tools/copy/transfer/hard_links.h"
#include "tools/copy/transfer/source_directory.h"
#include "tools/copy/transfer/verifier.h"

namespace seamfs {
namespace {

using namespace copy;
using Json = nlohmann::ordered_json;

constexpr int kMismatchExitStatus = 2;

struct VerifyArguments {
  std::string location;
  CopyOptions options;
  SurveyOptions survey;
  size_t max_list_length = 20;
  bool is_json = false;
};

Status make_missing_manifest_error() {
  return make_error(ENOENT, "it was not copied, or its manifest is missing");
}

// `Document` is Manifest or DirectoryManifest. Outside a cluster the manifest is what counts, so a
// copy that was moved to another file system may lack the attributes that it once had.
template <typename Document>
Status verify_attributes(const Location& location, const Document& manifest, bool is_complete) {
  if (!location.store->is_file_system()) return {};
  const bool is_cluster = location.store->is_cluster();
  const auto status = location.store->get_status(location.path);
  SEAMFS_RETURN_IF_ERROR(status);
  if (!*status) return make_error(ENOENT, "it is missing");
  const Attributes& actual = (*status)->attributes;
  AttributeNames names;
  if (is_cluster || ((*status)->identity == manifest.copy_identity &&
                     location.store->stores_owners(location.path))) {
    names = manifest.applied_attributes;
  }
  if (is_complete) names.merge(list_user_attributes(is_cluster ? manifest.attributes : actual));
  const AttributeNames protections = list_protections(manifest.attributes);
  if (is_complete && !protections.empty() && location.store->is_in_cluster(location.path)) {
    names.insert(protections.begin(), protections.end());
  }
  return check_attributes(actual, manifest.attributes, names);
}

Status verify_directory_attributes(const Location& directory) {
  const auto loaded = load_directory_manifest(directory);
  SEAMFS_RETURN_IF_ERROR(loaded);
  if (!*loaded) return {};
  DirectoryManifest manifest = **loaded;
  const bool is_cluster = directory.store->is_cluster();
  if (!manifest.owns_directory) manifest.attributes.extended_attributes.clear();
  if (manifest.is_unfinished && is_cluster) {
    return make_error(EBUSY, "the copy of this directory is unfinished, so it may lack attributes");
  }
  return manifest.is_unfinished ? Status{}
                                : verify_attributes(directory, manifest, /*is_complete=*/true);
}

// What the manifests of the enclosing directories state about an entry.
enum class Membership { kUnknown, kRecorded, kForeign };

// Walks a copy, and reports each entry that has a manifest.
class TreeVerifier {
 public:
  explicit TreeVerifier(const VerifyArguments& arguments)
      : arguments_(arguments), context_(arguments.options, limiter_, progress_) {}

  Result<int> run(const Location& root) {
    const auto attributes = find_entry(root);
    SEAMFS_RETURN_IF_ERROR(attributes);
    if (!*attributes) return make_error(ENOENT, "{} does not exist", root.quote());
    {
      const std::jthread output = start_progress_output(context_.progress);
      verify_entry(root, **attributes, Membership::kUnknown);
    }
    if (manifest_count_ == 0 && mismatch_count_ == missing_manifest_count_) {
      return make_error(ENOENT, "{} has no manifest of `seamfs copy`", root.quote());
    }
    if (arguments_.is_json) {
      fmt::print("{}\n",
                 format_json({{"is_verified", mismatch_count_ == 0}, {"files", files_}}, 2));
    } else {
      fmt::print("{}\n", mismatch_count_ == 0 ? "verified" : "NOT VERIFIED");
    }
    return mismatch_count_ == 0 ? 0 : kMismatchExitStatus;
  }

 private:
  void verify_entry(const Location& location, const Attributes& attributes, Membership membership) {
    Status status;
    if (S_ISDIR(attributes.mode)) status = verify_directory(location, membership);
    if (S_ISREG(attributes.mode)) status = verify_file(location, membership);
    if (!attributes.has_contents()) status = verify_node(location, attributes);
    if (status) return;
    report(location, {{"error", status.error().message}}, false,
           "ERROR: " + escape_message(status.error().message));
  }

  Status verify_directory(const Location& directory, Membership membership) {
    const auto listing = list_entries(directory, /*uses_manifests=*/true);
    SEAMFS_RETURN_IF_ERROR(listing);
    if (membership == Membership::kRecorded && !listing->has_manifest) {
      return make_missing_manifest_error();
    }
    manifest_count_ += listing->has_manifest ? 1 : 0;
    for (const auto& [name, attributes] : listing->entries) {
      const Membership unrecorded = listing->has_manifest ? Membership::kForeign : membership;
      verify_entry(directory.get_child(name), attributes,
                   listing->recorded_names.contains(name) ? Membership::kRecorded : unrecorded);
    }
    return listing->has_manifest ? verify_directory_attributes(directory) : Status{};
  }

  // Outside a cluster, a special file may exist only in the manifest.
  static Status verify_node(const Location& node, const Attributes& attributes) {
    if (!node.store->is_file_system()) return {};
    const auto status = node.store->get_status(node.path);
    SEAMFS_RETURN_IF_ERROR(status);
    if (*status && is_same_node((*status)->attributes, attributes)) return {};
    if (S_ISLNK(attributes.mode)) {
      return make_error(EBADMSG, "expected a link to {}", quote_bytes(attributes.link_target));
    }
    if (!*status && !node.store->is_cluster()) return {};
    return make_error(EBADMSG, "expected a special file with mode={:o} device_number={:#x}",
                      attributes.mode, attributes.device_number);
  }

  Status verify_file(const Location& file, Membership membership) {
    const auto original = resolve_link_copy(file);
    SEAMFS_RETURN_IF_ERROR(original);
    const auto manifest = ManifestDirectory(*original).load_manifest();
    SEAMFS_RETURN_IF_ERROR(manifest);
    if (!*manifest) {
      ++missing_manifest_count_;
      // Without its directory's manifest, the file may be a copy that has lost its own.
      if (membership != Membership::kForeign) return make_missing_manifest_error();
      if (!arguments_.is_json) fmt::print("{}: skipped, no manifest\n", file.quote());
      return {};
    }
    ++manifest_count_;
    const auto result = verify_copy(*original, **manifest, context_);
    SEAMFS_RETURN_IF_ERROR(result);
    const Attributes& attributes = (*manifest)->attributes;
    const bool is_complete = (*manifest)->state == Manifest::State::kComplete;
    if ((*manifest)->is_salvaged && result->differences.empty()) {
      return make_error(ENODATA, "it matches its manifest, but was salvaged and may lack bytes");
    }
    if (result->differences.empty()) {
      if (!(*manifest)->is_finished()) {
        return make_error(EBUSY, "it matches its manifest, but the copy is unfinished; repeat it");
      }
      SEAMFS_RETURN_IF_ERROR(verify_attributes(file, **manifest, is_complete));
    }
    const uint64_t hole_bytes = attributes.size - result->written_bytes;
    Json details = {{"size", attributes.size},
                    {"hole_bytes", hole_bytes},
                    {"is_sealed", attributes.is_sealed},
                    {"is_complete", is_complete},
                    {"differences", Json::array()}};
    std::string text =
        fmt::format("{}, {} bytes, {} of them in holes{}{}",
                    result->differences.empty() ? "matches" : "DIFFERS", attributes.size,
                    hole_bytes, attributes.is_sealed && is_complete ? ", sealed" : "",
                    is_complete ? "" : ", source was still changing");
    const SurveyLayout layout = get_survey_layout(attributes);
    for (const ByteRange range : result->differences.list_ranges()) {
      if (!arguments_.is_json && details["differences"].size() == arguments_.max_list_length) {
        text += "\n  (more are not listed; raise --limit)";
        break;
      }
      details["differences"].push_back(describe_range(layout, range, text));
    }
    report(file, std::move(details), result->differences.empty(), text);
    return {};
  }

  // An invalid attribute is ignored, because it does not make the copy differ.
  [[nodiscard]] SurveyLayout get_survey_layout(const Attributes& attributes) const {
    const auto stored = attributes.extended_attributes.find(std::string(kSurveyAttributeName));
    const auto layout = arguments_.survey.get_layout(
        stored != attributes.extended_attributes.end() ? &stored->second : nullptr);
    return layout ? *layout : arguments_.survey.get_layout(nullptr).value();
  }

  // Also appends a line to `text`.
  static Json describe_range(const SurveyLayout& layout, ByteRange range, std::string& text) {
    const uint64_t header_bytes = layout.header_bytes;
    const uint64_t first = subtract_saturating(range.begin, header_bytes) / layout.record_bytes;
    const uint64_t end = layout.count_records_below(range.end);
    text += fmt::format("\n  offset={} length={}:", range.begin, range.size());
    if (range.begin < header_bytes) text += " header";
    if (first < end) text += fmt::format(" records {}-{}", first, end - 1);
    return {{"offset", range.begin},
            {"length", range.size()},
            {"first_record", first},
            {"record_count", end - first}};
  }

  void report(const Location& location, Json details, bool is_verified, const std::string& text) {
    mismatch_count_ += is_verified ? 0 : 1;
    if (!arguments_.is_json) return fmt::print("{}: {}\n", location.quote(), text);
    Json file = {{"location", location.store->get_location(location.path)},
                 {"is_verified", is_verified}};
    file.update(details);
    files_.push_back(std::move(file));
  }

  const VerifyArguments& arguments_;
  RateLimiter limiter_{0};
  Progress progress_;
  Context context_;
  Json files_ = Json::array();
  uint64_t manifest_count_ = 0;
  uint64_t missing_manifest_count_ = 0;  // Of regular files.
  uint64_t mismatch_count_ = 0;
};

Result<int> run_verify(const VerifyArguments& arguments) {
  const auto name = LocationName::parse(arguments.location);
  SEAMFS_RETURN_IF_ERROR(name);
  const auto location = name->open();
  SEAMFS_RETURN_IF_ERROR(location);
  return TreeVerifier(arguments).run(*location);
}

}  // namespace

void add_verify_command(CLI::App& app) {
  auto arguments = std::make_shared<VerifyArguments>();
  CLI::App& command = *app.add_subcommand(
      "verify", "Compare a copy with its manifest; exit status 2 if they differ");
  command
      .add_option("LOCATION", arguments->location,
                  "CLUSTER_FILE:PATH, a local path or s3://BUCKET/KEY")
      ->required();
  arguments->survey.add_record_options(command);
  command.option_defaults()->always_capture_default();
  command.add_option("--limit", arguments->max_list_length, "Differences to list for each file");
  command.add_option("--jobs", arguments->options.job_count, "Concurrent reads of 16 MiB")
      ->check(CLI::Range(1, 256).description(""));
  command.add_flag("--json", arguments->is_json, "Print JSON");
  set_action(command, [arguments] { return run_verify(*arguments); });
}

}  // namespace seamfs
