#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "shared/common/escape.h"
#include "tools/command/command.h"
#include "tools/command/json_output.h"
#include "tools/command/numbers.h"
#include "tools/command/text_output.h"
#include "tools/copy/commands.h"
#include "tools/copy/follower.h"
#include "tools/copy/stores/location.h"
#include "tools/copy/transfer/source_directory.h"
#include "tools/copy/transfer/stream_copier.h"

namespace seamfs {
namespace {

using namespace copy;

constexpr int kSalvagedExitStatus = 2;
constexpr uint64_t kMaxShardCount = 100'000;

struct CopyArguments {
  std::string source;
  std::string destination;
  CopyOptions options;
  std::string shard;
  std::string undo_time;
  std::string future_file;
  std::string metrics_address;
  bool is_json = false;
};

Result<CopyOptions> parse_options(const CopyArguments& arguments) {
  CopyOptions options = arguments.options;
  if (!arguments.shard.empty()) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(arguments.shard, absl::MaxSplits('/', 1));
    if (!absl::SimpleAtoi(fields.first, &options.shard_index) ||
        !absl::SimpleAtoi(fields.second, &options.shard_count) ||
        options.shard_index >= options.shard_count || options.shard_count > kMaxShardCount) {
      return make_error(EINVAL, "--shard {} is not INDEX/COUNT with 0 <= INDEX < COUNT <= {}",
                        quote_bytes(arguments.shard), kMaxShardCount);
    }
  }
  if (!arguments.undo_time.empty()) {
    const auto time = parse_time(arguments.undo_time);
    SEAMFS_RETURN_IF_ERROR(time);
    options.undo_time = *time;
  }
  if (options.bytes_per_second != 0) {
    // An interruption loses the uploads in flight, so a slow link gets few of them.
    options.job_count =
        std::min<size_t>(options.job_count, options.bytes_per_second / kPieceBytes + 2);
  }
  return options;
}

// A file that is copied to a directory keeps its name.
Result<Location> resolve_destination(const Location& source, const LocationName& name) {
  auto destination = name.open();
  SEAMFS_RETURN_IF_ERROR(destination);
  const auto attributes = find_entry(source);
  SEAMFS_RETURN_IF_ERROR(attributes);
  if (!*attributes) return make_error(ENOENT, "{} does not exist", source.quote());
  if (S_ISDIR((*attributes)->mode)) return destination;
  const auto status = destination->store->get_status(destination->path);
  SEAMFS_RETURN_IF_ERROR(status);
  const bool is_directory =
      name.has_trailing_slash || (*status && S_ISDIR((*status)->attributes.mode));
  return is_directory ? destination->get_child(source.path.filename()) : *destination;
}

Result<std::unique_ptr<TreeCopier>> connect_copier(const LocationName& source_name,
                                                   const LocationName& destination_name,
                                                   Context& context) {
  const auto source = source_name.open();
  SEAMFS_RETURN_IF_ERROR(source);
  const auto destination = resolve_destination(*source, destination_name);
  SEAMFS_RETURN_IF_ERROR(destination);
  return std::make_unique<TreeCopier>(*source, *destination, context);
}

Status run_stream(const CopyArguments& arguments, const LocationName& source_name,
                  Context& context) {
  const CopyOptions& options = context.options;
  if (options.is_following || options.shard_count > 0 || options.repairs_destination) {
    return make_error(EINVAL, "--follow, --shard and --repair do not apply to standard output");
  }
  std::optional<Location> future_file;
  if (!arguments.future_file.empty()) {
    const auto name = LocationName::parse(arguments.future_file);
    SEAMFS_RETURN_IF_ERROR(name);
    auto location = name->open();
    SEAMFS_RETURN_IF_ERROR(location);
    future_file = std::move(*location);
  }
  const auto source = source_name.open();
  SEAMFS_RETURN_IF_ERROR(source);
  const std::jthread output = start_progress_output(context.progress);
  if (const Status status = stream_file(*source, STDOUT_FILENO, future_file, context); !status) {
    context.progress.report_failure(source->quote(), status.error());
  }
  return {};
}

// Returns false if an entry has failed.
Result<bool> run_transfer(const CopyArguments& arguments, Context& context) {
  const auto source_name = LocationName::parse(arguments.source);
  SEAMFS_RETURN_IF_ERROR(source_name);
  if (arguments.destination == "-") {
    SEAMFS_RETURN_IF_ERROR(run_stream(arguments, *source_name, context));
    return context.progress.failure_count == 0;
  }
  if (!arguments.future_file.empty()) {
    return make_error(EINVAL, "--manifest-for applies only to standard output");
  }
  const auto destination_name = LocationName::parse(arguments.destination);
  SEAMFS_RETURN_IF_ERROR(destination_name);
  if (source_name->contains(*destination_name)) {
    return make_error(EINVAL, "the destination {} is the source or lies in it",
                      quote_bytes(arguments.destination));
  }
  const auto connect = [&] { return connect_copier(*source_name, *destination_name, context); };
  if (context.options.is_following) {
    return follow(connect, arguments.metrics_address, context.progress);
  }
  auto copier = connect();
  SEAMFS_RETURN_IF_ERROR(copier);
  const std::jthread output = start_progress_output(context.progress);
  return (*copier)->run_to_completion();
}

void print_summary(const CopyArguments& arguments, const Progress& progress) {
  FILE* stream = arguments.destination == "-" ? stderr : stdout;
  if (arguments.is_json) {
    fmt::print(stream, "{}\n",
               format_json({{"file_count", progress.file_count.load()},
                            {"failure_count", progress.failure_count.load()},
                            {"salvaged_file_count", progress.salvaged_file_count.load()},
                            {"read_bytes", progress.read_bytes.load()},
                            {"sent_bytes", progress.sent_bytes.load()},
                            {"replaced_bytes", progress.replaced_bytes.load()}},
                           2));
    return;
  }
  fmt::print(stream, "files saved: {}, failures: {}, sent: {}, kept as replaced: {}\n",
             progress.file_count.load(), progress.failure_count.load(),
             format_byte_count(progress.sent_bytes), format_byte_count(progress.replaced_bytes));
  if (progress.salvaged_file_count > 0) {
    fmt::print(stream, "salvaged files that may lack bytes: {}\n",
               progress.salvaged_file_count.load());
  }
  if (!arguments.shard.empty()) {
    fmt::print(stream, "This was shard {}. After all shards, run the command without --shard.\n",
               arguments.shard);
  }
}

Result<int> run_copy(const CopyArguments& arguments) {
  const auto options = parse_options(arguments);
  SEAMFS_RETURN_IF_ERROR(options);
  // The calls then fail with EPIPE and EFBIG.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  RateLimiter limiter(options->bytes_per_second);
  Progress progress;
  Context context(*options, limiter, progress);
  const auto has_succeeded = run_transfer(arguments, context);
  SEAMFS_RETURN_IF_ERROR(has_succeeded);
  print_summary(arguments, context.progress);
  if (!*has_succeeded) return 1;
  return context.progress.salvaged_file_count > 0 ? kSalvagedExitStatus : 0;
}

}  // namespace

void add_copy_command(CLI::App& app) {
  auto arguments = std::make_shared<CopyArguments>();
  CopyOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "copy", "Copy a file or a tree with its holes, checksums, attributes and seals");
  command
      .add_option("SOURCE", arguments->source, "CLUSTER_FILE:PATH, a local path or s3://BUCKET/KEY")
      ->required();
  command.add_option("DESTINATION", arguments->destination, "As SOURCE, or - for standard output")
      ->required();
  CLI::Option* follow_flag =
      command.add_flag("--follow", options.is_following, "Copy changes until SIGTERM or SIGINT");
  command
      .add_option("--metrics-address", arguments->metrics_address,
                  "HOST:PORT for Prometheus, with the lag")
      ->needs(follow_flag);
  command.add_option("--jobs", options.job_count, "Concurrent transfers of 16 MiB")
      ->capture_default_str()
      ->check(CLI::Range(1, 256).description(""));
  add_size_option(command, "--bandwidth", options.bytes_per_second,
                  "Bytes to send each second; 0: no limit");
  CLI::Option* shard_option =
      command.add_option("--shard", arguments->shard, "INDEX/COUNT: copy one share, from 0")
          ->excludes(follow_flag);
  command.add_flag("--discard-replaced", options.discards_replaced_bytes,
                   "Do not keep the bytes that a truncate or an overwrite replaces");
  command.add_flag("--allow-replacement", options.allows_replacement,
                   "Let another file of the same name replace an unprotected, unsealed copy");
  command
      .add_flag("--repair", options.repairs_destination,
                "Overwrite what differs in a copy that was damaged or changed")
      ->excludes(follow_flag, shard_option);
  command
      .add_flag("--salvage", options.salvages_source,
                "Copy the intact parts of an interrupted copy or a damaged file; exit status 2")
      ->excludes(follow_flag, shard_option);
  command
      .add_option("--undo-since", arguments->undo_time,
                  "TIME: restore the bytes that SOURCE, a copy, has kept since then")
      ->excludes(follow_flag);
  command.add_option("--manifest-for", arguments->future_file,
                     "With -, store a manifest for the location that the output will get");
  command.add_flag("--json", arguments->is_json, "Print the summary as JSON");
  set_action(command, [arguments] { return run_copy(*arguments); });
}

}  // namespace seamfs
