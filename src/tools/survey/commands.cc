#include "tools/survey/commands.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include "client/api/extended_attributes.h"
#include "client/api/open_path.h"
#include "shared/common/escape.h"
#include "shared/protocol/extended_attributes.h"
#include "tools/survey/watcher.h"

namespace seamfs {
namespace {

Result<int> create_survey(const WatchArguments& arguments) {
  const std::string& path = arguments.file.path;
  const auto layout = arguments.survey.get_layout(nullptr);
  SEAMFS_RETURN_IF_ERROR(layout);
  const auto config = load_client_config(arguments.file.cluster_file);
  SEAMFS_RETURN_IF_ERROR(config);
  const auto client = BlockingClient::connect(*config);
  SEAMFS_RETURN_IF_ERROR(client);
  const auto handle = open_path(**client, path, O_WRONLY | O_CREAT, 0666);
  SEAMFS_RETURN_IF_ERROR(handle);
  const auto attributes = (*client)->call(&Client::get_file_attributes, *handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  const Status status = set_extended_attribute(**client, attributes->inode, kSurveyAttributeName,
                                               format_survey_layout(*layout), XATTR_CREATE);
  if (status) return 0;
  // Each writer may run this command.
  const auto inode = (*client)->call(&Client::refresh_inode, attributes->inode.id());
  SEAMFS_RETURN_IF_ERROR(inode);
  const std::string* value = find_extended_attribute(*inode, kSurveyAttributeName);
  if (value == nullptr) return std::unexpected(status.error());
  if (const auto stored = parse_survey_layout(*value); stored && *stored == *layout) return 0;
  return make_error(EEXIST, "{} already has the survey layout {}", quote_bytes(path),
                    quote_bytes(*value));
}

}  // namespace

void add_survey_commands(CLI::App& app) {
  auto arguments = std::make_shared<WatchArguments>();  // One of the commands runs.
  CLI::App& survey = *app.add_subcommand("survey", "Create a survey file, or watch its writers");
  survey.require_subcommand(1);

  CLI::App& create =
      *survey.add_subcommand("create", "Store a survey's layout with its file, which may exist");
  arguments->file.add_to_command(create);
  create.remove_option(create.get_option("--json"));
  arguments->survey.add_to_command(create);
  for (const char* name : {"--record-size", "--header-size", "--writers"}) {
    create.get_option(name)->required();
  }
  set_action(create, [arguments] { return create_survey(*arguments); });

  CLI::App& watch = *survey.add_subcommand(
      "watch", "Show a survey's progress and stalled writers; exit status 2 if it needs attention");
  arguments->file.add_to_command(watch);
  watch.add_flag("--once", arguments->is_once, "Print one report and exit");
  arguments->survey.add_to_command(watch);
  set_action(watch, [arguments] { return watch_survey(*arguments); });
}

}  // namespace seamfs
