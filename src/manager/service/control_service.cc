#include "manager/service/control_service.h"

#include <sys/stat.h>

#include "manager/service/keys.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using wire::ManagerRequest;
using wire::NamespaceRequest;

template <typename Table, typename Record>
Status load_into(Table& table, void (Table::*load)(const Record&), const KeyValue& stored) {
  const auto record = parse_record<Record>(stored.key, stored.value);
  SEAMFS_RETURN_IF_ERROR(record);
  (table.*load)(*record);
  return {};
}

void apply_attributes(const NamespaceRequest::SetAttributes& attributes, wire::Inode& inode) {
  if (attributes.has_mode()) {
    inode.set_mode((inode.mode() & S_IFMT) | (attributes.mode() & ALLPERMS));
  }
  if (attributes.has_uid()) inode.set_uid(attributes.uid());
  if (attributes.has_gid()) inode.set_gid(attributes.gid());
  if (attributes.has_access_time_ns()) inode.set_access_time_ns(attributes.access_time_ns());
  if (attributes.has_modification_time_ns()) {
    inode.set_modification_time_ns(attributes.modification_time_ns());
    inode.set_data_time_baseline_ns(attributes.data_time_baseline_ns());
  }
}

}  // namespace

Status ControlService::load_record(const KeyValue& record) {
  const std::string& key = record.key;
  if (key.starts_with(keys::kGroup)) {
    return load_into(servers_, &ServerRegistry::load_group, record);
  }
  if (key.starts_with(keys::kLossLimit)) return load_into(losses_, &LossTable::load_limit, record);
  if (key.starts_with(keys::kStripeSet)) {
    return load_into(servers_.get_stripe_sets(), &StripeSetTable::load_set, record);
  }
  if (key.starts_with(keys::kOrphan)) {
    return load_into(inodes_, &InodeTable::load_orphan, record);
  }
  if (key.starts_with(keys::kResult)) {
    return load_into(results_, &ResultTable::load_result, record);
  }
  if (key.starts_with(keys::kServer)) {
    return load_into(servers_, &ServerRegistry::load_server, record);
  }
  if (key.starts_with(keys::kSession)) {
    return load_into(sessions_, &SessionTable::load_session, record);
  }
  if (key.starts_with(keys::kTombstone)) {
    return load_into(inodes_, &InodeTable::load_tombstones, record);
  }
  if (key.starts_with(keys::kTruncation)) {
    return load_into(truncations_, &TruncationTable::load_truncation, record);
  }
  return make_error(EIO, "corrupt metadata: unknown key={}", key);
}

void ControlService::start(bool is_warm) {
  inodes_.create_root_if_absent();
  if (is_warm) sessions_.resume_timers();
}

Status ControlService::execute_request(const Request& request) {
  const ManagerRequest& message = request.message;
  wire::ManagerResponse response;
  switch (message.body_case()) {
    case ManagerRequest::kOpenSession:
      return sessions_.open_session(request);
    case ManagerRequest::kRenewSession:
      return sessions_.renew_session(request);
    case ManagerRequest::kDeclareFiles:
      return sessions_.declare_files(request);
    case ManagerRequest::kNamespaceRequest:
      return execute_namespace_request(request);
    case ManagerRequest::kHeartbeat:
      return servers_.handle_heartbeat(request);
    case ManagerRequest::kFailureReport:
    case ManagerRequest::kPerformanceReport:
    case ManagerRequest::kInSync:
    case ManagerRequest::kGroupReport:
    case ManagerRequest::kStripeReport:
    case ManagerRequest::kTruncation:
    case ManagerRequest::kSessionReport:
      execute_server_report(request);
      return {};
    case ManagerRequest::kCloseSession:
      sessions_.close_session(message.session());
      break;
    case ManagerRequest::kAcceptLoss: {
      auto reply = losses_.accept_loss();
      SEAMFS_RETURN_IF_ERROR(reply);
      stripe_repairs_.accept_loss(*reply);
      servers_.request_plan();
      *response.mutable_accepted_loss() = std::move(*reply);
      break;
    }
    case ManagerRequest::kListSessions: {
      auto list = sessions_.list_sessions(message.list_sessions());
      SEAMFS_RETURN_IF_ERROR(list);
      *response.mutable_session_list() = std::move(*list);
      break;
    }
    default:
      SEAMFS_RETURN_IF_ERROR(execute_admin_request(message));
  }
  state_.respond(request.get_caller(), std::move(response));
  return {};
}

void ControlService::check_timeouts() {
  servers_.check_timeouts();
  sessions_.check_timeouts();
  losses_.save_changes();
  results_.collect_garbage();
  inodes_.collect_garbage();
}

void ControlService::complete_batch() {
  servers_.update_groups();
  truncations_.advance_truncations();
}

void ControlService::execute_server_report(const Request& request) {
  const auto sender = servers_.find_sender(request);
  if (!sender) return;
  const ManagerRequest& message = request.message;
  if (message.has_failure_report()) {
    return servers_.handle_failure_report(*sender, message.failure_report());
  }
  sessions_.handle_keepalives(message.session_report());
  if (!state_.map.targets.at(*sender).is_up()) return;
  if (message.has_in_sync()) {
    servers_.handle_in_sync_request(*sender, message.in_sync());
  } else if (message.has_performance_report()) {
    servers_.handle_performance_report(*sender, message.performance_report());
  } else if (message.has_group_report()) {
    losses_.handle_report(*sender, message.group_report());
  } else if (message.has_stripe_report()) {
    if (stripe_repairs_.handle_report(*sender, message.stripe_report())) servers_.request_plan();
  } else if (message.has_truncation()) {
    truncations_.handle_progress(*sender, message.truncation());
  } else {
    sessions_.handle_report(request);
  }
}

Status ControlService::execute_admin_request(const ManagerRequest& message) {
  switch (message.body_case()) {
    case ManagerRequest::kEvictSession:
      return sessions_.evict_session(message.evict_session().session(), "an operator evicted it");
    case ManagerRequest::kSetDraining:
      return servers_.set_draining(message.set_draining().server(),
                                   message.set_draining().is_draining());
    case ManagerRequest::kRemoveServer:
      return servers_.remove_server(message.remove_server().server());
    case ManagerRequest::kStartScrub:
      state_.head.set_scrub_generation(state_.head.scrub_generation() + 1);
      state_.mark_changed();
      return {};
    default:
      return make_error(ENOSYS, "request_id={} has an unknown type", message.request_id());
  }
}

Status ControlService::execute_namespace_request(const Request& request) {
  SEAMFS_RETURN_IF_ERROR(sessions_.check_request(request));
  const Caller caller = request.get_caller();
  const auto saved_reply = results_.find_result(request.message);
  SEAMFS_RETURN_IF_ERROR(saved_reply);
  if (*saved_reply != nullptr) {
    SEAMFS_COVER("manager.saved_result_returned");
    state_.respond(caller, **saved_reply);
    return {};
  }

  const SessionId session = request.message.session();
  const NamespaceRequest& call = request.message.namespace_request();
  if (call.has_truncate()) return truncations_.enqueue_truncation(request);
  if (call.has_read_directory()) {
    return directories_.read_directory(call, [this, caller](Result<wire::NamespaceReply> reply) {
      state_.respond(caller, reply);
    });
  }
  const auto reply = execute_namespace_call(call);
  SEAMFS_RETURN_IF_ERROR(reply);
  if (reply->is_created() || call.has_remove() || call.has_rename() || call.has_set_attributes()) {
    results_.save_result(session, caller.request_id, *reply);
  }
  state_.respond(caller, reply);
  return {};
}

Result<wire::NamespaceReply> ControlService::execute_namespace_call(const NamespaceRequest& call) {
  wire::NamespaceReply reply;
  switch (call.body_case()) {
    case NamespaceRequest::kLookup:
      return directories_.look_up(call);
    case NamespaceRequest::kCreate:
      return directories_.create(call);
    case NamespaceRequest::kRemove:
      return directories_.remove(call);
    case NamespaceRequest::kRename:
      return directories_.rename(call);
    case NamespaceRequest::kGetInode:
    case NamespaceRequest::kSetAttributes:
      return execute_inode_call(call);
    case NamespaceRequest::kGetCapacity:
      servers_.fill_capacity(reply);
      return reply;
    default:
      return make_error(ENOSYS, "the namespace call on inode={} has an unknown type", call.inode());
  }
}

Result<wire::NamespaceReply> ControlService::execute_inode_call(const NamespaceRequest& call) {
  auto record = inodes_.find_inode(call.inode());
  SEAMFS_RETURN_IF_ERROR(record);
  if (call.has_set_attributes()) {
    apply_attributes(call.set_attributes(), *record->mutable_inode());
    record->mutable_inode()->set_change_time_ns(state_.context.runtime.get_wall_time_ns());
    inodes_.save_inode(*record);
  }
  wire::NamespaceReply reply;
  *reply.mutable_inode() = record->inode();
  return reply;
}

}  // namespace seamfs
