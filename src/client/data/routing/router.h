#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "client/data/routing/keepalive_targets.h"
#include "client/data/routing/reachability_monitor.h"
#include "client/data/routing/requests.h"
#include "client/data/routing/server_link.h"
#include "shared/common/callback_scope.h"
#include "shared/protocol/conversions.h"
#include "shared/stripe/stripe_reader.h"

namespace seamfs::client {

using RequestId = uint64_t;

// A successful response.
struct Reply {
  const wire::DataResponse* response = nullptr;  // Valid during the callback.
  ExtentList extents;                            // Verified against their checksums.
  uint64_t frame_sequence = 0;  // Identifies the frame whose payload `extents` keep allocated.
  uint64_t frame_bytes =
      0;  // 0 if the bytes came from stripes, in frames that other replies share.
};

struct Route {
  uint64_t lease_epoch = 0;  // 0 while the group has no primary.
  TargetId primary = 0;
  uint64_t version = 0;  // Increases with each new lease epoch or connection generation.
  bool operator==(const Route&) const = default;
};

// Sends requests to the primaries of their groups. On each new lease epoch or connection
// generation it sends a report, resends the unanswered requests in their original order and
// ignores older responses (L7, L8). It stays connected only to the primaries of the groups that
// the session has used.
class Router : private ServerLink::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Drops the bytes that were prefetched under lookup leases.
    virtual void handle_lookup_revoke(InodeId inode, ByteRange range) = 0;
    virtual void fill_report(GroupId group, wire::LeaseReport& report) = 0;
    virtual void handle_callback(const wire::DataResponse& response) = 0;
    // The session has lost its leases, and may resume as `session` describes it (L12).
    virtual void handle_suspension(const wire::Session& session) = 0;
  };

  Router(Runtime& runtime, Network& network, SessionView& session, Listener& listener);

  // Returns true if a group's primary or lease epoch has changed.
  bool apply_map();
  // Connects to the primaries of `groups` ahead of the first request.
  void use_groups(const std::vector<GroupId>& groups);
  // Closes all connections.
  void stop();
  [[nodiscard]] Route get_route(GroupId group) const;
  [[nodiscard]] size_t get_primary_count() const { return primary_count_; }
  [[nodiscard]] const ClusterMap& get_map() const { return session_.get_map(); }
  stripe::StripeReader& get_stripe_reader() { return stripe_reader_; }
  stripe::FragmentClient& get_fragment_client() { return fragment_client_; }
  // Idle connections are probed only while the client may hold leases or locks.
  void set_idle_probing(bool is_enabled);
  // As DataClient::send_keepalive().
  void send_keepalive();
  [[nodiscard]] const ReachabilityMonitor& get_reachability() const { return reachability_; }

  // Makes every current and later flush fail with ENOLCK until resume_session(), which requires
  // that the client has no lease and no flush left.
  void suspend_flushes();
  void resume_session(uint64_t lease_generation);
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  [[nodiscard]] uint64_t get_lease_generation() const override { return lease_generation_; }

  // Sets the request's ID and lease epoch. Never runs `callback` before it returns. For a PREFETCH
  // read, it also gets each is_deferred response, and references in place of their bytes.
  RequestId submit(const CallbackScope& scope, wire::DataRequest request, Callback<Reply> callback,
                   BufferList payload = {});
  [[nodiscard]] bool is_pending(RequestId id) const { return pending_.contains(id); }
  // Makes a waiting request fail with ECANCELED, unless it is answered first.
  void cancel(RequestId id);
  // Makes a WAIT read fail with ECANCELED unless its bytes are saved, also after a resend.
  void cancel_wait(RequestId id);
  // True if the read's bytes are being fetched, if it is queued behind other reads, or if its
  // primary has sent file data since `start_time`.
  [[nodiscard]] bool is_transferring(RequestId id, TimePoint start_time) const;
  // Drops a request that cannot grant a lease or a lock. Its callback does not run.
  void abandon(RequestId id);

  // These requests have no response and are not resent: the next report supersedes them.
  void notify(wire::DataRequest request);
  // A lazy release travels with the next batch to that server, or after a delay.
  void send_release(GroupId group, InodeId inode, uint64_t lease_id, ByteRange range, bool is_lazy);
  // Sends the lazy releases that were queued by `deadline`.
  void send_lazy_releases(TimePoint deadline);

 private:
  struct PendingRequest {
    wire::DataRequest request;
    BufferList payload;
    std::weak_ptr<void> scope;
    Callback<Reply> callback;
    TimePoint phase_start_time;
    int retry_count = 0;
    bool is_throttled = false;
    bool is_cancelled = false;
    bool is_wait_cancelled = false;
    // Of a read whose references are being fetched. Resetting it discards that fetch.
    std::shared_ptr<const wire::DataResponse> fetched_response;
    std::string missing_references;  // Encoded, if the last fetch found too few fragments.
    Duration retry_delay{};
  };
  using PendingMap = std::map<RequestId, PendingRequest>;

  void handle_connect(TargetId server) override;
  void handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) override;
  void handle_response(const wire::DataResponse& response, Result<Reply> result);
  void fetch_references(const wire::DataResponse& response, ExtentList extents);
  void repeat_read(const std::shared_ptr<const wire::DataResponse>& response, const Error& error);
  RequestId add_request(const CallbackScope& scope, wire::DataRequest request,
                        Callback<Reply> callback, BufferList payload);
  void confirm_report(GroupId group);
  void update_links(const std::vector<GroupId>& changed_groups);
  void restart_groups(const std::vector<GroupId>& groups);
  ServerLink* address_request(wire::DataRequest& request);
  void transmit_request(PendingRequest& pending);
  void send_cancel(const PendingRequest& pending, bool is_wait_only = false);
  PendingRequest remove_request(PendingMap::iterator entry);
  void fail_cancelled_request(RequestId id);
  void handle_resumed_session(const wire::Session& session);
  void refuse_flushes();
  // Returns null if the map lacks the target.
  ServerLink* connect_link(TargetId target);
  void request_relays();
  void start_lazy_timer();
  void start_liveness_timer();

  Runtime& runtime_;
  Network& network_;
  SessionView& session_;
  Listener& listener_;
  std::vector<Route> routes_;  // By group.
  // Never erased, so that a server's connection generation only increases.
  std::map<TargetId, ServerLink> links_;
  size_t primary_count_ = 0;  // Of the groups below.
  absl::btree_set<GroupId> used_groups_;
  // Unused groups whose primary is newer than the session, and so may wait for its report (L7).
  absl::btree_set<GroupId> unreported_groups_;
  CallbackScope report_scope_;
  bool is_stopped_ = false;
  bool is_suspended_ = false;
  uint64_t lease_generation_ = 0;

  stripe::FragmentClient fragment_client_{runtime_, network_, session_.get_map()};
  stripe::StripeReader stripe_reader_{runtime_, fragment_client_, session_.get_map()};

  PendingMap pending_;
  RequestId next_request_id_ = 1;
  size_t active_read_count_ = 0;
  std::deque<RequestId> throttled_reads_;
  uint64_t frame_sequence_ = 0;

  bool is_idle_probing_ = false;
  bool has_sent_keepalive_ = false;  // In the current liveness interval.
  KeepaliveTargets keepalive_targets_;
  ReachabilityMonitor reachability_;
  Timer lazy_timer_;
  Timer liveness_timer_;
  CoalescedTask link_task_;
  CoalescedTask refusal_task_;
  CoalescedTask flush_refusal_task_{runtime_, [this] { refuse_flushes(); }};
};

}  // namespace seamfs::client
