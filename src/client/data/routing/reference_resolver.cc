#include "client/data/routing/reference_resolver.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);

}  // namespace

void ReferenceResolver::start_fetch(InodeId inode, const wire::DataResponse& response,
                                    ExtentList extents) {
  Read& read = reads_[response.request_id()];
  read.fetch_id = ++last_fetch_id_;
  read.response = std::make_unique<const wire::DataResponse>(response);
  stripe_reader_.resolve_references(
      inode, std::move(extents),
      [this, id = response.request_id(), fetch_id = read.fetch_id](Result<ExtentList> resolved) {
        if (Read* current = find_read(id, fetch_id)) finish_fetch(*current, std::move(resolved));
      });
}

bool ReferenceResolver::is_fetching(RequestId id) const {
  const auto entry = reads_.find(id);
  return entry != reads_.end() && entry->second.fetch_id != 0;
}

void ReferenceResolver::discard_fetch(RequestId id) {
  if (const auto entry = reads_.find(id); entry != reads_.end()) entry->second.fetch_id = 0;
}

void ReferenceResolver::discard_all_fetches() {
  for (auto& [id, read] : reads_) read.fetch_id = 0;
}

ReferenceResolver::Read* ReferenceResolver::find_read(RequestId id, uint64_t fetch_id) {
  const auto entry = reads_.find(id);
  return entry != reads_.end() && entry->second.fetch_id == fetch_id ? &entry->second : nullptr;
}

void ReferenceResolver::finish_fetch(Read& read, Result<ExtentList> extents) {
  const auto response = std::move(read.response);  // The listener erases `read`.
  if (!extents) return handle_failure(read, *response, extents.error());
  listener_.handle_response(*response, Reply{response.get(), *std::move(extents)});
}

// The stripe may have been collected since the response, so only the primary can tell whether the
// bytes are missing.
void ReferenceResolver::handle_failure(Read& read, const wire::DataResponse& response,
                                       const Error& error) {
  const RequestId id = response.request_id();
  std::string references;
  if (error.code == ENOENT) {
    for (const wire::Extent& extent : response.read().extents()) extent.AppendToString(&references);
  }
  const bool is_missing =
      std::exchange(read.missing_references, references) == references && !references.empty();
  if (is_missing || listener_.is_read_cancelled(id)) {
    if (is_missing) SEAMFS_COVER("client.stripe_unreadable");
    return listener_.handle_response(response,
                                     make_error(is_missing ? EIO : ECANCELED, "{}", error.message));
  }
  SEAMFS_COVER("client.stripe_read_repeated");
  listener_.release_grant(response);
  read.retry_delay = std::clamp(4 * read.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  runtime_.schedule(read.retry_delay, scope_.bind([this, id, fetch_id = read.fetch_id] {
    if (find_read(id, fetch_id) != nullptr) listener_.repeat_read(id);
  }));
}

}  // namespace seamfs::client
