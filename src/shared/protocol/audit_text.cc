#include "shared/protocol/audit_text.h"

#include <fmt/core.h>

#include "shared/common/escape.h"

namespace seamfs {

std::string describe_audit_event(const wire::AuditEvent& event) {
  std::string text = escape_bytes(event.action());
  if (!event.path().empty()) text += " " + quote_bytes(event.path());
  if (!event.detail().empty()) text += " " + quote_bytes(event.detail());
  if (event.has_size()) text += fmt::format(" ({} bytes)", event.size());
  if (event.inode() != 0) text += fmt::format(" inode={}", event.inode());
  if (!event.has_actor()) return text + " by the manager";
  const wire::Actor& actor = event.actor();
  text += fmt::format(" by node_name={}", quote_bytes(actor.node_name()));
  if (actor.has_uid()) text += fmt::format(" uid={}", actor.uid());
  return text + fmt::format(" process_id={} session={} certificate={} address={}",
                            actor.process_id(), actor.session(), quote_bytes(actor.certificate()),
                            escape_bytes(actor.address()));
}

}  // namespace seamfs
