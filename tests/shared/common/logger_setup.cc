// Creates spdlog's default logger before any test starts a thread. Debian's libspdlog is not
// instrumented, so TSan does not see the synchronization of a lazy creation and reports a race.
#include <spdlog/spdlog.h>

namespace {

[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

}  // namespace
