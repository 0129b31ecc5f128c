#include "client/api/batch_write.h"

#include "shared/common/range_set.h"

namespace seamfs {
namespace {

// A round is copied before the cache admits it, so this much memory is outside `cache_bytes`.
constexpr uint64_t kMaxRoundBytes = 16 * kMiB;
constexpr size_t kMaxRoundRequestCount = 1024;

std::span<const std::byte> get_bytes(const seamfs_write_request& request) {
  return {static_cast<const std::byte*>(request.buffer), request.length};
}

// Counts the leading requests that are disjoint and each valid as one Client::write().
size_t count_concurrent_requests(std::span<const seamfs_write_request> requests) {
  RangeSet ranges;
  uint64_t byte_count = 0;
  size_t count = 0;
  for (const seamfs_write_request& request : requests) {
    if (request.length > kMaxWriteBytes || request.offset > kMaxFileBytes - request.length) break;
    const ByteRange range{request.offset, request.offset + request.length};
    byte_count += request.length;
    if (count == kMaxRoundRequestCount || byte_count > kMaxRoundBytes || ranges.overlaps(range)) {
      break;
    }
    ranges.insert(range);
    ++count;
  }
  return count;
}

std::vector<Status> write_concurrently(BlockingClient& client, HandleId handle,
                                       std::span<const seamfs_write_request> requests) {
  std::vector<ExtentList> extents(requests.size());
  std::ranges::transform(requests, extents.begin(), [](const seamfs_write_request& request) {
    return copy_to_extents(request.offset, get_bytes(request));
  });
  std::vector<Completion<void>> completions(requests.size());
  client.run_exclusive([&](Client& locked) {
    for (size_t index = 0; index < requests.size(); ++index) {
      locked.write(handle, std::move(extents[index]), completions[index].make_callback());
    }
  });
  std::vector<Status> results(requests.size());
  std::ranges::transform(completions, results.begin(), &Completion<void>::wait);
  return results;
}

}  // namespace

Status write_batch(BlockingClient& client, HandleId handle,
                   std::span<seamfs_write_request> requests) {
  Status status;
  const auto finish_first_request = [&](const Status& result) {
    seamfs_write_request& request = requests.front();
    request.result = result ? static_cast<ssize_t>(request.length) : -result.error().code;
    if (status) status = result;
    requests = requests.subspan(1);
  };
  while (!requests.empty()) {
    if (const size_t count = count_concurrent_requests(requests); count > 1) {
      std::ranges::for_each(write_concurrently(client, handle, requests.first(count)),
                            finish_first_request);
    } else {
      finish_first_request(
          client.write(handle, requests.front().offset, get_bytes(requests.front())));
    }
  }
  return status;
}

}  // namespace seamfs
