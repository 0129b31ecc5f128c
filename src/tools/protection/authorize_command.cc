#include <filesystem>
#include <memory>
#include <string>

#include "client/api/path_resolver.h"
#include "client/api/permissions.h"
#include "shared/common/client_name.h"
#include "shared/common/escape.h"
#include "shared/rpc/certificates.h"
#include "tools/command/json_output.h"
#include "tools/protection/commands.h"

namespace seamfs {
namespace {

using wire::Authorization;

struct Arguments {
  std::string certificate_name;
  std::vector<std::string> read_paths;
  std::vector<std::string> write_paths;
  bool is_listing = false;
  bool is_removal = false;
  bool prints_json = false;
};

const char* get_access_name(const Authorization::Directory& directory) {
  return directory.access() == wire::WRITE_ACCESS ? "write" : "read";
}

void print_json(const Authorization& authorization) {
  using Json = nlohmann::ordered_json;
  Json object{{"certificate", authorization.certificate_name()},
              {"read", Json::array()},
              {"write", Json::array()}};
  for (const Authorization::Directory& directory : authorization.directories()) {
    if (!directory.path().empty()) object[get_access_name(directory)].push_back(directory.path());
  }
  fmt::print("{}\n", format_json(object));
}

void print_row(std::string_view name, std::string_view access, std::string_view path) {
  fmt::print("{:<20}  {:<6}  {}\n", name, access, path);
}

void print_rows(const Authorization& authorization) {
  if (authorization.directories().empty()) print_row(authorization.certificate_name(), "none", "-");
  for (const Authorization::Directory& directory : authorization.directories()) {
    print_row(authorization.certificate_name(), get_access_name(directory),
              directory.path().empty() ? "(removed directory)" : quote_bytes(directory.path()));
  }
}

Status print_authorizations(BlockingClient& client, const Arguments& arguments) {
  wire::NamespaceRequest request;
  request.mutable_list_authorizations();
  while (true) {
    const auto page = client.call(&Client::execute_call, request);
    SEAMFS_RETURN_IF_ERROR(page);
    if (request.name().empty() && !arguments.prints_json)
      print_row("CERTIFICATE", "ACCESS", "PATH");
    if (page->authorizations().empty()) return {};
    for (const Authorization& authorization : page->authorizations()) {
      request.set_name(authorization.certificate_name());
      if (arguments.certificate_name.empty() || arguments.certificate_name == request.name()) {
        (arguments.prints_json ? print_json : print_rows)(authorization);
      }
    }
  }
}

Status add_directories(BlockingClient& client, const std::vector<std::string>& paths,
                       wire::Access access, Authorization& authorization) {
  for (const std::string& path : paths) {
    const auto resolved = resolve_existing_path(client, path, FinalSymlink::kKeep);
    SEAMFS_RETURN_IF_ERROR(resolved);
    // The holder of a certificate could otherwise redirect a path within its own directories.
    if (resolved->symlink_count != 0) {
      return make_error(ELOOP, "{} passes through a symbolic link; give the directory's own path",
                        quote_bytes(path));
    }
    Authorization::Directory& directory = *authorization.add_directories();
    directory.set_inode(resolved->inode->id());
    directory.set_access(access);
  }
  return {};
}

// Takes a name or the path of a certificate. A misspelled name would leave the intended certificate
// unrestricted, so only a certificate proves a name.
Result<std::string> find_certificate_name(const std::filesystem::path& admin_file,
                                          const std::string& argument) {
  std::filesystem::path path = argument;
  if (!path.has_parent_path()) {
    SEAMFS_RETURN_IF_ERROR(validate_client_name(argument));
    path = admin_file.parent_path() / argument / "seamfs.pem";
  }
  const auto certificate = read_certificate_file(path);
  if (certificate) return certificate->info.name;
  return make_error(ENOENT,
                    "no certificate {} is known, so nothing has changed: {}. Check the name, or "
                    "give the path of its seamfs.pem",
                    quote_bytes(argument), certificate.error().message);
}

Status change_authorization(BlockingClient& client, const std::filesystem::path& admin_file,
                            Arguments arguments) {
  const bool has_paths = !arguments.read_paths.empty() || !arguments.write_paths.empty();
  if (arguments.certificate_name.empty() || has_paths == arguments.is_removal) {
    return make_error(
        EINVAL, "expected --list, CERTIFICATE_NAME with --read or --write, or that with --remove");
  }
  // The manager refuses to remove the authorization of an unknown name.
  if (!arguments.is_removal || arguments.certificate_name.contains('/')) {
    auto name = find_certificate_name(admin_file, arguments.certificate_name);
    SEAMFS_RETURN_IF_ERROR(name);
    arguments.certificate_name = std::move(*name);
  }
  wire::NamespaceRequest request;
  Authorization& authorization = *request.mutable_set_authorization();
  authorization.set_certificate_name(arguments.certificate_name);
  authorization.set_is_removed(arguments.is_removal);
  SEAMFS_RETURN_IF_ERROR(
      add_directories(client, arguments.read_paths, wire::READ_ACCESS, authorization));
  SEAMFS_RETURN_IF_ERROR(
      add_directories(client, arguments.write_paths, wire::WRITE_ACCESS, authorization));
  const auto reply = client.call_for(get_own_process(), &Client::execute_call, std::move(request));
  SEAMFS_RETURN_IF_ERROR(reply);
  if (arguments.is_removal) return {};
  if (reply->ended_session_count() != 0) {
    fmt::print(stderr, "The change withdraws access, so {} sessions of the certificate end.\n",
               reply->ended_session_count());
  }
  return print_authorizations(client, arguments);
}

}  // namespace

void add_authorize_command(CLI::App& app) {
  constexpr const char* kName = "authorize";
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_client_command(
      app, kName, "ADMIN_FILE", "Limit a certificate to reading or writing given directories",
      [&app, arguments](BlockingClient& client) {
        if (arguments->is_listing) return print_authorizations(client, *arguments);
        const CLI::Option& admin_file = *app.get_subcommand(kName)->get_option("ADMIN_FILE");
        return change_authorization(client, admin_file.as<std::string>(), *arguments);
      });
  command.add_option("CERTIFICATE_NAME", arguments->certificate_name,
                     "As given to `seamfs init --client`, or the path of its seamfs.pem");
  CLI::Option* list = command.add_flag("--list", arguments->is_listing, "List the authorizations");
  command.add_option("--read", arguments->read_paths, "A directory that it may read; repeatable")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->excludes(list);
  command.add_option("--write", arguments->write_paths, "One that it may also change; repeatable")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->excludes(list);
  command.add_flag("--remove", arguments->is_removal, "Let the certificate use every file again")
      ->excludes(list);
  command.add_flag("--json", arguments->prints_json, "Print one JSON object per line");
}

}  // namespace seamfs
