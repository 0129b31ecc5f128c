#pragma once

#include "server/fragments/group_stripe_writer.h"
#include "server/fragments/maintenance/maintenance_service.h"
#include "server/fragments/service/fragment_chunks.h"
#include "server/fragments/service/fragment_connections.h"
#include "server/fragments/service/put_queue.h"
#include "server/space/space_ledger.h"

namespace seamfs::fragments {

// Stores and returns the fragments of one target: the receiving side of stripe.proto.
class FragmentService {
 public:
  // `max_pending_bytes` limits the memory of unanswered requests.
  FragmentService(FragmentContext context, SpaceLedger& ledger, uint64_t max_pending_bytes)
      : context_(std::move(context)),
        ledger_(ledger),
        connections_(context_.runtime, context_.network, max_pending_bytes) {}

  [[nodiscard]] bool has_connection(ConnectionId id) const { return connections_.contains(id); }
  void add_connection(ConnectionId id) { connections_.add_connection(id); }
  void handle_message(ReceivedMessage message);
  void handle_close(ConnectionId id) {
    connections_.remove_connection(id);
    puts_.cancel_puts(id);
  }
  void handle_map_change() {
    maintenance_.handle_map_change();
    flush_writer_.handle_map_change();
  }
  // For the bytes of clients' flushes (S12).
  GroupStripeWriter& get_flush_writer() { return flush_writer_; }
  MaintenanceService& get_maintenance() { return maintenance_; }
  [[nodiscard]] const MaintenanceService& get_maintenance() const { return maintenance_; }

 private:
  Status start_request(const Requester& requester, Role peer_role,
                       const wire::FragmentRequest& request, ExtentList extents);
  Status start_peer_request(const Requester& requester, const wire::FragmentRequest& request,
                            ExtentList extents);
  [[nodiscard]] Status check_admission(const Put& put) const;
  [[nodiscard]] Status check_space(const Put& put) const;
  void store_fragment(Put put, Callback<wire::FragmentResponse> callback);
  void read_fragment(const Requester& requester, const stripe::StripeAddress& address,
                     uint64_t epoch, ByteRange range);

  FragmentContext context_;
  SpaceLedger& ledger_;
  FragmentConnections connections_;
  PutQueue puts_{context_, connections_, std::bind_front(&FragmentService::store_fragment, this)};
  FragmentStore fragments_{context_};
  MaintenanceService maintenance_{context_, fragments_};
  GroupStripeWriter flush_writer_{context_, maintenance_.get_cleaner_writer(),
                                  stripe::SpacePolicy::kKeepReserve};
};

}  // namespace seamfs::fragments
