#include "tools/bench/bench_command.h"

#include <fstream>
#include <map>

#include "tools/bench/survey.h"
#include "tools/command/command.h"
#include "tools/command/json_output.h"
#include "tools/command/numbers.h"

namespace seamfs::bench {
namespace {

constexpr uint32_t kMaxNodeCount = 100'000;

struct SurveyArguments {
  SurveyOptions options;
  bool is_file_per_writer = false;
  bool prints_json = false;
};

int print_report(const Json& report, bool prints_json) {
  fmt::print("{}", prints_json ? format_json(report) + "\n" : format_report(report));
  return report["wrong_bytes"] == 0 && report["errors"] == 0 ? 0 : 1;
}

void add_slice_option(CLI::App& command, const std::string& name, std::optional<IndexRange>& slice,
                      const std::string& description) {
  command
      .add_option_function<std::pair<uint32_t, uint32_t>>(
          name, [&slice](const auto& bounds) { slice = {bounds.first, bounds.second}; },
          description)
      ->delimiter(':')
      ->option_text("BEGIN:END");
}

void add_layout_options(CLI::App& command, SurveyArguments& arguments) {
  SurveyOptions& options = arguments.options;
  command.option_defaults()->group("File contents (repeat these for --verify and in every slice)");
  command.add_option("--writers", options.writer_count, "Writer nodes")
      ->check(CLI::Range(1U, kMaxNodeCount));
  command.add_option("--file", options.file_name, "Path of the file; default: a random name");
  command.add_option("--seed", options.seed, "Seed of the data; 0: derived from the file name");
  auto* bytes = add_size_option(command, "--bytes", options.total_bytes,
                                "Bytes of all writers, such as 10GB or 512MiB")
                    ->check(CLI::Range(uint64_t{1}, kMaxFileBytes / 2).description(""));
  command.add_option("--duration", options.duration_seconds, "Write for this many seconds instead")
      ->check(CLI::Range(0.0, 1e7).description(""))
      ->excludes(bytes);
  add_size_option(command, "--record-size", options.record_bytes, "Bytes of a record")
      ->check(CLI::Range(uint64_t{128}, 64 * kMiB));
  add_size_option(command, "--file-header", options.file_header_bytes, "Bytes before the records")
      ->check(CLI::Range(uint64_t{0}, 64 * kMiB));
  command.add_flag("--random-sizes", options.has_random_sizes,
                   "Records have 1/8 to 15/8 of the record size, without a stride");
  command
      .add_option("--uneven", options.speed_ratio, "Speed of the fastest writer over the slowest")
      ->check(CLI::Range(1.0, 1000.0));
  auto* files = command.add_option("--files", options.file_count, "Files that share the writers")
                    ->check(CLI::Range(1U, kMaxFileCount));
  command
      .add_flag("--file-per-writer", arguments.is_file_per_writer,
                "The sequential reference: a file for each writer, 1 MiB records, no header")
      ->excludes(files);
  command
      .add_option_function<uint32_t>(
          "--shots",
          [&options](uint32_t count) {
            options.file_count = count;
            options.is_file_per_shot = true;
          },
          "Write this many files in turn; each is presized, and removed once it is verified")
      ->check(CLI::Range(1U, kMaxFileCount))
      ->excludes("--files", "--file-per-writer", "--duration", "--uneven", "--random-sizes");
  command
      .add_option("--channels", options.channel_count, "Slots of each writer in a row, drawn once")
      ->check(CLI::Range(1, 256))
      ->excludes("--files", "--file-per-writer");
  command.add_flag("--random-slots", options.has_random_slots,
                   "A writer has other slots in every row, without a pattern");
  command
      .add_option("--change-stride", options.rows_per_stride,
                  "The record size, and so the stride, changes by up to 40% after this many rows")
      ->check(CLI::Range(uint64_t{0}, uint64_t{1} << 32).description(""))
      ->excludes("--random-sizes", "--shots");
  command
      .add_option("--change-crew", options.rows_per_crew,
                  "Other writers are absent, and so the stride changes, after this many rows")
      ->check(CLI::Range(uint64_t{0}, uint64_t{1} << 32).description(""))
      ->excludes("--files", "--file-per-writer", "--shots", "--channels", "--random-slots");
  command
      .add_option("--backlog", options.backlog_rows,
                  "Writers repeatedly miss this many records, and write them between later ones")
      ->check(CLI::Range(uint64_t{0}, uint64_t{1} << 32).description(""))
      ->excludes("--shots");
  command.add_option("--batch", options.batch_records, "Records in a read; 0: 2 MiB, at most 32")
      ->check(CLI::Range(0, 4096));
}

void add_writer_options(CLI::App& command, SurveyOptions& options) {
  command.option_defaults()->group("Writers");
  command.add_option("--fsync-interval", options.fsync_interval,
                     "Records between fsync calls; 0: only at the end");
  add_size_option(command, "--rate", options.bytes_per_second,
                  "Bytes per second of all writers; 0: unpaced");
  command
      .add_option("--corrections", options.correction_interval,
                  "Records between rewrites of a random earlier record; 0: none")
      ->excludes("--shots");
  command.add_flag("--split-writes", options.splits_writes,
                   "Write the 240-byte trace header and the samples separately");
  command
      .add_flag("--batch-writes", options.batches_writes,
                "Write up to 32 records with one call of seamfs_pwrite_batch")
      ->excludes("--split-writes", "--mount");
  command.add_flag("--rewrite-header", options.rewrites_header,
                   "Every writer rewrites the file header before each fsync");
  command.add_flag("--keep", options.keeps_files, "Do not remove the file afterwards");
  command.add_option("--saved-log", options.saved_log,
                     "Local file that lists the saved records; --verify then checks only those");
}

void add_reader_options(CLI::App& command, SurveyOptions& options) {
  command.option_defaults()->group("Readers");
  command.add_option("--readers", options.reader_count, "Reader nodes")
      ->check(CLI::Range(0U, kMaxNodeCount));
  command.add_flag("--poll", options.is_polling, "Poll ahead of the writers with plain pread");
  command.add_option("--poll-interval", options.poll_interval_ms, "Milliseconds between polls")
      ->check(CLI::Range(0.0, 1e6).description(""));
  command.add_option("--timeout", options.timeout_seconds, "Seconds to wait for a record")
      ->check(CLI::Range(0.0, 1e7).description(""));
  auto* verify = command.add_flag("--verify", options.is_verify_only,
                                  "Only verify an existing file, with batched gather reads");
  command.add_flag("--sequential", options.reads_sequentially, "Verify with sequential reads")
      ->needs(verify);
  static const std::map<std::string, SerialOrder> kSerialOrders{
      {"writers", SerialOrder::kWriters},
      {"adjacent", SerialOrder::kAdjacentWriters},
      {"file", SerialOrder::kFile}};
  command
      .add_option_function<std::string>(
          "--serial",
          [&options](const std::string& name) { options.serial_order = kSerialOrders.at(name); },
          "A reader has one thread and one call per record, and follows equally spaced writers, "
          "adjacent writers, or whole rows in file order")
      ->check(CLI::IsMember(kSerialOrders))
      ->excludes("--sequential", "--shots");
  command
      .add_flag("--sort", options.sorts_records,
                "Readers take whole rows, and write them to FILE.sorted in the order of writers")
      ->excludes("--verify", "--serial", "--duration", "--uneven", "--files", "--file-per-writer",
                 "--shots", "--random-sizes", "--change-stride");
  command
      .add_option("--threads", options.verify_thread_count,
                  "Threads of a reader with --verify or --sort")
      ->check(CLI::Range(1, 1024));
}

void add_machine_options(CLI::App& command, SurveyOptions& options) {
  command.option_defaults()->group("Several machines");
  add_slice_option(command, "--writer-slice", options.writer_slice,
                   "Run only the writers with BEGIN <= index < END");
  add_slice_option(command, "--reader-slice", options.reader_slice,
                   "Run only the readers with BEGIN <= index < END");
  command.add_option("--start-time", options.start_time, "Common start, in seconds since 1970")
      ->check(CLI::Range(0.0, 1e10).description(""));
  command.add_flag("--standby", options.is_standby, "Continue where dead writers stopped")
      ->needs("--writer-slice");
}

void add_survey_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "survey", "Write interleaved records from many nodes while other nodes verify them");
  const auto arguments = std::make_shared<SurveyArguments>();
  SurveyOptions& options = arguments->options;
  command.add_option("CLUSTER_FILE", options.cluster_file, "client.toml");
  command.add_option("--mount", options.mount_points, "Use mounts, in turn, instead of the C API")
      ->allow_extra_args(false)
      ->check(CLI::ExistingDirectory);
  add_size_option(command, "--cache-size", options.cache_bytes, "Cache of each node");
  command.add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command.option_defaults()->always_capture_default();
  add_layout_options(command, *arguments);
  add_writer_options(command, options);
  add_reader_options(command, options);
  add_machine_options(command, options);

  set_action(command, [arguments, &command]() -> Result<int> {
    SurveyOptions& settings = arguments->options;
    if (arguments->is_file_per_writer) {
      settings.file_count = settings.writer_count;
      if (command.count("--record-size") == 0) settings.record_bytes = kMiB;
      if (command.count("--file-header") == 0) settings.file_header_bytes = 0;
    }
    const Result<Json> report = run_survey(settings);
    SEAMFS_RETURN_IF_ERROR(report);
    return print_report(*report, arguments->prints_json);
  });
}

Result<int> merge_files(const std::vector<std::string>& paths, bool prints_json) {
  std::vector<Json> reports;
  for (const std::string& path : paths) {
    reports.push_back(Json::parse(std::ifstream(path), nullptr, false));
    if (reports.back().is_discarded()) return make_error(EINVAL, "{} is not valid JSON", path);
  }
  const auto total = std::make_unique<Measurements>();
  SEAMFS_RETURN_IF_ERROR(merge_reports(reports, *total));
  return print_report(create_report(*total), prints_json);
}

void add_merge_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("merge", "Combine the JSON reports of slices");
  const auto paths = std::make_shared<std::vector<std::string>>();
  command.add_option("REPORT", *paths, "Output of `seamfs bench survey --json`")
      ->required()
      ->check(CLI::ExistingFile);
  const CLI::Option* json = command.add_flag("--json")->description("Print the report as JSON");
  set_action(command, [paths, json] { return merge_files(*paths, json->count() > 0); });
}

}  // namespace
}  // namespace seamfs::bench

namespace seamfs {

void add_bench_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("bench", "Measure and verify a cluster");
  command.require_subcommand(1);
  bench::add_survey_command(command);
  bench::add_merge_command(command);
}

}  // namespace seamfs
