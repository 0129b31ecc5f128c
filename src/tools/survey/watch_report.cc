#include "tools/survey/watch_report.h"

#include <fmt/format.h>

#include <span>

#include "shared/common/arithmetic.h"
#include "shared/common/escape.h"
#include "shared/protocol/writer_state.h"
#include "tools/command/json_output.h"
#include "tools/command/text_output.h"

namespace seamfs {
namespace {

using Json = nlohmann::ordered_json;
using wire::WriterStatus;

constexpr size_t kMapColumnCount = 64;
constexpr size_t kBarColumnCount = 30;
constexpr std::string_view kRed = "\x1b[1;31m";
constexpr std::string_view kGreen = "\x1b[1;32m";

std::string add_color(const std::string& text, std::string_view color, bool has_colors) {
  return has_colors ? fmt::format("{}{}\x1b[0m", color, text) : text;
}

const char* get_survey_state(const WatchReport& report) {
  if (report.is_finished()) return report.sample.is_sealed ? "sealed" : "finished";
  return report.is_idle() ? "idle" : "running";
}

uint64_t count_remaining_bytes(const WatchReport& report) {
  return subtract_saturating(report.layout.get_record_offset(report.layout.record_count),
                             report.sample.saved_bytes);
}

std::string format_progress(const WatchReport& report) {
  const uint64_t saved_count = report.count_saved_records();
  const uint64_t planned_count = report.layout.record_count;
  const std::string size = format_byte_count(report.sample.saved_bytes);
  const std::string rate =
      fmt::format("{}/s, {:.0f} records/s", format_byte_count(report.bytes_per_second),
                  report.bytes_per_second / report.layout.record_bytes);
  if (planned_count == 0) return fmt::format("{} records, {}\n{}\n", saved_count, size, rate);
  // Rounds down, so that 100% means all records.
  const double fraction = std::min(1.0, static_cast<double>(saved_count) / planned_count);
  const std::string bar(static_cast<size_t>(fraction * kBarColumnCount), '=');
  const uint64_t remaining_bytes = count_remaining_bytes(report);
  return fmt::format(
      "[{:<{}}] {:.1f}%  {} of {} records\n{} saved, {}{}\n", bar, kBarColumnCount,
      std::floor(1000 * fraction) / 10, saved_count, planned_count, size, rate,
      remaining_bytes == 0 || report.is_finished()
          ? ""
          : ", remaining time " +
                format_remaining_time(remaining_bytes, report.mean_bytes_per_second));
}

std::string format_map(const IndexSample& sample) {
  if (sample.map.empty()) return {};
  std::string text =
      fmt::format("\nRecords per cell: {} (sampled)   # complete   + partly   . none\n",
                  sample.records_per_cell);
  for (size_t cell = 0; cell < sample.map.size(); cell += kMapColumnCount) {
    text += fmt::format("{:>12} {}\n", cell * sample.records_per_cell,
                        sample.map.substr(cell, kMapColumnCount));
  }
  return text;
}

std::string format_writer_counts(const SlotStates& slots) {
  std::vector<std::string> counts;
  const auto add_count = [&counts](uint64_t count, std::string_view label) {
    if (count > 0) counts.push_back(fmt::format("{} {}", count, label));
  };
  add_count(slots.writing_count, "writing");
  add_count(slots.finished_count, "finished");
  add_count(slots.closed_count, "closed");
  for (const auto state : {WriterStatus::DEAD, WriterStatus::STOPPED, WriterStatus::BEHIND}) {
    add_count(std::ranges::count(slots.stalled_slots, state,
                                 [](const StalledSlot& slot) { return slot.writer.state(); }),
              get_state_name(state));
  }
  add_count(slots.unstarted_slots.size(),
            fmt::format("not started ({})", format_number_ranges(slots.unstarted_slots, 3)));
  return fmt::format("\nWriters: {}\n", fmt::join(counts, ", "));
}

std::string format_stalled_slots(std::span<const StalledSlot> slots, size_t max_line_count,
                                 bool has_colors) {
  if (slots.empty()) return {};
  constexpr std::string_view kFormat = "{:<8}{:>7}{:>13}{:>9}{:>9}  {}";
  std::string text =
      fmt::format(kFormat, "STATE", "WRITER", "LAST RECORD", "IDLE", "SESSION", "NODE");
  const size_t count = slots.size() < max_line_count ? slots.size() : max_line_count - 2;
  for (const auto& [slot, writer, last_record] : slots.first(count)) {
    const bool is_known = writer.session() != 0;
    text += "\n" +
            add_color(
                fmt::format(kFormat, get_state_name(writer.state()), slot,
                            last_record ? std::to_string(*last_record) : "none",
                            writer.has_progress() ? fmt::format("{} s", writer.idle_seconds()) : "",
                            is_known ? std::to_string(writer.session()) : "",
                            is_known ? escape_bytes(writer.node_name()) : "unknown"),
                kRed, has_colors);
  }
  if (count < slots.size())
    text += fmt::format("\n{} more; --once lists all.", slots.size() - count);
  return text + "\n";
}

}  // namespace

uint64_t WatchReport::count_saved_records() const {
  return subtract_saturating(sample.saved_bytes, sample.saved_header_bytes) / layout.record_bytes;
}

bool WatchReport::is_finished() const {
  const uint64_t end = layout.get_record_offset(layout.record_count);
  return sample.is_sealed ||
         (layout.record_count > 0 && sample.size >= end && sample.saved_bytes == sample.size);
}

void assess_file(WatchReport& report) {
  const IndexSample& sample = report.sample;
  // The manager's answer precedes the sample, and no longer matters.
  if (report.is_finished() && report.layout.record_count > 0 &&
      count_remaining_bytes(report) == 0 && sample.saved_bytes == sample.size) {
    report.problems.clear();
    report.slots = {.finished_count = report.layout.writer_count};
  }
  if (sample.is_deleted) {
    report.problems.emplace_back("The file has been deleted or replaced. See `seamfs trash list`.");
  }
  if (sample.has_accepted_loss) report.problems.emplace_back(kAcceptedLossNotice);
  if (!report.is_idle() && !sample.is_sealed) return;
  const uint64_t missing_bytes = std::max(sample.size - sample.saved_bytes,
                                          sample.is_sealed ? count_remaining_bytes(report) : 0);
  if (missing_bytes == 0 ||
      (sample.saved_bytes <= sample.saved_header_bytes && !sample.is_sealed)) {
    return;
  }
  report.problems.push_back(
      fmt::format("No writer runs, and the file lacks {}. `seamfs holes` lists the records.",
                  format_byte_count(missing_bytes)));
}

std::string format_watch_text(const WatchReport& report, size_t max_line_count, bool has_colors) {
  const bool needs_attention = report.needs_attention();
  std::string text = fmt::format("{}: {}\n", escape_bytes(report.path),
                                 add_color(fmt::format("{}{}", get_survey_state(report),
                                                       needs_attention ? ", NEEDS ATTENTION" : ""),
                                           needs_attention ? kRed : kGreen, has_colors));
  for (const std::string& problem : report.problems) {
    text += add_color(escape_message(problem), kRed, has_colors) + "\n";
  }
  text += format_progress(report) + format_map(report.sample) + format_writer_counts(report.slots);
  constexpr size_t kMinTableLineCount = 3;
  const size_t free_line_count =
      subtract_saturating(max_line_count, std::ranges::count(text, '\n'));
  return text + format_stalled_slots(report.slots.stalled_slots,
                                     std::max(free_line_count, kMinTableLineCount), has_colors);
}

std::string format_watch_json(const WatchReport& report) {
  const auto get_optional = [](bool is_present, const auto& value) {
    return is_present ? Json(value) : Json();
  };
  Json stalled_writers = Json::array();
  for (const auto& [slot, writer, last_record] : report.slots.stalled_slots) {
    const bool is_known = writer.session() != 0;
    stalled_writers.push_back(
        {{"writer", slot},
         {"state", get_state_name(writer.state())},
         {"node", get_optional(is_known, writer.node_name())},
         {"session", get_optional(is_known, writer.session())},
         {"process_id", get_optional(is_known, writer.process_id())},
         {"last_record", get_optional(last_record.has_value(), last_record.value_or(0))},
         {"idle_seconds", get_optional(writer.has_progress(), writer.idle_seconds())}});
  }
  const bool is_planned = report.layout.record_count > 0;
  const double rate = report.mean_bytes_per_second;
  const Json json = {{"state", get_survey_state(report)},
                     {"needs_attention", report.needs_attention()},
                     {"problems", report.problems},
                     {"saved_bytes", report.sample.saved_bytes},
                     {"saved_record_count", report.count_saved_records()},
                     {"planned_record_count", get_optional(is_planned, report.layout.record_count)},
                     {"bytes_per_second", static_cast<uint64_t>(report.bytes_per_second)},
                     {"remaining_seconds",
                      get_optional(is_planned && rate >= 1,
                                   static_cast<uint64_t>(std::ceil(count_remaining_bytes(report) /
                                                                   std::max(rate, 1.0))))},
                     {"writer_count", report.layout.writer_count},
                     {"writing_count", report.slots.writing_count},
                     {"finished_count", report.slots.finished_count},
                     {"closed_count", report.slots.closed_count},
                     {"writers_not_started", report.slots.unstarted_slots},
                     {"stalled_writers", stalled_writers},
                     {"records_per_cell", report.sample.records_per_cell},
                     {"map", report.sample.map}};
  return format_json(json) + "\n";
}

}  // namespace seamfs
