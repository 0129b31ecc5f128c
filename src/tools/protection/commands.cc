#include "tools/protection/commands.h"

#include "client/api/path_resolver.h"
#include "client/api/protection.h"
#include "shared/common/escape.h"
#include "shared/protocol/extended_attributes.h"
#include "tools/command/survey_options.h"

namespace seamfs {
namespace {

// Shared by the commands, of which one runs.
struct Arguments {
  std::vector<std::string> paths;
  bool checks_records = false;
  bool is_write_once = false;
  SurveyOptions survey;
};

Status seal_file(BlockingClient& client, const std::string& path, const Arguments& arguments) {
  if (!arguments.checks_records) return set_sealed(client, path, true);
  const auto file = resolve_existing_path(client, path, FinalSymlink::kFollow);
  SEAMFS_RETURN_IF_ERROR(file);
  const auto layout =
      arguments.survey.get_layout(find_extended_attribute(*file->inode, kSurveyAttributeName));
  SEAMFS_RETURN_IF_ERROR(layout);
  uint64_t record_count = layout->record_count;
  if (record_count == 0) {
    const auto attributes = client.call(&Client::get_attributes, file->inode->id());
    SEAMFS_RETURN_IF_ERROR(attributes);
    record_count = std::max<uint64_t>(1, layout->count_records_below(attributes->size));
  }
  const uint64_t end = layout->get_record_offset(record_count);
  Status status = seal_if_complete(client, path, {0, end},
                                   layout->record_count == 0 ? std::optional(end) : std::nullopt);
  if (status || status.error().code != ENODATA) return status;
  return make_error(ENODATA, "{} (checked with --header-size {} --record-size {} --records {})",
                    status.error().message, layout->header_bytes, layout->record_bytes,
                    record_count);
}

Status print_protection(BlockingClient& client, const std::string& path) {
  const auto file = resolve_existing_path(client, path, FinalSymlink::kFollow);
  SEAMFS_RETURN_IF_ERROR(file);
  const char* protection = file->inode->is_protected() ? "protected" : "unprotected";
  fmt::print("{:11} {:8} {}\n", file->inode->is_write_once() ? "write-once" : protection,
             file->inode->is_sealed() ? "sealed" : "unsealed", quote_bytes(path));
  return {};
}

}  // namespace

CLI::App& add_client_command(CLI::App& app, const char* name, const char* file_name,
                             const char* description,
                             std::function<Status(BlockingClient&)> run_command) {
  auto cluster_file = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option(file_name, *cluster_file)->required();
  set_action(command, [cluster_file, run_command = std::move(run_command)]() -> Result<int> {
    const auto config = load_client_config(*cluster_file);
    SEAMFS_RETURN_IF_ERROR(config);
    const auto client = BlockingClient::connect(*config);
    SEAMFS_RETURN_IF_ERROR(client);
    SEAMFS_RETURN_IF_ERROR(run_command(**client));
    return 0;
  });
  return command;
}

void add_protection_commands(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* file_name, const char* description,
                               std::function<Status(BlockingClient&, const std::string&)> run) {
    CLI::App& command =
        add_client_command(app, name, file_name, description,
                           [arguments, run = std::move(run)](BlockingClient& client) -> Status {
                             for (const std::string& path : arguments->paths)
                               SEAMFS_RETURN_IF_ERROR(run(client, path));
                             return {};
                           });
    command.add_option("PATH", arguments->paths, "Relative to the root of the file system")
        ->required();
    return &command;
  };
  add_command("protect", "CLUSTER_FILE",
              "Refuse to shrink, delete or replace a file, or the new files of a directory",
              [arguments](auto& client, const auto& path) {
                return arguments->is_write_once ? set_write_once(client, path)
                                                : set_protected(client, path, true);
              })
      ->add_flag("--write-once", arguments->is_write_once,
                 "Also refuse to change saved bytes, except those of a survey's header");
  add_command("unprotect", "ADMIN_FILE", "Lift a protection",
              [](auto& client, const auto& path) { return set_protected(client, path, false); });
  CLI::App* seal = add_command(
      "seal", "CLUSTER_FILE", "Refuse every change of a file, so that mounts can cache and map it",
      [arguments](auto& client, const auto& path) { return seal_file(client, path, *arguments); });
  CLI::Option* check = seal->add_flag("--check", arguments->checks_records,
                                      "Fail if a record or the header is missing");
  arguments->survey.add_record_options(*seal, check);
  arguments->survey.add_record_count_option(*seal)->needs(check);
  add_command("unseal", "ADMIN_FILE", "Lift a seal",
              [](auto& client, const auto& path) { return set_sealed(client, path, false); });
  add_command("protection", "CLUSTER_FILE", "Show whether a file is protected or sealed",
              print_protection);
}

}  // namespace seamfs
