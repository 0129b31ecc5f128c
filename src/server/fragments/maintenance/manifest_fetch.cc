#include "server/fragments/maintenance/manifest_fetch.h"

#include "shared/protocol/conversions.h"

namespace seamfs::fragments {
namespace {

Result<FetchedManifest> extract_manifest(const Result<stripe::FragmentReply>& reply) {
  SEAMFS_RETURN_IF_ERROR(reply);
  if (reply->extents.size() != 1) return make_error(EBADMSG, "a fragment has no manifest");
  auto manifest = stripe::parse_manifest(reply->extents.front().data);
  SEAMFS_RETURN_IF_ERROR(manifest);
  return FetchedManifest{*std::move(manifest), reply->extents.front()};
}

}  // namespace

void fetch_manifest(stripe::FragmentClient& client, const stripe::StripeAddress& address,
                    std::vector<TargetId> holders, Callback<FetchedManifest> callback) {
  wire::FragmentRequest request = stripe::make_fragment_request(address, 0);
  encode_range(stripe::kManifestRange, request.mutable_get()->mutable_range());
  const TargetId holder = holders[address.stripe % holders.size()];
  std::erase(holders, holder);
  auto handle_reply =
      [&client, address, holders = std::move(holders),
       callback = std::move(callback)](const Result<stripe::FragmentReply>& reply) mutable {
        auto manifest = extract_manifest(reply);
        if (manifest || holders.empty()) return callback(std::move(manifest));
        fetch_manifest(client, address, std::move(holders), std::move(callback));
      };
  client.submit(holder, std::move(request), std::move(handle_reply));
}

}  // namespace seamfs::fragments
