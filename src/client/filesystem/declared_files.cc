#include "client/filesystem/declared_files.h"

#include <utility>

#include "client/filesystem/callbacks.h"
#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

// Keeps a request below the manager's size limit.
constexpr int kMaxInodesPerRequest = 8192;

}  // namespace

void DeclaredFiles::declare_file(InodeId inode, Callback<Session*> callback) {
  const auto [file, is_new] = files_.try_emplace(inode);
  file->second.waiters.push_back(std::move(callback));
  if (file->second.is_confirmed) {
    resume_waiters(inode);
  } else if (is_new && is_set_sent_) {
    send_open(inode);
  }
}

void DeclaredFiles::send_open(InodeId inode) {
  wire::DeclareFiles declaration;
  declaration.add_opened_inodes(inode);
  send_request(std::move(declaration));
}

void DeclaredFiles::withdraw_unused_files() {
  if (!is_set_sent_ || !link_.is_connected()) return;
  wire::DeclareFiles declaration;
  std::erase_if(files_, [&](const auto& entry) {
    const auto& [inode, file] = entry;
    if (!file.waiters.empty() || session_->get_data_client().is_file_in_use(inode)) return false;
    if (declaration.closed_inodes_size() == kMaxInodesPerRequest) {
      send_request(std::exchange(declaration, {}));
    }
    declaration.add_closed_inodes(inode);
    // An earlier request must not confirm a later declaration of this file.
    for (auto& [request_id, inodes] : requests_) std::erase(inodes, inode);
    return true;
  });
  if (!declaration.closed_inodes().empty()) send_request(std::move(declaration));
}

void DeclaredFiles::handle_grant(Session& session) {
  session_ = &session;
  if (std::exchange(is_set_sent_, true)) return;
  wire::DeclareFiles page;
  page.set_is_first_page(true);
  for (const auto& [inode, file] : files_) {
    if (!file.is_confirmed) continue;
    if (page.opened_inodes_size() == kMaxInodesPerRequest) send_request(std::exchange(page, {}));
    page.add_opened_inodes(inode);
  }
  page.set_is_last_page(true);
  send_request(std::move(page));
  // The manager refuses a deleted file only if the request has no other.
  for (const auto& [inode, file] : files_) {
    if (!file.is_confirmed) send_open(inode);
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
  for (auto& [inode, file] : files_) file.is_confirmed = false;
}

void DeclaredFiles::handle_response(const wire::ManagerResponse& response) {
  const auto request = requests_.extract(response.request_id());
  for (const InodeId inode : request.mapped()) {
    File& file = files_.at(inode);
    if (file.is_confirmed) continue;
    if (response.has_error()) {
      fail_file(inode, decode_error(response.error()));
    } else {
      file.is_confirmed = true;
      resume_waiters(inode);
    }
  }
}

void DeclaredFiles::fail_all(const Error& error) {
  requests_.clear();
  while (!files_.empty()) fail_file(files_.begin()->first, error);
}

void DeclaredFiles::send_request(wire::DeclareFiles declaration) {
  wire::ManagerRequest request;
  request.set_session(session_->get_id());
  request.set_request_id(calls_.allocate_request_id());
  requests_[request.request_id()].assign(declaration.opened_inodes().begin(),
                                         declaration.opened_inodes().end());
  *request.mutable_declare_files() = std::move(declaration);
  link_.send(std::move(request));
}

void DeclaredFiles::resume_waiters(InodeId inode) {
  runtime_.defer([this, inode] {
    const auto file = files_.find(inode);
    if (file == files_.end() || !file->second.is_confirmed) return;
    Session* session = session_;
    for (auto& waiter : std::exchange(file->second.waiters, {})) waiter(session);
  });
}

void DeclaredFiles::fail_file(InodeId inode, const Error& error) {
  const auto file = files_.extract(inode);
  for (auto& waiter : file.mapped().waiters) {
    make_deferred(runtime_, std::move(waiter))(std::unexpected(error));
  }
}

}  // namespace seamfs
