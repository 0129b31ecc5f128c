#pragma once

#include "server/fragments/fragment_chunks.h"
#include "server/fragments/fragment_connections.h"
#include "server/fragments/fragment_store.h"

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
  Status start_peer_request(const Requester& requester, const wire::FragmentRequest& request);
  [[nodiscard]] Status check_admission(const Put& put) const;
  void store_fragment(Put put);
  void read_fragment(const Requester& requester, const stripe::StripeAddress& address,
                     uint64_t epoch, ByteRange range);

  const FragmentContext context_;
  FragmentConnections connections_;
  FragmentStore fragments_{context_};
};

}  // namespace seamfs::fragments
