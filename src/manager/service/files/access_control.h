#pragma once

#include "manager/service/files/access_resolver.h"
#include "manager/service/files/trash_table.h"

namespace seamfs {

// Enforces the authorizations in the manager's calls, and issues the tokens with which servers
// enforce them (M16). A token stays valid until its certificate's key changes, so no call may lower
// any certificate's access to an inode.
class AccessControl {
 public:
  AccessControl(ControlState& state, InodeTable& inodes, TrashTable& trash)
      : state_(state), inodes_(inodes), trash_(trash) {}

  // Returns null if the sender is not restricted.
  [[nodiscard]] const wire::Authorization* find_authorization(const Request& request) const {
    return state_.map.find_authorization(request.peer.certificate.name);
  }

  // For a namespace call of any sender. Fails with EACCES if the sender lacks the access, and with
  // EXDEV if the call would lower a certificate's. Reads the records that prepare_inode() needs.
  Status check_call(const Request& request);
  // These fail with EACCES. An inode that does not exist passes, because its call fails.
  Status check_access(const wire::Authorization& authorization, InodeId inode,
                      wire::Access required_access);
  [[nodiscard]] Status check_declaration(const Request& request) const;

  // Adds the sender's token to an inode of a reply, or removes what the sender may not read.
  // Returns false after a removal, which the client must not cache.
  Result<bool> prepare_inode(const Request& request, wire::Inode& inode);

  // These answer the listings of a restricted sender.
  Result<wire::NamespaceReply> list_traversed_entries(const wire::Authorization& authorization,
                                                      const wire::NamespaceRequest& call);
  void read_trash(wire::Authorization authorization, uint64_t previous_id,
                  Callback<wire::NamespaceReply> callback);
  // Returns the first page of quotas or reservations that is not empty once it is filtered.
  Result<wire::NamespaceReply> filter_listing(
      const wire::Authorization& authorization, wire::NamespaceRequest call,
      const std::function<Result<wire::NamespaceReply>(const wire::NamespaceRequest&)>& list_page);

 private:
  Status check_sender(const wire::Authorization& authorization, const wire::NamespaceRequest& call);
  // Checks the directory, and the inode that has the name.
  Status check_entry(const wire::Authorization& authorization, InodeId directory,
                     const std::string& name, wire::Access required_access);
  Status check_restore(const wire::Authorization& authorization, uint64_t entry_id);
  Status check_boundaries(const wire::NamespaceRequest& call);
  // Returns 0 if the entry is absent.
  Result<InodeId> find_target(InodeId directory, const std::string& name);
  template <typename Entry>
  Status erase_hidden_entries(const wire::Authorization& authorization, wire::Access min_access,
                              google::protobuf::RepeatedPtrField<Entry>& entries);

  ControlState& state_;
  InodeTable& inodes_;
  TrashTable& trash_;
  AccessResolver resolver_{inodes_};
};

}  // namespace seamfs
