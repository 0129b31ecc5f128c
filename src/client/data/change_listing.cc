#include "client/data/change_listing.h"

#include "shared/common/callbacks.h"

namespace seamfs::client {

void list_group_changes(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                        GroupId group, ByteRange range, Version version,
                        Callback<wire::ExtentListReply> callback) {
  wire::DataRequest request = make_request(group, layout);
  wire::ExtentListRequest& list = *request.mutable_list_extents();
  encode_range(range, list.mutable_range());
  list.set_max_count(std::min<uint64_t>(get_chunk_index(range.size()) + 1, UINT32_MAX));
  list.mutable_changed_since()->set_epoch(version.epoch);
  list.mutable_changed_since()->set_sequence(version.sequence);
  router.submit(scope, std::move(request),
                on_success<Reply>(std::move(callback), [](const Reply& reply, auto finish) {
                  finish(reply.response->extent_list());
                }));
}

}  // namespace seamfs::client
