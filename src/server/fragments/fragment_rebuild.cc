#include "server/fragments/fragment_rebuild.h"

#include <algorithm>

#include "server/fragments/manifest_fetch.h"
#include "shared/stripe/degraded_read.h"

namespace seamfs::fragments {
namespace {

constexpr Duration kLateTime = std::chrono::seconds(1);

void decode_fragment(Runtime& runtime, stripe::FragmentClient& client,
                     const FragmentRebuild& rebuild, const FetchedManifest& fetched,
                     Callback<ExtentList> callback) {
  const bool is_parity = rebuild.shape.index >= rebuild.shape.data_count;
  stripe::DegradedRead read{
      .address = rebuild.address, .fragment_index = rebuild.shape.index, .late_time = kLateTime};
  for (const Extent& extent :
       stripe::list_references(fetched.manifest, rebuild.address.set, rebuild.address.stripe)) {
    if (!is_parity && extent.reference.fragment_index != rebuild.shape.index) continue;
    const ByteRange range = extent.reference.get_stored_range();
    read.range.end = std::max(read.range.end, range.end);
    if (!is_parity) read.checksums.push_back({range, extent.checksum});
  }
  wire::StripeSet sources;
  sources.set_epoch(rebuild.epoch);
  for (const TargetId source : rebuild.sources) sources.add_members()->set_target(source);
  auto split_bytes = [is_parity, checksums = read.checksums, manifest_extent = fetched.extent,
                      callback = std::move(callback)](const Result<Buffer>& bytes) mutable {
    if (!bytes) return callback(std::unexpected(bytes.error()));
    ExtentList extents = is_parity ? stripe::split_into_extents(*bytes) : ExtentList{};
    for (const auto& [range, checksum] : checksums) {
      extents.push_back({range.begin, bytes->slice(range.begin, range.size()), checksum});
    }
    extents.push_back(manifest_extent);
    callback(std::move(extents));
  };
  stripe::start_degraded_read(runtime, client, sources, read, std::move(split_bytes));
}

}  // namespace

void rebuild_fragment(Runtime& runtime, stripe::FragmentClient& client,
                      const FragmentRebuild& rebuild, Callback<ExtentList> callback) {
  fetch_manifest(client, rebuild.address, rebuild.sources,
                 [&runtime, &client, rebuild,
                  callback = std::move(callback)](const Result<FetchedManifest>& fetched) mutable {
                   if (!fetched) return callback(std::unexpected(fetched.error()));
                   decode_fragment(runtime, client, rebuild, *fetched, std::move(callback));
                 });
}

}  // namespace seamfs::fragments
