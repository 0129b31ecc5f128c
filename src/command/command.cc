#include "command/command.h"

#include <cstdio>

namespace seamfs {

void set_action(CLI::App& command, std::function<Result<int>()> run) {
  command.callback([run = std::move(run)] {
    const Result<int> exit_status = run();
    if (!exit_status) fmt::print(stderr, "seamfs: {}\n", exit_status.error().message);
    if (exit_status != 0) throw CLI::RuntimeError(exit_status.value_or(1));
  });
}

}  // namespace seamfs
