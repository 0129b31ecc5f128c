#include <nlohmann/json.hpp>
#include <span>

#include "client/api/lost_stripes.h"
#include "shared/common/escape.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/extended_attributes.h"
#include "shared/protocol/writer_state.h"
#include "tools/command/json_output.h"
#include "tools/command/survey_options.h"
#include "tools/command/text_output.h"
#include "tools/inspect/commands.h"
#include "tools/inspect/incomplete_writers.h"
#include "tools/inspect/inspected_file.h"
#include "tools/inspect/survey_audit.h"

namespace seamfs {
namespace {

constexpr int kIncompleteExitStatus = 2;
constexpr size_t kMapColumnCount = 64;

struct HolesArguments {
  InspectionArguments file;
  SurveyOptions survey;
  size_t max_list_length = 20;
};

void print_json(const SurveyLayout& layout, const SurveyReport& report,
                const IncompleteWriters& writers, bool has_accepted_loss) {
  using Json = nlohmann::ordered_json;
  Json output = {{"is_complete", report.is_complete},
                 {"has_accepted_loss", has_accepted_loss},
                 {"record_count", layout.record_count},
                 {"missing_record_count", report.missing_record_count},
                 {"partial_record_count", report.partial_record_count},
                 {"missing_header_bytes", report.missing_header_bytes},
                 {"missing_records", Json::array()},
                 {"partial_records", Json::array()},
                 {"are_lists_truncated", report.are_lists_truncated},
                 {"writers_behind", Json::array()},
                 {"writers_in_progress", writers.running_slots},
                 {"writers_not_started", writers.unstarted_slots},
                 {"records_per_cell", report.records_per_cell},
                 {"map", report.map}};
  for (const ByteRange indices : report.missing_records) {
    output["missing_records"].push_back({{"first", indices.begin}, {"count", indices.size()}});
  }
  for (const auto& [index, missing_bytes] : report.partial_records) {
    output["partial_records"].push_back({{"index", index}, {"missing_bytes", missing_bytes}});
  }
  for (const auto& [slot, deficit, node_name, state] : writers.behind) {
    output["writers_behind"].push_back(
        {{"writer", slot},
         {"node", node_name ? Json(*node_name) : Json()},
         {"state", get_state_name(state)},
         {"incomplete_record_count", deficit.incomplete_record_count},
         {"first_incomplete_record", deficit.first_incomplete_record}});
  }
  fmt::print("{}\n", format_json(output, 2));
}

void print_writers(const IncompleteWriters& writers, size_t max_list_length) {
  constexpr size_t kMaxRangeCount = 8;
  const size_t count = std::min(writers.behind.size(), max_list_length);
  for (const auto& [slot, deficit, node_name, state] : std::span(writers.behind).first(count)) {
    fmt::print("writer {} is behind: {} incomplete, from record {}; {}\n", slot,
               deficit.incomplete_record_count, deficit.first_incomplete_record,
               node_name
                   ? fmt::format("node {} ({})", quote_bytes(*node_name), get_state_name(state))
                   : "node unknown");
  }
  if (count < writers.behind.size()) {
    fmt::print("({} more writers are behind; raise --limit)\n", writers.behind.size() - count);
  }
  if (!writers.running_slots.empty()) {
    fmt::print("still writing: writers {}\n",
               format_number_ranges(writers.running_slots, kMaxRangeCount));
  }
  if (!writers.unstarted_slots.empty()) {
    fmt::print("not started: writers {}\n",
               format_number_ranges(writers.unstarted_slots, kMaxRangeCount));
  }
}

void print_text(const SurveyLayout& layout, const SurveyReport& report,
                const IncompleteWriters& writers, size_t max_list_length) {
  fmt::print("{}: {} records, {} missing, {} partial\n",
             report.is_complete ? "complete" : "INCOMPLETE", layout.record_count,
             report.missing_record_count, report.partial_record_count);
  if (report.missing_header_bytes > 0) {
    fmt::print("header: {} bytes missing\n", report.missing_header_bytes);
  }
  for (const ByteRange indices : report.missing_records) {
    fmt::print("missing: {}\n", indices.size() == 1
                                    ? fmt::format("record {}", indices.begin)
                                    : fmt::format("records {}-{}", indices.begin, indices.end - 1));
  }
  for (const auto& [index, missing_bytes] : report.partial_records) {
    fmt::print("partial: record {} lacks {} bytes\n", index, missing_bytes);
  }
  if (report.are_lists_truncated) fmt::print("(more are not listed; raise --limit)\n");
  print_writers(writers, max_list_length);
  fmt::print("\nrecords per cell: {}   # complete   + partly complete   . none complete\n",
             report.records_per_cell);
  for (size_t cell = 0; cell < report.map.size(); cell += kMapColumnCount) {
    fmt::print("{:>10} {}\n", cell * report.records_per_cell,
               report.map.substr(cell, kMapColumnCount));
  }
}

Status add_readable_records(const InspectedFile& file, const SurveyLayout& layout, ByteRange extent,
                            SurveyAudit& audit) {
  while (!extent.empty()) {
    const uint64_t next_index =
        extent.begin < layout.header_bytes
            ? 0
            : (extent.begin - layout.header_bytes) / layout.record_bytes + 1;
    const ByteRange piece = extent.intersect({0, layout.get_record_offset(next_index)});
    const auto is_readable = is_range_readable(*file.client, file.handle, piece);
    SEAMFS_RETURN_IF_ERROR(is_readable);
    if (*is_readable) audit.add_extent(piece);
    extent.begin = piece.end;
  }
  return {};
}

Result<int> run_holes(const HolesArguments& arguments) {
  const auto file = InspectedFile::open(arguments.file);
  SEAMFS_RETURN_IF_ERROR(file);
  const auto planned =
      arguments.survey.get_layout(find_extended_attribute(file->inode, kSurveyAttributeName));
  SEAMFS_RETURN_IF_ERROR(planned);
  SurveyLayout layout = *planned;
  if (layout.record_count == 0) layout.record_count = layout.count_records_below(file->size);
  SurveyAudit audit(layout, arguments.max_list_length);
  const ByteRange range{0, std::min(file->size, layout.get_record_offset(layout.record_count))};
  const auto may_lack_stripes = check_lost_stripes(*file->client, file->layout.inode);
  SEAMFS_RETURN_IF_ERROR(may_lack_stripes);
  bool may_be_damaged = false;
  const auto add_page = [&](const InspectedFile::ExtentPage& page) -> Status {
    for (const auto& entry : page) {
      const ByteRange extent = decode_range(entry.range());
      // A group that continues from an old copy can refer to stripes that have been collected.
      if (*may_lack_stripes || file->has_accepted_loss || entry.may_be_unreadable()) {
        may_be_damaged = true;
        SEAMFS_RETURN_IF_ERROR(add_readable_records(*file, layout, extent, audit));
      } else {
        audit.add_extent(extent);
      }
    }
    return {};
  };
  SEAMFS_RETURN_IF_ERROR(file->visit_extents(range, add_page, /*ignores_writers=*/true));
  SurveyReport report = audit.finish();
  // After a loss, the size does not tell how many records the file had.
  if (file->has_accepted_loss && planned->record_count == 0) report.is_complete = false;
  const auto writers = classify_incomplete_writers(arguments.file.cluster_file, *file, layout,
                                                   report, may_be_damaged);
  SEAMFS_RETURN_IF_ERROR(writers);
  if (arguments.file.is_json) {
    print_json(layout, report, *writers, file->has_accepted_loss);
  } else {
    if (file->has_accepted_loss) fmt::print("{}\n", kAcceptedLossNotice);
    print_text(layout, report, *writers, arguments.max_list_length);
  }
  return report.is_complete ? 0 : kIncompleteExitStatus;
}

}  // namespace

void add_holes_command(CLI::App& app) {
  auto arguments = std::make_shared<HolesArguments>();
  CLI::App& command = *app.add_subcommand(
      "holes", "List a survey's missing and partial records; exit status 2 if there are any");
  arguments->file.add_to_command(command);
  arguments->survey.add_to_command(command);
  command.option_defaults()->always_capture_default();
  command.add_option("--limit", arguments->max_list_length, "Entries in each list");
  set_action(command, [arguments] { return run_holes(*arguments); });
}

}  // namespace seamfs
