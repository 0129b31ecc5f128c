#include "manager/service/files/access_control.h"

#include <sys/stat.h>

#include <algorithm>

#include "manager/service/files/audit_log.h"
#include "manager/service/storage/keys.h"
#include "shared/cluster/access_token.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

using wire::Authorization;
using wire::NamespaceRequest;

wire::Access get_trash_entry_access(const Authorization& authorization,
                                    const wire::AuditEvent& entry) {
  DirectoryChain chain(entry.origin().ancestors().begin(), entry.origin().ancestors().end());
  chain.push_back(kRootInode);  // An entry of an earlier format has no ancestors.
  return get_chain_access(authorization, chain);
}

}  // namespace

Status AccessControl::check_call(const Request& request) {
  if (state_.map.authorizations.empty()) return {};
  const NamespaceRequest& call = request.message.namespace_request();
  if (const Authorization* authorization = find_authorization(request);
      authorization != nullptr && SEAMFS_RULE("M16")) {
    SEAMFS_RETURN_IF_ERROR(check_sender(*authorization, call));
  }
  Status status = SEAMFS_RULE("M16.boundary") ? check_boundaries(call) : Status();
  // The call itself then fails, with the error that its callers expect.
  return !status && status.error().code == ESTALE ? Status() : status;
}

Status AccessControl::check_sender(const Authorization& authorization,
                                   const NamespaceRequest& call) {
  switch (call.body_case()) {
    case NamespaceRequest::kListEvents:
    case NamespaceRequest::kListReservations:
      return {};
    case NamespaceRequest::kListQuotas:
      if (!call.list_quotas().is_nearest()) return {};
      [[fallthrough]];
    case NamespaceRequest::kGetInode:
    case NamespaceRequest::kGetCapacity:
    case NamespaceRequest::kReadDirectory:
      return check_access(authorization, call.inode(), wire::TRAVERSE_ACCESS);
    case NamespaceRequest::kRevokeDataLeases:
      return check_access(authorization, call.inode(), wire::READ_ACCESS);
    case NamespaceRequest::kLookup:
      return check_entry(authorization, call.inode(), call.name(), wire::TRAVERSE_ACCESS);
    case NamespaceRequest::kRename:
      SEAMFS_RETURN_IF_ERROR(check_entry(authorization, call.rename().new_parent(),
                                         call.rename().new_name(), wire::WRITE_ACCESS));
      [[fallthrough]];
    case NamespaceRequest::kCreate:
    case NamespaceRequest::kRemove:
      return check_entry(authorization, call.inode(), call.name(), wire::WRITE_ACCESS);
    case NamespaceRequest::kLinkedInode:
      SEAMFS_RETURN_IF_ERROR(check_access(authorization, call.linked_inode(), wire::WRITE_ACCESS));
      break;
    case NamespaceRequest::kRestoredId:
      SEAMFS_RETURN_IF_ERROR(check_restore(authorization, call.restored_id()));
      break;
    default:
      break;
  }
  return check_access(authorization, call.inode(), wire::WRITE_ACCESS);
}

Status AccessControl::check_access(const Authorization& authorization, InodeId inode,
                                   wire::Access required_access) {
  const auto access = resolver_.find_access(authorization, inode);
  if (!access && access.error().code == ESTALE) {
    // A missing ancestor is damage, and gives no access.
    if (const auto record = inodes_.find_inode(inode); !record) return {};
  } else {
    SEAMFS_RETURN_IF_ERROR(access);
    if (*access >= required_access) return {};
  }
  return std::unexpected(make_access_error(authorization, inode, required_access));
}

Status AccessControl::check_entry(const Authorization& authorization, InodeId directory,
                                  const std::string& name, wire::Access required_access) {
  SEAMFS_RETURN_IF_ERROR(check_access(authorization, directory, required_access));
  if (name == "." || name == "..") return {};
  const auto target = find_target(directory, name);
  SEAMFS_RETURN_IF_ERROR(target);
  if (const Status status = check_access(authorization, directory, wire::READ_ACCESS); !status) {
    if (status.error().code != EACCES) return status;
    const auto children = resolver_.list_traversed_children(authorization, directory);
    SEAMFS_RETURN_IF_ERROR(children);
    if (children->contains(*target)) return {};
    // The error does not tell whether the name exists.
    return make_error(EACCES, "certificate {} is not authorized to read {} in directory={}",
                      quote_bytes(authorization.certificate_name()), quote_bytes(name), directory);
  }
  if (*target == 0) return {};
  // Only a further name can give it less access than its directory has.
  const auto record = inodes_.find_inode(*target);
  if (!record && record.error().code != ESTALE) return std::unexpected(record.error());
  if (!record || record->other_links().empty()) return {};
  return check_access(authorization, *target, required_access);
}

Status AccessControl::check_restore(const Authorization& authorization, uint64_t entry_id) {
  const auto entry = trash_.find_entry(entry_id);
  SEAMFS_RETURN_IF_ERROR(entry);
  if (get_trash_entry_access(authorization, entry->event) != wire::WRITE_ACCESS) {
    return make_error(EACCES, "certificate {} may not restore id={}",
                      quote_bytes(authorization.certificate_name()), entry_id);
  }
  return check_access(authorization, entry->event.inode(), wire::WRITE_ACCESS);
}

Status AccessControl::check_boundaries(const NamespaceRequest& call) {
  const InodeId new_directory = call.has_rename() ? call.rename().new_parent() : call.inode();
  Result<InodeId> inode = call.linked_inode();
  if (call.has_rename() && new_directory != call.inode()) {
    inode = find_target(call.inode(), call.name());
  } else if (call.has_restored_id()) {
    const auto entry = trash_.find_entry(call.restored_id());
    SEAMFS_RETURN_IF_ERROR(entry);
    inode = entry->event.inode();
  }
  SEAMFS_RETURN_IF_ERROR(inode);
  if (*inode == 0) return {};
  const auto record = inodes_.find_inode(*inode);
  SEAMFS_RETURN_IF_ERROR(record);
  auto old_chains = resolver_.find_chains(*record);
  auto new_chain = resolver_.find_chain(new_directory);
  SEAMFS_RETURN_IF_ERROR(old_chains);
  SEAMFS_RETURN_IF_ERROR(new_chain);
  const bool is_directory = S_ISDIR(record->inode().mode());
  if (is_directory && !call.has_rename()) return {};  // The call fails.
  if (is_directory) new_chain->push_back(*inode);     // Its own authorizations move with it.
  for (const auto& [name, authorization] : state_.map.authorizations) {
    if (authorization.is_removed()) continue;
    wire::Access old_access = wire::WRITE_ACCESS;
    for (const DirectoryChain& chain : *old_chains) {
      old_access = std::min(old_access, get_chain_access(authorization, chain));
    }
    const wire::Access new_access = get_chain_access(authorization, *new_chain);
    if (new_access < old_access && call.has_restored_id()) {
      return make_error(EXDEV,
                        "a certificate would lose access to inode={} in directory={}; restore it "
                        "to an authorized directory, or first repeat `seamfs authorize`",
                        *inode, new_directory);
    }
    // A further name would not give the access that its directory suggests.
    if (new_access < old_access || (call.has_linked_inode() && new_access != old_access)) {
      return make_error(EXDEV,
                        "inode={} cannot get a name in directory={}, which has other "
                        "authorizations; copy it instead",
                        *inode, new_directory);
    }
  }
  return {};
}

Result<InodeId> AccessControl::find_target(InodeId directory, const std::string& name) {
  if (name.size() > kMaxNameBytes) return 0;
  const auto entry =
      state_.find_record<metadata::EntryRecord>(keys::make_entry_key(directory, name));
  SEAMFS_RETURN_IF_ERROR(entry);
  return *entry ? (*entry)->inode() : 0;
}

Status AccessControl::check_declaration(const Request& request) const {
  const Authorization* authorization = find_authorization(request);
  if (authorization == nullptr) return {};
  const wire::DeclareFiles& files = request.message.declare_files();
  for (int index = 0; index < files.opened_inodes_size(); ++index) {
    const InodeId inode = files.opened_inodes(index);
    if (index >= files.access_tokens_size() ||
        !is_valid_token(*authorization, inode, files.access_tokens(index))) {
      return std::unexpected(make_access_error(*authorization, inode, wire::READ_ACCESS));
    }
  }
  return {};
}

Result<bool> AccessControl::prepare_inode(const Request& request, wire::Inode& inode) {
  const auto entry = state_.map.authorizations.find(request.peer.certificate.name);
  if (entry == state_.map.authorizations.end()) return true;
  const Authorization& authorization = entry->second;
  const bool is_regular = S_ISREG(inode.mode());
  if (!is_regular && inode.extended_attributes().empty()) return true;
  const Result<wire::Access> access = authorization.is_removed()
                                          ? wire::WRITE_ACCESS
                                          : resolver_.find_access(authorization, inode.id());
  if (access.value_or(wire::NO_ACCESS) < wire::READ_ACCESS) {
    inode.clear_extended_attributes();
    if (!access && access.error().code != ESTALE) return std::unexpected(access.error());
    return false;
  }
  if (is_regular) {
    inode.mutable_layout()->set_access_token(
        sign_access(authorization, inode.id(), *access == wire::WRITE_ACCESS));
  }
  return true;
}

Result<wire::NamespaceReply> AccessControl::list_traversed_entries(
    const Authorization& authorization, const NamespaceRequest& call) {
  const auto children = resolver_.list_traversed_children(authorization, call.inode());
  SEAMFS_RETURN_IF_ERROR(children);
  std::map<std::string, InodeId> inodes_by_name;
  for (const InodeId child : *children) {
    const auto record = inodes_.find_inode(child);
    SEAMFS_RETURN_IF_ERROR(record);
    if (record->name() > call.name()) inodes_by_name[record->name()] = child;
  }
  wire::NamespaceReply reply;
  for (const auto& [name, inode] : inodes_by_name) {
    wire::NamespaceReply::Entry& entry = *reply.add_entries();
    entry.set_name(name);
    entry.set_inode(inode);
    entry.set_mode(S_IFDIR);
  }
  return reply;
}

void AccessControl::read_trash(Authorization authorization, uint64_t previous_id,
                               Callback<wire::NamespaceReply> callback) {
  auto filter_page = [this, authorization = std::move(authorization),
                      callback = std::move(callback)](Result<wire::NamespaceReply> page) mutable {
    if (!page || page->events().empty()) return callback(std::move(page));
    wire::NamespaceReply reply;
    for (const wire::AuditEvent& entry : page->events()) {
      if (get_trash_entry_access(authorization, entry) != wire::NO_ACCESS) {
        *reply.add_events() = entry;
      }
    }
    if (!reply.events().empty()) return callback(std::move(reply));
    read_trash(std::move(authorization), page->events().rbegin()->id(), std::move(callback));
  };
  read_events(state_, keys::kTrash, previous_id, std::move(filter_page));
}

Result<wire::NamespaceReply> AccessControl::filter_listing(
    const Authorization& authorization, NamespaceRequest call,
    const std::function<Result<wire::NamespaceReply>(const NamespaceRequest&)>& list_page) {
  while (true) {
    auto page = list_page(call);
    if (!page || call.list_quotas().is_nearest()) return page;
    auto& quotas = *page->mutable_quotas();
    auto& reservations = *page->mutable_reservations();
    if (quotas.empty() && reservations.empty()) return page;
    call.set_inode(1 +
                   (quotas.empty() ? reservations.rbegin()->inode() : quotas.rbegin()->inode()));
    // The quotas above a directory limit it too.
    SEAMFS_RETURN_IF_ERROR(erase_hidden_entries(authorization, wire::TRAVERSE_ACCESS, quotas));
    SEAMFS_RETURN_IF_ERROR(erase_hidden_entries(authorization, wire::READ_ACCESS, reservations));
    if (!quotas.empty() || !reservations.empty()) return page;
  }
}

template <typename Entry>
Status AccessControl::erase_hidden_entries(const Authorization& authorization,
                                           wire::Access min_access,
                                           google::protobuf::RepeatedPtrField<Entry>& entries) {
  Status status;  // The loop continues after a cache miss, so that one read fetches all records.
  const auto is_hidden = [&](const Entry& entry) {
    const auto access = resolver_.find_access(authorization, entry.inode());
    if (!access && access.error().code != ESTALE) status = std::unexpected(access.error());
    return access.value_or(wire::NO_ACCESS) < min_access;
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_hidden), entries.end());
  return status;
}

}  // namespace seamfs
