#include "client/filesystem/namespace_client.h"

#include "client/filesystem/session_manager.h"
#include "shared/common/callbacks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/extended_attributes.h"

namespace seamfs {
namespace {

bool is_read_only(const wire::NamespaceRequest& request) {
  return request.has_lookup() || request.has_get_inode() || request.has_read_directory() ||
         request.has_get_capacity() || request.has_list_events() ||
         request.has_list_reservations() || request.has_list_quotas() ||
         request.has_list_authorizations();
}

Status validate_request(const wire::NamespaceRequest& request) {
  const size_t name_bytes = std::max(request.name().size(), request.rename().new_name().size());
  if (name_bytes > kMaxNameBytes) {
    return make_error(ENAMETOOLONG, "name has {} bytes, the limit is {}", name_bytes,
                      kMaxNameBytes);
  }
  if (const size_t size = request.create().symlink_target().size(); size > kMaxSymlinkBytes) {
    return make_error(ENAMETOOLONG, "link target has {} bytes, the limit is {}", size,
                      kMaxSymlinkBytes);
  }
  if (request.truncate().size() > kMaxFileBytes) {
    return make_error(EFBIG, "size {} exceeds the limit of {}", request.truncate().size(),
                      kMaxFileBytes);
  }
  if (request.has_set_extended_attribute()) {
    return validate_extended_attribute_change(request.set_extended_attribute());
  }
  return {};
}

}  // namespace

NamespaceClient::NamespaceClient(Runtime& runtime, SessionManager& sessions,
                                 const ClientOptions& options, std::function<void()> on_change)
    : runtime_(runtime),
      sessions_(sessions),
      node_name_(options.node_name.substr(0, kMaxNodeNameBytes)),
      calling_process_{options.process_id, options.uid},
      on_change_(std::move(on_change)) {}

void NamespaceClient::execute_call(Request request, Callback<Reply> callback,
                                   SessionId required_session) {
  if (const Status status = validate_request(request); !status) {
    return make_deferred(runtime_, std::move(callback))(std::unexpected(status.error()));
  }
  if (is_read_only(request)) {
    return send_request(std::move(request), std::move(callback), required_session);
  }
  wire::Actor& actor = *request.mutable_actor();
  actor.set_node_name(node_name_);
  actor.set_process_id(calling_process_.process_id);
  actor.set_uid(calling_process_.uid);
  for (const ByteRange uids : calling_process_.overridden_uids) {
    encode_range(uids, request.add_overridden_uids());
  }
  if (calling_process_.has_flushed_files) {
    return send_request(std::move(request), std::move(callback), required_session);
  }
  // Another node may take the change as the signal that this node's files are complete.
  sessions_.flush_all_files([this, request = std::move(request), callback = std::move(callback),
                             required_session](const Status& /*status*/) mutable {
    if (required_session != 0 && required_session != sessions_.get_session_id()) {
      return callback(std::unexpected(make_expiry_error(required_session)));
    }
    send_request(std::move(request), std::move(callback), required_session);
  });
}

void NamespaceClient::send_request(Request request, Callback<Reply> callback,
                                   SessionId required_session) {
  const bool is_change = !is_read_only(request);
  if (is_change) on_change_();
  auto handle_response = [this, generation = sessions_.get_declared_files().get_generation(),
                          callback = std::move(callback)](auto response) mutable {
    if (!response) return callback(std::unexpected(std::move(response.error())));
    Reply& reply = *response->mutable_namespace_reply();
    is_admin_ |= reply.is_admin();
    if (reply.is_declared()) {
      sessions_.get_declared_files().record_declaration(reply.inode().id(),
                                                        reply.inode().layout().access_token(),
                                                        generation, reply.has_data_leases());
    }
    callback(std::move(reply));
  };
  wire::ManagerRequest envelope;
  *envelope.mutable_namespace_request() = std::move(request);
  sessions_.call(std::move(envelope),
                 {.is_repeatable = !is_change, .required_session = required_session},
                 std::move(handle_response));
}

void NamespaceClient::execute_change(Request request, Callback<void> callback,
                                     SessionId required_session) {
  execute_call(std::move(request),
               on_success<Reply>(std::move(callback), [](const Reply&, auto done) { done({}); }),
               required_session);
}

Status NamespaceClient::check_data_access() const {
  if (!is_admin_) return {};
  return make_error(EACCES, "the data and sizes of files need a client certificate (client.toml)");
}

}  // namespace seamfs
