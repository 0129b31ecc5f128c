#include "manager/service/files/audit_log.h"

#include <spdlog/spdlog.h>

#include "manager/service/storage/keys.h"
#include "shared/protocol/audit_text.h"

namespace seamfs {
namespace {

constexpr uint64_t kAuditLogLength = 1'000'000;
constexpr uint32_t kEventsPerPage = 250;

}  // namespace

wire::AuditEvent append_audit_event(ControlState& state, const AuditedAction& action) {
  wire::AuditEvent event;
  event.set_time_ns(state.context.runtime.get_wall_time_ns());
  event.set_action(action.name);
  if (action.actor != nullptr) *event.mutable_actor() = *action.actor;
  event.set_inode(action.inode);
  event.set_path(action.path);
  event.set_detail(action.detail);
  spdlog::info("audit: {}", describe_audit_event(event));

  event.set_id(state.head.last_event() + 1);
  state.head.set_last_event(event.id());
  state.put_record(keys::make_key(keys::kAudit, event.id()), event);
  if (event.id() > kAuditLogLength) {
    state.delete_record(keys::make_key(keys::kAudit, event.id() - kAuditLogLength));
  }
  return event;
}

void audit_admin_request(ControlState& state, const wire::ManagerRequest& request) {
  using wire::ManagerRequest;
  const auto append = [&](const char* name, std::string detail) {
    append_audit_event(state,
                       {.name = name, .actor = &request.actor(), .detail = std::move(detail)});
  };
  switch (request.body_case()) {
    case ManagerRequest::kEvictSession:
      return append("evict", fmt::format("session={}", request.evict_session().session()));
    case ManagerRequest::kSetDraining:
      return append(request.set_draining().is_draining() ? "drain" : "cancel-drain",
                    fmt::format("server={}", request.set_draining().server()));
    case ManagerRequest::kRemoveServer:
      return append("remove-server", fmt::format("server={}", request.remove_server().server()));
    case ManagerRequest::kRevokeCertificate:
      return append("revoke", fmt::format("serial={:016x}", request.revoke_certificate()));
    case ManagerRequest::kAcceptLoss:
      return append("accept-loss", {});
    case ManagerRequest::kSalvageFiles:
      return append("salvage", request.salvage_files().ShortDebugString());
    default:
      return;
  }
}

void read_events(ControlState& state, std::string_view prefix, uint64_t previous_id,
                 Callback<wire::NamespaceReply> callback) {
  const RangeRead range{keys::make_successor(keys::make_key(prefix, previous_id)),
                        keys::make_prefix_end(prefix), kEventsPerPage};
  state.read_range(range, [&state, callback = std::move(callback)](const RangePage& page) mutable {
    if (const auto& error = state.get_corruption()) return callback(std::unexpected(*error));
    wire::NamespaceReply reply;
    for (const auto& [key, value] : page.records) {
      auto event = parse_record<wire::AuditEvent>(key, value);
      if (!event) return callback(std::unexpected(event.error()));
      *reply.add_events() = std::move(*event);
    }
    callback(std::move(reply));
  });
}

}  // namespace seamfs
