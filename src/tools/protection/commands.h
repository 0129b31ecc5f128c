#pragma once

#include "client/api/blocking_client.h"
#include "tools/command/command.h"

namespace seamfs {

// protect, unprotect, seal, unseal and protection.
void add_protection_commands(CLI::App& app);
// reserve, unreserve and reservations.
void add_reservation_commands(CLI::App& app);
// quota set, remove and list.
void add_quota_commands(CLI::App& app);
void add_authorize_command(CLI::App& app);
// trash and audit.
void add_event_commands(CLI::App& app);

// Adds a subcommand whose first argument is `file_name`, and which runs with a connected client.
CLI::App& add_client_command(CLI::App& app, const char* name, const char* file_name,
                             const char* description,
                             std::function<Status(BlockingClient&)> run_command);

}  // namespace seamfs
