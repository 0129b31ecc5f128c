#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "client/data/routing/reply.h"
#include "shared/common/callback_scope.h"
#include "shared/stripe/stripe_reader.h"

namespace seamfs::client {

// Fetches the bytes of read responses that name stripes (S3). Such a read stays pending until its
// bytes have arrived, so a failover or a revoke treats it as one that is not answered yet.
class ReferenceResolver {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_response(const wire::DataResponse& response, Result<Reply> result) = 0;
    // True if nobody waits for the bytes of this pending read.
    [[nodiscard]] virtual bool is_read_cancelled(RequestId id) const = 0;
    // Gives up the lease of a response whose read will be repeated.
    virtual void release_grant(const wire::DataResponse& response) = 0;
    virtual void repeat_read(RequestId id) = 0;
  };

  ReferenceResolver(Runtime& runtime, Network& network, const ClusterMap& map, Listener& listener)
      : runtime_(runtime),
        listener_(listener),
        fragment_client_(runtime, network, map),
        stripe_reader_(runtime, fragment_client_, map) {}

  // Ends in Listener::handle_response() or Listener::repeat_read(), unless it is discarded.
  void start_fetch(InodeId inode, const wire::DataResponse& response, ExtentList extents);
  // True from start_fetch() until the fetch is discarded, also during the delay before a repeat.
  [[nodiscard]] bool is_fetching(RequestId id) const;
  // These keep the failures of earlier fetches.
  void discard_fetch(RequestId id);
  void discard_all_fetches();
  // Call when the read is no longer pending.
  void erase_read(RequestId id) { reads_.erase(id); }

  stripe::StripeReader& get_stripe_reader() { return stripe_reader_; }
  stripe::FragmentClient& get_fragment_client() { return fragment_client_; }

 private:
  struct Read {
    uint64_t fetch_id = 0;  // 0 if the fetch was discarded.
    std::unique_ptr<const wire::DataResponse> response;
    std::string missing_references;  // Encoded, if the last fetch found too few fragments.
    Duration retry_delay{};
  };

  // Returns null unless `fetch_id` is the current fetch of the read.
  Read* find_read(RequestId id, uint64_t fetch_id);
  void finish_fetch(Read& read, Result<ExtentList> extents);
  void handle_failure(Read& read, const wire::DataResponse& response, const Error& error);

  Runtime& runtime_;
  Listener& listener_;
  stripe::FragmentClient fragment_client_;
  stripe::StripeReader stripe_reader_;
  absl::flat_hash_map<RequestId, Read> reads_;
  uint64_t last_fetch_id_ = 0;
  CallbackScope scope_;
};

}  // namespace seamfs::client
