// The default spdlog logger belongs to the application. In libseamfs.so the linker redirects
// spdlog::default_logger_raw() to this private logger, which is off unless SEAMFS_LOG names a
// level.
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "shared/common/log_sink.h"

spdlog::logger* get_library_logger() asm("__wrap__ZN6spdlog18default_logger_rawEv");

spdlog::logger* get_library_logger() {
  // Never destroyed, because a client's threads may log during exit().
  static spdlog::logger* const logger = [] {
    auto* created = new spdlog::logger("seamfs", std::make_shared<seamfs::EscapingLogSink>());
    const char* level = std::getenv("SEAMFS_LOG");
    created->set_level(level != nullptr ? spdlog::level::from_str(level) : spdlog::level::off);
    return created;
  }();
  return logger;
}
