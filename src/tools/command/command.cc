#include "tools/command/command.h"

#include <cstdio>

#include "shared/common/escape.h"

namespace seamfs {

void set_action(CLI::App& command, std::function<Result<int>()> run) {
  command.callback([run = std::move(run)] {
    Result<int> exit_status;
    try {
      exit_status = run();
    } catch (const std::system_error& error) {
      exit_status = make_error(error.code().value(), "{}", error.what());
    }
    if (!exit_status)
      fmt::print(stderr, "seamfs: {}\n", escape_message(exit_status.error().message));
    if (exit_status != 0) throw CLI::RuntimeError(exit_status.value_or(1));
  });
}

}  // namespace seamfs
