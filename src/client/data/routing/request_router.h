#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/data/routing/primary_links.h"
#include "client/data/routing/reference_resolver.h"
#include "client/data/routing/reply.h"
#include "client/data/routing/requests.h"
#include "shared/common/callback_scope.h"

namespace seamfs::client {

// Sends requests to the primaries of their groups. On each new lease epoch or connection
// generation it sends a report, resends the unanswered requests in their original order and
// ignores older responses (L7, L8).
class RequestRouter : private PrimaryLinks::Listener, private ReferenceResolver::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Drops the bytes that were prefetched under lookup leases.
    virtual void handle_lookup_revoke(InodeId inode, ByteRange range) = 0;
    // Precedes the completion of the flush in which a primary has refused `range` (M14).
    virtual void handle_refused_overwrite(InodeId inode, ByteRange range) = 0;
    virtual void fill_report(GroupId group, wire::LeaseReport& report) = 0;
    virtual void handle_callback(const wire::DataResponse& response) = 0;
    // The session has lost its leases, and may resume as `session` describes it (L12).
    virtual void handle_suspension(const wire::Session& session) = 0;
  };

  RequestRouter(Runtime& runtime, Network& network, SessionView& session, Listener& listener);

  // Returns true if a group's primary or lease epoch has changed.
  bool apply_map();
  // Closes all connections.
  void stop();
  // As PrimaryLinks::set_idle_probing(). It also connects to the holders of fragments.
  void set_idle_probing(bool is_enabled);
  [[nodiscard]] Route get_route(GroupId group) const { return links_.get_route(group); }
  [[nodiscard]] const ClusterMap& get_map() const { return session_.get_map(); }
  PrimaryLinks& get_links() { return links_; }
  [[nodiscard]] const PrimaryLinks& get_links() const { return links_; }
  stripe::StripeReader& get_stripe_reader() { return references_.get_stripe_reader(); }
  stripe::FragmentClient& get_fragment_client() { return references_.get_fragment_client(); }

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
  };
  using PendingMap = std::map<RequestId, PendingRequest>;

  void restart_groups(const std::vector<GroupId>& groups) override;
  void confirm_delivery(GroupId group, Callback<void> callback) override;
  void handle_batch(TargetId server, const wire::ServerBatch& batch, Buffer payload) override;
  [[nodiscard]] bool has_pending_requests() const override { return !pending_.empty(); }
  [[nodiscard]] absl::btree_set<GroupId> list_busy_groups() const override;

  void handle_response(const wire::DataResponse& response, Result<Reply> result) override;
  [[nodiscard]] bool is_read_cancelled(RequestId id) const override;
  void release_grant(const wire::DataResponse& response) override;
  void repeat_read(RequestId id) override { transmit_request(pending_.at(id)); }

  RequestId add_request(const CallbackScope& scope, wire::DataRequest request,
                        Callback<Reply> callback, BufferList payload);
  void fetch_references(const wire::DataResponse& response, ExtentList extents);
  void transmit_request(PendingRequest& pending);
  void send_cancel(const PendingRequest& pending, bool is_wait_only = false);
  PendingRequest remove_request(PendingMap::iterator entry);
  void fail_cancelled_request(RequestId id);
  void handle_resumed_session(const wire::Session& session);
  void refuse_flushes();

  Runtime& runtime_;
  SessionView& session_;
  Listener& listener_;
  PrimaryLinks links_;
  CallbackScope scope_;
  ReferenceResolver references_;
  bool is_suspended_ = false;
  uint64_t lease_generation_ = 0;

  PendingMap pending_;
  RequestId next_request_id_ = 1;
  size_t active_read_count_ = 0;
  std::deque<RequestId> throttled_reads_;
  uint64_t frame_sequence_ = 0;

  CoalescedTask refusal_task_;
  CoalescedTask flush_refusal_task_{runtime_, [this] { refuse_flushes(); }};
};

}  // namespace seamfs::client
