#pragma once

#include <map>

#include "server/service/context.h"

namespace seamfs::server {

// One group's references to stripes: closes stripes (S5) and replaces references (S6).
class ReferenceService {
 public:
  explicit ReferenceService(GroupContext& group) : group_(group) {}

  // Fails with kStripeClosed if `extents` refer to a stripe that is closed in the group.
  // `stripe_revision` is the revision in that stripe's manifest.
  [[nodiscard]] Status check_references(const ExtentList& extents, Revision stripe_revision) const;

  // Executes a Close or a Replace. `callback` runs later, unless the result is an error.
  Status start_request(const wire::FragmentRequest& request, ExtentList extents,
                       Callback<wire::FragmentResponse> callback);
  // Submits `mutation`, whose references to one new stripe name the bytes that the file has now
  // (S6). Its chunks' rows must be in memory. `callback` runs later, unless the result is an error.
  Status submit_conversion(Mutation mutation, Revision stripe_revision, Callback<void> callback);

 private:
  // For a Close whose range exceeds one chunk. kRangeHasSeveralChunks: the group stores several
  // chunks of the range. kIndexMiss: the request may be repeated at once.
  Status close_in_stored_chunk(wire::FragmentRequest request,
                               Callback<wire::FragmentResponse> callback);
  void close_stripe(StripeId stripe);
  void restart_after_load(const wire::FragmentRequest& request, ExtentList extents, ByteRange range,
                          Callback<wire::FragmentResponse> callback);
  // Returns a mutation without extents if `current` has no reference to replace.
  Result<Mutation> make_replacement(const wire::FragmentRequest& request, const ExtentList& extents,
                                    const ChunkData& current);

  GroupContext& group_;
  // For each writer, the ID up to which its stripes are closed.
  std::map<SessionId, StripeId> closed_stripes_;
};

// Answers a Close with the references of a copy that is not the group's primary, and closes
// nothing. `callback` runs later, unless the result is an error.
Status list_backup_references(ServerContext& server, const wire::FragmentRequest& request,
                              Callback<wire::FragmentResponse> callback);

}  // namespace seamfs::server
