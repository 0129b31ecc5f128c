#include <memory>
#include <string>

#include "client/api/allocation.h"
#include "shared/common/escape.h"
#include "tools/command/numbers.h"
#include "tools/protection/commands.h"

namespace seamfs {
namespace {

// Shared by the commands, of which one runs.
struct Arguments {
  std::string path;
  uint64_t byte_count = 0;
};

Status print_reservations(BlockingClient& client) {
  const auto reservations = list_reservations(client);
  SEAMFS_RETURN_IF_ERROR(reservations);
  fmt::print("{:>16}  PATH\n", "UNWRITTEN_BYTES");
  for (const auto& reservation : *reservations) {
    fmt::print("{:16}  {}\n", reservation.unwritten_bytes(), quote_bytes(reservation.path()));
  }
  return {};
}

}  // namespace

void add_reservation_commands(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App& reserve = add_client_command(
      app, "reserve", "CLUSTER_FILE", "Reserve space for a file, which is created if necessary",
      [arguments](BlockingClient& client) {
        return reserve_space(client, arguments->path, arguments->byte_count);
      });
  CLI::App& unreserve = add_client_command(
      app, "unreserve", "CLUSTER_FILE", "End a reservation; a protected file needs ADMIN_FILE",
      [arguments](BlockingClient& client) { return unreserve_space(client, arguments->path); });
  for (CLI::App* command : {&reserve, &unreserve}) {
    command->add_option("PATH", arguments->path, "Relative to the root of the file system")
        ->required();
  }
  add_size_option(reserve, "SIZE", arguments->byte_count, "The file's final size, such as 2TB")
      ->required();
  add_client_command(app, "reservations", "CLUSTER_FILE", "List the files that have reserved space",
                     print_reservations);
}

}  // namespace seamfs
