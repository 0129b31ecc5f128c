#include "client/filesystem/set_id_remover.h"

#include <functional>
#include <utility>

#include "client/filesystem/client.h"
#include "shared/common/callbacks.h"

namespace seamfs {
namespace {

constexpr Duration kRemovalTimeout = std::chrono::seconds(5);

}  // namespace

void SetIdRemover::remove_bits(InodeId inode, Callback<void> callback) {
  if (!inodes_.may_have_set_id_bits(inode)) return make_deferred(runtime_, std::move(callback))({});
  if (const auto removal = removals_.find(inode); removal != removals_.end()) {
    if (!removal->second.timeout_timer.is_pending()) {
      return make_deferred(runtime_, std::move(callback))({});
    }
    // Another node may set the bits again between that removal and this call.
    return removal->second.waiters.push_back(on_success<void>(
        std::move(callback), std::bind_front(&SetIdRemover::remove_bits, this, inode)));
  }
  auto check_mode = [this](const wire::Inode& file, Callback<void> done) {
    if ((file.mode() & kSetIdBits) == 0 || file.is_sealed()) return done({});
    if (removals_.contains(file.id())) return remove_bits(file.id(), std::move(done));
    start_removal(file.id());
    removals_.at(file.id()).waiters.push_back(std::move(done));
  };
  reader_.read_inode(inode, wire::InodeLease::NAME,
                     on_success<wire::Inode>(std::move(callback), check_mode));
}

void SetIdRemover::start_removal(InodeId inode) {
  Removal& removal = removals_.try_emplace(inode, runtime_).first->second;
  removal.timeout_timer.start(kRemovalTimeout, [this, &removal] { resume_waiters(removal, {}); });
  wire::NamespaceRequest::SetAttributes changes;
  changes.set_set_id_removal(wire::NamespaceRequest::SetAttributes::REMOVE_BITS);
  client_.set_attributes(inode, changes, [this, inode](const Status& status) {
    resume_waiters(removals_.at(inode), status);
    removals_.erase(inode);
  });
}

void SetIdRemover::resume_waiters(Removal& removal, const Status& status) {
  for (auto& waiter : std::exchange(removal.waiters, {})) {
    make_deferred(runtime_, std::move(waiter))(status);
  }
}

}  // namespace seamfs
