#pragma once

#include <string>

#include "shared/common/types.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// Unless `shows_all`, it groups like messages and summarizes a large table.
std::string format_status_text(const wire::ClusterStatus& status, bool shows_all);
std::string format_status_json(const wire::ClusterStatus& status);
// One screen of `seamfs top`: the rates between two samples taken `interval` apart.
std::string format_rates(const wire::ClusterStatus& previous, const wire::ClusterStatus& current,
                         Duration interval);
std::string format_sessions_text(const wire::SessionList& sessions);
std::string format_sessions_json(const wire::SessionList& sessions);

}  // namespace seamfs
