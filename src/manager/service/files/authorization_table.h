#pragma once

#include "manager/service/files/access_resolver.h"
#include "manager/service/sessions/session_table.h"

namespace seamfs {

// The admin's calls that change and list the authorizations, which are part of the map (M16).
class AuthorizationTable {
 public:
  AuthorizationTable(ControlState& state, InodeTable& inodes, SessionTable& sessions)
      : state_(state), inodes_(inodes), sessions_(sessions) {}

  void load_authorization(const wire::Authorization& record) {
    state_.map.authorizations[record.certificate_name()] = record;
  }

  // A change that withdraws any access invalidates the certificate's tokens and ends its sessions.
  Result<wire::NamespaceReply> set_authorization(const wire::NamespaceRequest& call);
  Result<wire::NamespaceReply> list_authorizations(const wire::NamespaceRequest& call);

 private:
  // Returns the directories for the audit log. Fails unless all are valid.
  Result<std::string> describe_directories(const wire::Authorization& authorization);
  // Fails with EINVAL for one in a writable tree, where the higher access would apply.
  Status check_read_directories(const wire::Authorization& authorization);
  Result<bool> withdraws_access(const wire::Authorization& requested);
  Result<std::string> find_path(InodeId directory);

  ControlState& state_;
  InodeTable& inodes_;
  SessionTable& sessions_;
  AccessResolver resolver_{inodes_};
};

}  // namespace seamfs
