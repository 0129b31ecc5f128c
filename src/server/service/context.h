#pragma once

#include <array>
#include <memory>
#include <set>

#include "server/replication/replicator.h"
#include "server/service/client_table.h"
#include "server/service/files/layout_verifier.h"
#include "server/service/files/overwrite_table.h"
#include "server/service/files/repeat_checker.h"
#include "server/service/manager_session.h"
#include "shared/common/callback_scope.h"

namespace seamfs::fragments {
class GroupStripeWriter;
class InlineConverter;
}  // namespace seamfs::fragments

namespace seamfs::server {

// The parts of a target that its groups share.
struct ServerContext {
  TargetId target = 0;
  Runtime& runtime;
  Store& store;
  SpaceLedger& ledger;
  Replicator& replicator;
  ManagerSession& manager;
  const ClusterMap& map;
  ClientTable& clients;
  const ServerOptions& options;
  wire::TargetStatistics& counters;
  RepeatChecker& repeat_checker;
  fragments::GroupStripeWriter& stripe_writer;
  fragments::InlineConverter& converter;
  // Before a write that may replace references is submitted.
  std::function<void(const Mutation&)> observe_write;
  std::set<GroupId> led_groups{};
  // Inodes share entries. A collision costs a client at most a repeated size query.
  std::array<Revision, 256> thaw_revisions{};
  LayoutVerifier layout_verifier;

  // Requires that one of the request's groups can serve.
  Status verify_layout(const wire::DataRequest& request) {
    return layout_verifier.verify_request(manager.get_layout_key(), request);
  }

  // Raising the size commutes with every write, so it freezes nothing.
  [[nodiscard]] bool is_frozen(InodeId inode) const {
    const auto entry = map.truncations.find(inode);
    return entry != map.truncations.end() &&
           (!entry->second.is_grow_only() || entry->second.phase() == wire::Truncation::FREEZING);
  }

  // At or above the revision at which the file's last truncation ended.
  Revision& get_thaw_revision(InodeId inode) {
    return thaw_revisions[inode % thaw_revisions.size()];
  }
};

// One group that this target leads at one lease epoch, as the group's components see it.
class GroupContext {
 public:
  GroupContext(ServerContext& server_context, GroupId group, uint64_t epoch)
      : server(server_context), id(group), lease_epoch(epoch) {}
  GroupContext(const GroupContext&) = delete;
  GroupContext& operator=(const GroupContext&) = delete;
  virtual ~GroupContext() = default;

  // Nothing may be granted, renewed, ordered or read while this is false (L6, R2).
  [[nodiscard]] bool can_serve() const {
    return server.manager.is_registered() && server.replicator.is_serving(id);
  }
  // True while a session that may hold leases on the file from an earlier primary has not reported
  // (L7).
  [[nodiscard]] virtual bool is_in_grace_period(InodeId inode) const = 0;
  // As is_in_grace_period(), but disregards the sessions that are out of contact.
  [[nodiscard]] virtual bool must_reads_await_report(InodeId inode) const = 0;
  // As is_in_grace_period(), for locks.
  [[nodiscard]] virtual bool must_locks_await_report(InodeId inode) const = 0;
  // True if one of those reports may never arrive, because its client reaches only the manager.
  [[nodiscard]] virtual bool is_lock_report_overdue(InodeId inode) const = 0;
  // True if the session is silent and can no longer use its cache for this group (L9).
  [[nodiscard]] virtual bool is_out_of_contact(SessionId session) const = 0;
  [[nodiscard]] bool is_frozen(InodeId inode) const { return server.is_frozen(inode); }
  // Returns the bytes that no truncation has frozen.
  [[nodiscard]] ByteRange get_unfrozen_range(InodeId inode) const {
    if (!is_frozen(inode)) return kWholeFile;
    const wire::Truncation& truncation = server.map.truncations.at(inode);
    return {0, truncation.is_grow_only() ? 0 : truncation.size()};
  }
  // A request that needs no bytes waits for the whole file.
  [[nodiscard]] bool can_grant(InodeId inode, ByteRange needed) const {
    if (needed.empty()) return can_grant(inode);
    return !is_in_grace_period(inode) && needed.end <= get_unfrozen_range(inode).end;
  }
  [[nodiscard]] bool can_grant(InodeId inode) const {
    return !is_in_grace_period(inode) && !is_frozen(inode);
  }

  // Has the components' process_waiters() methods called, after the current event and once
  // can_serve().
  virtual void schedule_advance() = 0;

  ServerContext& server;
  const GroupId id;
  const uint64_t lease_epoch;
  OverwriteTable overwrites;
  CallbackScope scope;
};

}  // namespace seamfs::server
