#include "client/data/routing/lookups.h"

#include "shared/protocol/conversions.h"
#include "shared/protocol/lookup.h"

namespace seamfs::client {
namespace {

constexpr int kMaxSearchedRequestCount = 16;

// A read passes only other reads and their cancellations, so the search ends at any other request.
wire::DataRequest* find_lookup(const wire::DataRequest& read, wire::ClientBatch& batch) {
  const int first_index = std::max(batch.requests_size() - kMaxSearchedRequestCount, 0);
  for (int index = batch.requests_size() - 1; index >= first_index; --index) {
    wire::DataRequest& candidate = *batch.mutable_requests(index);
    if (candidate.has_cancel() && candidate.cancel().request_id() != read.request_id()) continue;
    if (!candidate.has_lookup()) break;
    if (candidate.group() == read.group() && candidate.lease_epoch() == read.lease_epoch() &&
        candidate.inode() == read.inode() && candidate.lookup().mode() == read.read().mode() &&
        std::ranges::equal(candidate.layout().band_indexes(), read.layout().band_indexes()) &&
        candidate.lookup().id_offsets_size() < kMaxLookupRangeCount &&
        read.request_id() - candidate.request_id() <= UINT32_MAX) {
      return &candidate;
    }
  }
  return nullptr;
}

}  // namespace

bool try_add_to_lookup(const wire::DataRequest& request, wire::ClientBatch& batch) {
  if (!request.has_read() || request.read().is_lease_requested()) return false;
  wire::DataRequest* message = find_lookup(request, batch);
  if (message == nullptr) {
    message = batch.add_requests();
    *message = request;
    message->mutable_lookup()->set_mode(request.read().mode());
  }
  const ByteRange range = decode_range(request.read().range());
  wire::LookupRequest& lookup = *message->mutable_lookup();
  lookup.add_id_offsets(request.request_id() - message->request_id());
  lookup.add_offsets(range.begin);
  lookup.add_lengths(range.size());
  return true;
}

}  // namespace seamfs::client
