#pragma once

#include <string>

#include "shared/protocol/audit.pb.h"

namespace seamfs {

// Returns one line without the event's ID and time, such as `delete "/a" by node_name="n" uid=0`.
std::string describe_audit_event(const wire::AuditEvent& event);

}  // namespace seamfs
