#include "client/filesystem/declared_files.h"

#include <utility>

#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

// Keeps a request below the manager's size limit.
constexpr int kMaxInodesPerRequest = 8192;

}  // namespace

void DeclaredFiles::declare_file(InodeId inode, uint64_t access_token,
                                 Callback<Session*> callback) {
  File& file = files_[inode];
  if (!file.may_have_leases) file.access_token = access_token;
  file.waiters.push_back(std::move(callback));
  if (file.is_confirmed) {
    resume_waiters(inode);
  } else if (file.waiters.size() == 1 && is_set_sent_) {
    send_open(inode);
  }
}

void DeclaredFiles::record_declaration(InodeId inode, uint64_t access_token, uint64_t generation,
                                       bool has_data_leases) {
  if (files_.contains(inode)) return;
  if ((generation != 0 && generation == get_generation()) || !SEAMFS_RULE("L7.generation")) {
    files_[inode].access_token = access_token;
    return confirm_file(inode, has_data_leases);
  }
  // The manager may have the declaration, which must then be withdrawn.
  declare_file(inode, access_token, [](const Result<Session*>&) {});
}

bool DeclaredFiles::has_data_leases(InodeId inode) const {
  const auto file = files_.find(inode);
  return file != files_.end() && file->second.has_data_leases;
}

void DeclaredFiles::record_data_lease_revoke(InodeId inode) {
  if (const auto file = files_.find(inode); file != files_.end()) {
    file->second.has_data_leases = false;
  }
}

void DeclaredFiles::confirm_file(InodeId inode, bool has_data_leases) {
  File& file = files_[inode];
  file.is_confirmed = file.may_have_leases = true;
  file.has_data_leases |= has_data_leases;
  resume_waiters(inode);
}

void DeclaredFiles::send_open(InodeId inode) {
  wire::DeclareFiles declaration;
  declaration.add_opened_inodes(inode);
  send_request(std::move(declaration));
}

void DeclaredFiles::release_file(InodeId inode) {
  if (const auto file = files_.find(inode); file != files_.end()) file->second.has_handle = false;
}

void DeclaredFiles::withdraw_unused_files() {
  if (!is_set_sent_ || !link_.is_connected()) return;
  wire::DeclareFiles declaration;
  int inode_count = 0;
  for (auto next = files_.begin(); next != files_.end();) {
    const auto entry = next++;
    auto& [inode, file] = *entry;
    const bool is_in_use = session_->get_data_client().is_file_in_use(inode);
    if (!file.waiters.empty() || (is_in_use && (file.has_handle || !file.is_confirmed))) continue;
    // An earlier request must not confirm a later declaration of this file.
    for (auto& [request_id, inodes] : requests_) std::erase(inodes, inode);
    if (is_in_use) {
      declaration.add_unsaved_inodes(inode);
      file.is_confirmed = !SEAMFS_RULE("C7.reopen");
    } else {
      declaration.add_closed_inodes(inode);
      files_.erase(entry);
    }
    if (++inode_count % kMaxInodesPerRequest == 0) send_request(std::exchange(declaration, {}));
  }
  if (inode_count % kMaxInodesPerRequest != 0) send_request(std::move(declaration));
}

void DeclaredFiles::handle_grant(Session& session) {
  session_ = &session;
  if (std::exchange(is_set_sent_, true)) return;
  wire::DeclareFiles page;
  page.set_is_first_page(true);
  for (const auto& [inode, file] : files_) {
    if (!file.may_have_leases) continue;
    if (page.opened_inodes_size() == kMaxInodesPerRequest) send_request(std::exchange(page, {}));
    page.add_opened_inodes(inode);
  }
  page.set_is_last_page(true);
  send_request(std::move(page));
  // The manager refuses a deleted file only if the request has no other.
  for (const auto& [inode, file] : files_) {
    if (!file.may_have_leases) send_open(inode);
  }
}

void DeclaredFiles::handle_reconnect() {
  is_set_sent_ = false;
  requests_.clear();
}

void DeclaredFiles::handle_session_end() {
  handle_reconnect();
  session_ = nullptr;
  std::erase_if(files_, [](const auto& entry) { return entry.second.waiters.empty(); });
  for (auto& [inode, file] : files_) {
    file = {.access_token = file.access_token, .waiters = std::move(file.waiters)};
  }
}

void DeclaredFiles::handle_response(const wire::ManagerResponse& response) {
  const auto request = requests_.extract(response.request_id());
  for (const InodeId inode : request.mapped()) {
    File& file = files_.at(inode);
    if (file.is_confirmed) continue;
    if (response.has_error()) {
      fail_waiters(file, decode_error(response.error()));
      if (!file.may_have_leases) files_.erase(inode);
    } else {
      confirm_file(inode, response.has_data_leases());
    }
  }
}

void DeclaredFiles::fail_all(const Error& error) {
  requests_.clear();
  for (auto& [inode, file] : std::exchange(files_, {})) fail_waiters(file, error);
}

void DeclaredFiles::send_request(wire::DeclareFiles declaration) {
  if (declaration.is_first_page() || !declaration.closed_inodes().empty()) ++generation_;
  wire::ManagerRequest request;
  request.set_session(session_->get_id());
  request.set_request_id(calls_.allocate_request_id());
  requests_[request.request_id()].assign(declaration.opened_inodes().begin(),
                                         declaration.opened_inodes().end());
  const auto get_token = [this](InodeId inode) { return files_.at(inode).access_token; };
  if (std::ranges::any_of(declaration.opened_inodes(), get_token)) {
    for (const InodeId inode : declaration.opened_inodes()) {
      declaration.add_access_tokens(get_token(inode));
    }
  }
  *request.mutable_declare_files() = std::move(declaration);
  link_.send(std::move(request));
}

void DeclaredFiles::resume_waiters(InodeId inode) {
  runtime_.defer([this, inode] {
    const auto file = files_.find(inode);
    if (file == files_.end() || !file->second.is_confirmed) return;
    Session* session = session_;
    file->second.has_handle |= !file->second.waiters.empty();
    for (auto& waiter : std::exchange(file->second.waiters, {})) waiter(session);
  });
}

void DeclaredFiles::fail_waiters(File& file, const Error& error) {
  for (auto& waiter : std::exchange(file.waiters, {})) {
    make_deferred(runtime_, std::move(waiter))(std::unexpected(error));
  }
}

}  // namespace seamfs
