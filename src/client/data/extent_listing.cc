#include "client/data/extent_listing.h"

#include "shared/common/callbacks.h"

namespace seamfs::client {
namespace {

using Entry = wire::ExtentListReply::Entry;

constexpr uint32_t kTotalEntryCount = 32768;
constexpr uint32_t kMinEntryCountPerGroup = 32;

ExtentListing merge_entries(ByteRange range, std::vector<Entry> entries) {
  std::ranges::sort(entries, {}, [](const Entry& entry) { return entry.range().begin(); });
  ExtentListing result{.listed_end = range.end};
  for (Entry& entry : entries) {
    const ByteRange listed = decode_range(entry.range()).intersect(range);
    if (listed.empty()) continue;
    Entry* last = result.entries.empty() ? nullptr : &result.entries.back();
    if (last != nullptr && last->range().end() == listed.begin &&
        last->writer_session() == entry.writer_session() &&
        last->may_be_unreadable() == entry.may_be_unreadable()) {
      last->mutable_range()->set_end(listed.end);
    } else {
      encode_range(listed, entry.mutable_range());
      result.entries.push_back(std::move(entry));
    }
  }
  return result;
}

Result<ExtentListing> merge_replies(ByteRange range,
                                    std::vector<Result<wire::ExtentListReply>> replies) {
  SEAMFS_RETURN_IF_ERROR(get_first_error(replies));
  std::vector<Entry> entries;
  for (auto& reply : replies) {
    std::ranges::move(*reply->mutable_entries(), std::back_inserter(entries));
    range.end = std::min(range.end, reply->listed_end());
  }
  ExtentListing listing = merge_entries(range, std::move(entries));
  for (const auto& reply : replies) {
    listing.has_accepted_loss |= reply->has_accepted_loss();
    if (reply->has_min_truncation_size())
      listing.min_truncation_size = reply->min_truncation_size();
  }
  return listing;
}

}  // namespace

void list_file_extents(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                       ByteRange range, bool is_coherent, Callback<ExtentListing> callback,
                       Revision base_revision) {
  if (range.empty()) {
    callback(ExtentListing{.listed_end = range.end});
    return;
  }
  const std::vector<GroupId> groups = list_groups(layout, StridedRange::from_range(range));
  const auto list_group = [&](size_t index, Callback<wire::ExtentListReply> done) {
    wire::DataRequest request = make_request(groups[index], layout);
    wire::ExtentListRequest* list = request.mutable_list_extents();
    encode_range(range, list->mutable_range());
    list->set_max_count(
        std::max<uint32_t>(kTotalEntryCount / groups.size(), kMinEntryCountPerGroup));
    list->set_is_coherent(is_coherent);
    list->set_base_revision(base_revision);
    router.submit(scope, std::move(request),
                  on_success<Reply>(std::move(done), [](const Reply& reply, auto finish) {
                    finish(reply.response->extent_list());
                  }));
  };
  join_all<wire::ExtentListReply>(groups.size(), list_group,
                                  [range, callback = std::move(callback)](auto replies) mutable {
                                    callback(merge_replies(range, std::move(replies)));
                                  });
}

}  // namespace seamfs::client
