#pragma once

#include "server/fragments/fragment_chunks.h"
#include "server/fragments/fragment_connections.h"
#include "server/fragments/repair_service.h"
#include "server/fragments/set_collector.h"

namespace seamfs::fragments {

// Stores and returns the fragments of one target: the receiving side of stripe.proto.
class FragmentService {
 public:
  explicit FragmentService(FragmentContext context)
      : context_(std::move(context)), connections_(context_.runtime, context_.network) {}

  [[nodiscard]] bool has_connection(ConnectionId id) const { return connections_.contains(id); }
  void add_connection(ConnectionId id) { connections_.add_connection(id); }
  void handle_message(ReceivedMessage message);
  void handle_close(ConnectionId id) { connections_.remove_connection(id); }
  void handle_map_change();
  RepairService& get_repair() { return repair_; }
  [[nodiscard]] const RepairService& get_repair() const { return repair_; }

 private:
  struct Put {
    Requester requester;
    stripe::StripeAddress address;
    uint64_t epoch = 0;
    stripe::FragmentShape shape;
    ExtentList extents;
  };

  Status start_request(const Requester& requester, const wire::FragmentRequest& request,
                       ExtentList extents);
  Status start_peer_request(const Requester& requester, const wire::FragmentRequest& request,
                            ExtentList extents);
  [[nodiscard]] Status check_admission(const Put& put) const;
  void store_fragment(Put put);
  void read_fragment(const Requester& requester, const stripe::StripeAddress& address,
                     uint64_t epoch, ByteRange range);

  const FragmentContext context_;
  FragmentConnections connections_;
  FragmentStore fragments_{context_};
  stripe::FragmentClient client_{context_.runtime, context_.network, context_.map};
  ReferenceClient references_{context_.runtime, client_, context_.map};
  RepairService repair_{
      context_, fragments_, {context_.runtime, context_.map, client_, references_}};
  std::map<StripeSetId, SetCollector> collectors_;
};

}  // namespace seamfs::fragments
