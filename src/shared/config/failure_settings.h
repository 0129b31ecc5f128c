#pragma once

#include "shared/common/failure_timeouts.h"
#include "shared/config/settings_reader.h"

namespace seamfs {

// cluster.toml and each node.toml have these settings.
inline FailureTimeouts read_failure_timeouts(SettingsReader& settings) {
  return {.min_timeout =
              std::chrono::seconds(settings.get_integer("min_failure_timeout_s", {0, 100}, 0)),
          .demotes_slow_servers = settings.get_boolean("demote_slow_servers", true)};
}

}  // namespace seamfs
