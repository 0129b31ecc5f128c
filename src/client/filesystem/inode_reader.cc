#include "client/filesystem/inode_reader.h"

#include <algorithm>
#include <utility>

#include "client/filesystem/handle_table.h"
#include "client/filesystem/namespace_client.h"
#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

// A client that was paused has no valid lease either, so the first read gives the manager this
// long.
constexpr Duration kMinFallbackDelay = std::chrono::milliseconds(250);
// Bounds the requests of one lock. Further files are current as long as a manager is in contact.
constexpr size_t kMaxConfirmedFileCount = 256;

Callback<wire::NamespaceReply> extract_inode(Callback<wire::Inode> callback) {
  return on_success<wire::NamespaceReply>(
      std::move(callback), [](wire::NamespaceReply reply, Callback<wire::Inode> done) {
        done(std::move(*reply.mutable_inode()));
      });
}

}  // namespace

void InodeReader::look_up(const InodeCache::Name& name, bool declares_file,
                          Callback<wire::Inode> callback) {
  if (const wire::Inode* inode = inodes_.find_leased(name)) {
    return make_deferred(runtime_, std::move(callback))(*inode);
  }
  wire::NamespaceRequest request;
  request.set_inode(name.first);
  request.set_name(name.second);
  request.mutable_lookup();
  request.set_declares_file(declares_file);
  request.set_lease_level(wire::InodeLease::ATTRIBUTES);
  // With a lease on its times, each client that has resolved a path would delay a create there.
  request.set_directory_lease_level(wire::InodeLease::NAME);
  namespace_.execute_call(std::move(request), extract_inode(std::move(callback)));
}

void InodeReader::read_inode(InodeId inode, LeaseLevel level, Callback<wire::Inode> callback) {
  if (const wire::Inode* leased = inodes_.find_leased(inode, level)) {
    return make_deferred(runtime_, std::move(callback))(*leased);
  }
  const wire::Inode* last_known = inodes_.find_last_known(inode);
  if (last_known == nullptr || (!inodes_.is_root(inode) && !handles_.is_open(inode))) {
    return fetch_inode(inode, level, std::move(callback));
  }
  if (!inodes_.is_valid() && !overdue_inodes_.empty()) {
    return make_deferred(runtime_, std::move(callback))(*last_known);
  }
  const auto read = std::make_shared<Read>(Read{inode, std::move(callback)});
  schedule_fallback(read, kMinFallbackDelay);
  fetch_inode(inode, level, [this, read](Result<wire::Inode> result) {
    if (!read->callback) {
      overdue_inodes_.erase(read->inode);
      return;
    }
    runtime_.cancel(read->timer);
    std::exchange(read->callback, nullptr)(std::move(result));
  });
}

void InodeReader::schedule_fallback(const std::shared_ptr<Read>& read, Duration delay) {
  read->timer = runtime_.schedule(delay, [this, read] {
    if (inodes_.is_valid() && SEAMFS_RULE("M11.slow_manager")) {
      return schedule_fallback(read, inodes_.get_validity_end() - runtime_.get_time());
    }
    const wire::Inode* last_known = inodes_.find_last_known(read->inode);
    if (last_known == nullptr) return;  // The file was closed.
    SEAMFS_COVER("filesystem.stale_inode_used");
    overdue_inodes_.insert(read->inode);
    std::exchange(read->callback, nullptr)(*last_known);
  });
}

void InodeReader::fetch_inode(InodeId inode, LeaseLevel level, Callback<wire::Inode> callback) {
  wire::NamespaceRequest request;
  request.set_inode(inode);
  request.mutable_get_inode();
  request.set_lease_level(std::max(level, wire::InodeLease::NAME));
  request.set_directory_lease_level(request.lease_level());
  namespace_.execute_call(std::move(request), extract_inode(std::move(callback)));
}

void InodeReader::confirm_open_files(InodeId inode, Callback<void> callback) {
  std::vector<InodeId> files;
  if (SEAMFS_RULE("M11.lock_others"))
    files = inodes_.list_unconfirmed_files(kMaxConfirmedFileCount);
  if (inodes_.find_leased(inode, wire::InodeLease::NAME) == nullptr &&
      std::ranges::count(files, inode) == 0) {
    files.push_back(inode);
  }
  // A failure means that the file is gone or the client has stopped, and so does every later call.
  join_all<wire::Inode>(
      files.size(),
      [&](size_t index, Callback<wire::Inode> done) {
        fetch_inode(files[index], wire::InodeLease::NAME, std::move(done));
      },
      [callback = make_deferred(runtime_, std::move(callback))](const auto& /*inodes*/) mutable {
        callback({});
      });
}

}  // namespace seamfs
