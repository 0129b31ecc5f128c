#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <vector>

#include "client/data/routing/keepalive_targets.h"
#include "client/data/routing/server_link.h"

namespace seamfs::client {

struct Route {
  uint64_t lease_epoch = 0;  // 0 while the group has no primary.
  TargetId primary = 0;
  uint64_t version = 0;  // Increases with each new lease epoch or connection generation.
  bool operator==(const Route&) const = default;
};

// Knows the primary of each group, and stays connected only to those of the groups that the
// session uses. Probes these connections, and carries the session's keepalives.
class PrimaryLinks : private ServerLink::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Each of `groups`, which is ascending, has a new Route::version.
    virtual void restart_groups(const std::vector<GroupId>& groups) = 0;
    // Calls back once the group's primary has processed the session's report and earlier requests.
    virtual void confirm_delivery(GroupId group, Callback<void> callback) = 0;
    virtual void handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) = 0;
    [[nodiscard]] virtual bool has_pending_requests() const = 0;
    // Returns the groups whose primaries owe a response.
    [[nodiscard]] virtual absl::btree_set<GroupId> list_busy_groups() const = 0;
    [[nodiscard]] virtual uint64_t get_lease_generation() const = 0;
  };

  PrimaryLinks(Runtime& runtime, Network& network, SessionView& session, Listener& listener);

  // Returns true if a group's primary or lease epoch has changed.
  bool apply_map();
  // Reports to the primaries of a file's `groups` until the matching release_file_groups() (L7).
  void acquire_file_groups(const std::vector<GroupId>& groups);
  void release_file_groups(const std::vector<GroupId>& groups);
  // Connects from a deferred task, and keeps the link for a few seconds.
  void use_group(GroupId group);
  void disconnect_all();
  // Replaces every connection, which restarts all groups.
  void reconnect_all();
  // Closes all connections for good.
  void stop();

  [[nodiscard]] Route get_route(GroupId group) const {
    return group < routes_.size() ? routes_[group] : Route{};
  }
  [[nodiscard]] size_t get_primary_count() const { return primary_count_; }
  // True if no running server has answered for several seconds (L14).
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }
  // True if the primary of `group` has sent file data since `start_time`.
  [[nodiscard]] bool has_received_payload(GroupId group, TimePoint start_time) const;

  // Sets the lease epoch and returns the link to the primary, or null if there is no connection.
  ServerLink* address_request(wire::DataRequest& request);
  // `request` travels with the next batch on `link`, or after a delay.
  void send_lazily(ServerLink& link, wire::DataRequest request);
  // Sends the lazy requests that were queued by `deadline`.
  void send_lazy_requests(TimePoint deadline);

  // Idle connections are probed only while the client may hold leases or locks.
  void set_idle_probing(bool is_enabled);
  // Call when a request becomes pending.
  void start_liveness_timer();
  // As DataClient::send_keepalive().
  void send_keepalive();
  // As DataClient::handle_waiting_target().
  void handle_waiting_target(TargetId target);

 private:
  struct GroupUse {
    size_t file_count = 0;
    bool is_recent = true;  // Used since the last release_idle_groups().
    bool is_releasing = false;
  };

  void handle_connect(TargetId server) override;
  void handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) override;
  [[nodiscard]] uint64_t get_lease_generation() const override {
    return listener_.get_lease_generation();
  }
  void update_links(const std::vector<GroupId>& changed_groups);
  // Reports to the primaries that have taken over since `start_time`.
  void use_new_primaries(TimePoint start_time);
  void start_release_timer();
  void release_idle_groups();
  void release_group(GroupId group, int round_trip_count);
  // Returns null if the map lacks the target.
  ServerLink* connect_link(TargetId target);
  void request_relays();
  void start_lazy_timer();
  void check_liveness();
  void check_isolation();

  Runtime& runtime_;
  Network& network_;
  SessionView& session_;
  Listener& listener_;
  std::vector<Route> routes_;  // By group.
  // Never erased, so that a server's connection generation only increases.
  std::map<TargetId, ServerLink> links_;
  size_t primary_count_ = 0;  // Of the groups below.
  absl::btree_map<GroupId, GroupUse> used_groups_;
  size_t file_count_ = 0;
  // The groups with a primary that is newer than the session, and when the map named it.
  absl::btree_map<GroupId, TimePoint> takeover_times_;
  bool is_stopped_ = false;

  bool is_idle_probing_ = false;
  bool has_sent_keepalive_ = false;  // In the current liveness interval.
  KeepaliveTargets keepalive_targets_;
  std::set<TargetId> failing_targets_;  // They are up, and have no working path.
  bool is_isolated_ = false;
  Timer lazy_timer_;
  Timer liveness_timer_;
  Timer release_timer_{runtime_};
  CoalescedTask link_task_;
};

}  // namespace seamfs::client
