#include "tools/bench/survey.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>
#include <random>

#include "shared/common/escape.h"
#include "tools/bench/node_processes.h"
#include "tools/bench/record_data.h"
#include "tools/bench/saved_log.h"
#include "tools/bench/survey_storage.h"

namespace seamfs::bench {
namespace {

Status validate_options(const SurveyOptions& options) {
  const auto exceeds = [](std::optional<IndexRange> slice, uint32_t count) {
    return slice && (slice->begin > slice->end || slice->end > count);
  };
  const std::initializer_list<std::pair<bool, const char*>> conflicts{
      {options.cluster_file.empty() && options.mount_points.empty(),
       "CLUSTER_FILE or --mount is required"},
      {!options.is_file_per_shot &&
           options.file_count > std::min(options.writer_count, kMaxFileCount),
       "--files must not exceed --writers or 4096"},
      {options.is_file_per_shot && (options.is_standby || !options.saved_log.empty()),
       "--shots excludes --standby and --saved-log"},
      {(options.backlog_rows != 0 || options.rows_per_crew != 0) &&
           (options.is_standby || options.reads_sequentially),
       "--backlog and --change-crew exclude --standby and --sequential"},
      {options.correction_interval != 0 && options.is_standby, "--corrections excludes --standby"},
      {options.sorts_records && options.reader_count == 0, "--sort requires a reader"},
      {options.file_name.empty() && (options.is_slice() || options.is_verify_only),
       "--verify, --writer-slice and --reader-slice require --file"},
      {exceeds(options.writer_slice, options.writer_count), "--writer-slice exceeds --writers"},
      {exceeds(options.reader_slice, options.reader_count), "--reader-slice exceeds --readers"},
      {options.is_verify_only && options.reader_count == 0, "--verify requires a reader"},
      {options.is_verify_only && options.writer_slice, "--verify excludes --writer-slice"},
      {options.serial_order == SerialOrder::kFile && options.reader_count > 1 &&
           options.duration_seconds > 0,
       "--serial file with several readers requires --bytes instead of --duration"},
      {options.reads_sequentially &&
           (options.duration_seconds > 0 || options.speed_ratio != 1 || !options.saved_log.empty()),
       "--sequential requires a file without holes: no --duration, --uneven or --saved-log"}};
  for (const auto& [is_violated, message] : conflicts) {
    if (is_violated) return make_error(EINVAL, "{}", message);
  }
  return {};
}

void choose_name_and_seed(SurveyOptions& options) {
  if (options.file_name.empty()) {
    options.file_name = fmt::format("survey-{:08x}", std::random_device()());
  }
  if (options.seed != 0) return;
  for (const char character : options.file_name) {
    options.seed = mix_bits(options.seed + static_cast<uint8_t>(character));
  }
}

Result<std::shared_ptr<SharedState>> map_shared_state() {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_error(errno, "mmap: {}", std::strerror(errno));
  return std::shared_ptr<SharedState>(new (memory) SharedState,
                                      [](SharedState* state) { munmap(state, sizeof(*state)); });
}

Result<std::unique_ptr<SurveyStorage>> connect_coordinator(const SurveyOptions& options) {
  return connect_storage(options, options.writer_count + options.reader_count, "survey");
}

// Reports a wrong cluster file once, not from every node, and protects existing files.
Status check_preconditions(const SurveyContext& context) {
  const auto storage = connect_coordinator(context.options);
  SEAMFS_RETURN_IF_ERROR(storage);
  if (context.options.is_slice() || context.options.is_verify_only) return {};
  std::vector<std::string> names(context.options.file_count);
  for (uint32_t index = 0; index < names.size(); ++index) {
    names[index] = context.layout.get_file_name(index);
  }
  if (context.options.sorts_records) names.push_back(context.layout.get_sorted_file_name());
  for (const std::string& name : names) {
    const auto file = (*storage)->open_file(name, O_RDONLY);
    if (file && (*file)->get_size() == 0) continue;  // As `seamfs reserve` creates it.
    if (file) return make_error(EEXIST, "{} exists; remove it or choose another --file", name);
    if (file.error().code != ENOENT) return std::unexpected(file.error());
  }
  return {};
}

Status prepare_saved_log(SurveyContext& context) {
  const SurveyOptions& options = context.options;
  if (options.saved_log.empty()) return {};
  if (!options.is_verify_only) return create_saved_log(options.saved_log, options.writer_count);
  auto counts = read_saved_log(options.saved_log, options.writer_count);
  SEAMFS_RETURN_IF_ERROR(counts);
  context.saved_counts = std::move(*counts);
  return {};
}

Status check_file_size(const SurveyContext& context, SurveyStorage& storage, uint32_t file_index) {
  const std::string name = context.layout.get_file_name(file_index);
  const uint64_t expected_size = context.shared.file_ends[file_index].get();
  if (expected_size == 0) return {};
  const auto file = storage.open_file(name, O_RDONLY);
  SEAMFS_RETURN_IF_ERROR(file);
  const int64_t size = (*file)->get_size();
  SEAMFS_RETURN_IF_ERROR(check_result(size, "fstat " + name));
  const bool is_exact =
      !context.options.is_slice() && !context.shared.is_aborted && context.saved_counts.empty();
  if (is_exact ? std::cmp_equal(size, expected_size)
               : std::cmp_greater_equal(size, expected_size)) {
    return {};
  }
  return make_error(EBADMSG, "{} has size {}, expected {}{}", name, size,
                    is_exact ? "" : "at least ", expected_size);
}

// Checks the sizes and removes the files.
Status finish_files(const SurveyContext& context) {
  const SurveyOptions& options = context.options;
  const auto storage = connect_coordinator(options);
  SEAMFS_RETURN_IF_ERROR(storage);
  for (uint32_t index = 0; index < options.file_count; ++index) {
    if (context.shared.shots[index].is_removed) continue;
    SEAMFS_RETURN_IF_ERROR(check_file_size(context, **storage, index));
    if (!context.should_remove_files()) continue;
    const std::string name = context.layout.get_file_name(index);
    SEAMFS_RETURN_IF_ERROR(check_result((*storage)->remove_file(name), "unlink " + name));
  }
  if (!options.sorts_records || !context.should_remove_files()) return {};
  const std::string name = context.layout.get_sorted_file_name();
  return check_result((*storage)->remove_file(name), "unlink " + name);
}

}  // namespace

Result<Json> run_survey(SurveyOptions options) {
  SEAMFS_RETURN_IF_ERROR(validate_options(options));
  choose_name_and_seed(options);
  const auto shared = map_shared_state();
  SEAMFS_RETURN_IF_ERROR(shared);
  SurveyContext context{options, SurveyLayout(options), **shared};
  SEAMFS_RETURN_IF_ERROR(check_preconditions(context));
  SEAMFS_RETURN_IF_ERROR(prepare_saved_log(context));

  fmt::print(stderr, "survey {}: {} writers, {} readers\n", escape_bytes(options.file_name),
             options.writer_count, options.reader_count);
  run_node_processes(context);
  Measurements& measurements = context.shared.measurements;
  if (const Status status = finish_files(context); !status) {
    measurements.error_count.add(1);
    context.print_problem(status.error().message);
  }
  return create_report(measurements);
}

}  // namespace seamfs::bench
