#pragma once

#include "manager/service/control_state.h"

// Records who has done what (docs/protection.md), in the transaction of the change itself.
namespace seamfs {

struct AuditedAction {
  std::string name;
  const wire::Actor* actor = nullptr;  // Null for the manager itself.
  InodeId inode = 0;
  std::string path;
  std::string detail;
};

// Returns the event.
wire::AuditEvent append_audit_event(ControlState& state, const AuditedAction& action);
// Records `request`, which has succeeded, if it is one of an operator's changes.
void audit_admin_request(ControlState& state, const wire::ManagerRequest& request);

// Passes on the first events after `previous_id` among the keys with `prefix`, or none at the end.
void read_events(ControlState& state, std::string_view prefix, uint64_t previous_id,
                 Callback<wire::NamespaceReply> callback);

}  // namespace seamfs
