#include "client/data/extent_listing.h"

namespace seamfs::client {
namespace {

using Entry = wire::ExtentListReply::Entry;

constexpr uint32_t kTotalEntryCount = 32768;
constexpr uint32_t kMinEntryCountPerGroup = 32;

struct Listing {
  ByteRange range;  // The end is the lowest listed_end so far.
  Callback<ExtentListing> callback;
  size_t unanswered_count = 0;
  std::vector<Entry> entries;
  std::optional<Error> error;
  bool has_accepted_loss = false;
  std::optional<uint64_t> min_truncation_size;
};

ExtentListing merge_entries(ByteRange range, std::vector<Entry> entries) {
  std::ranges::sort(entries, {}, [](const Entry& entry) { return entry.range().begin(); });
  ExtentListing result{.listed_end = range.end};
  for (Entry& entry : entries) {
    const ByteRange listed = decode_range(entry.range()).intersect(range);
    if (listed.empty()) continue;
    Entry* last = result.entries.empty() ? nullptr : &result.entries.back();
    if (last != nullptr && last->range().end() == listed.begin &&
        last->writer_session() == entry.writer_session()) {
      last->mutable_range()->set_end(listed.end);
    } else {
      encode_range(listed, entry.mutable_range());
      result.entries.push_back(std::move(entry));
    }
  }
  return result;
}

void handle_reply(Listing& listing, const Result<Reply>& reply) {
  if (reply) {
    const wire::ExtentListReply& list = reply->response->extent_list();
    listing.entries.insert(listing.entries.end(), list.entries().begin(), list.entries().end());
    listing.range.end = std::min(listing.range.end, list.listed_end());
    listing.has_accepted_loss |= list.has_accepted_loss();
    if (list.has_min_truncation_size()) listing.min_truncation_size = list.min_truncation_size();
  } else {
    listing.error = reply.error();
  }
  if (--listing.unanswered_count > 0) return;
  if (listing.error) {
    listing.callback(std::unexpected(*listing.error));
  } else {
    ExtentListing result = merge_entries(listing.range, std::move(listing.entries));
    result.has_accepted_loss = listing.has_accepted_loss;
    result.min_truncation_size = listing.min_truncation_size;
    listing.callback(std::move(result));
  }
}

}  // namespace

void list_file_extents(Router& router, const CallbackScope& scope, const FileLayout& layout,
                       ByteRange range, bool is_coherent, Callback<ExtentListing> callback,
                       Revision base_revision) {
  if (range.empty()) {
    callback(ExtentListing{.listed_end = range.end});
    return;
  }
  const std::vector<GroupId> groups = list_groups(layout, StridedRange::from_range(range));
  const auto listing =
      std::make_shared<Listing>(Listing{range, std::move(callback), groups.size()});
  for (const GroupId group : groups) {
    wire::DataRequest request = make_request(group, layout);
    wire::ExtentListRequest* list = request.mutable_list_extents();
    encode_range(range, list->mutable_range());
    list->set_max_count(
        std::max<uint32_t>(kTotalEntryCount / groups.size(), kMinEntryCountPerGroup));
    list->set_is_coherent(is_coherent);
    list->set_base_revision(base_revision);
    router.submit(scope, std::move(request),
                  [listing](const Result<Reply>& reply) { handle_reply(*listing, reply); });
  }
}

}  // namespace seamfs::client
