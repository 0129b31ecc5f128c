// The Router's handling of read replies that name stripes (S3). Such a request stays pending until
// its bytes have arrived, so a failover or a revoke treats it as one that is not answered yet.

#include "client/data/routing/router.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);

}  // namespace

void Router::fetch_references(const wire::DataResponse& response, ExtentList extents) {
  const auto entry = pending_.find(response.request_id());
  if (entry == pending_.end()) return;
  const auto fetched = std::make_shared<const wire::DataResponse>(response);
  entry->second.fetched_response = fetched;
  session_.record_latency(Phase::kLookup,
                          std::exchange(entry->second.phase_start_time, runtime_.get_time()));
  auto finish_fetch = [this, weak_response = std::weak_ptr(fetched)](Result<ExtentList> resolved) {
    const auto response = weak_response.lock();
    if (!response) return;
    if (!resolved) return repeat_read(response, resolved.error());
    handle_response(*response, Reply{response.get(), *std::move(resolved)});
  };
  stripe_reader_.resolve_references(entry->second.request.inode(), std::move(extents),
                                    std::move(finish_fetch));
}

// The stripe may have been collected since the reply, so only the primary can tell whether the
// bytes are missing.
void Router::repeat_read(const std::shared_ptr<const wire::DataResponse>& response,
                         const Error& error) {
  PendingRequest& pending = pending_.at(response->request_id());
  std::string references;
  if (error.code == ENOENT) {
    for (const wire::Extent& extent : response->read().extents())
      extent.AppendToString(&references);
  }
  const bool is_missing =
      std::exchange(pending.missing_references, references) == references && !references.empty();
  if (is_missing || pending.scope.expired() || pending.is_cancelled) {
    if (is_missing) SEAMFS_COVER("client.stripe_unreadable");
    return handle_response(*response,
                           make_error(is_missing ? EIO : ECANCELED, "{}", error.message));
  }
  SEAMFS_COVER("client.stripe_read_repeated");
  if (response->read().has_lease()) {
    send_release(response->group(), response->inode(), response->read().lease().id(), kWholeFile,
                 /*is_lazy=*/false);
  }
  pending.retry_delay = std::clamp(4 * pending.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  runtime_.schedule(pending.retry_delay, [this, weak_response = std::weak_ptr(response)] {
    if (const auto failed = weak_response.lock())
      transmit_request(pending_.at(failed->request_id()));
  });
}

}  // namespace seamfs::client
