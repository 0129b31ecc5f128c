#include "client/filesystem/directory_prefetcher.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seamfs {
namespace {

constexpr size_t kMaxListingCount = 8;
constexpr size_t kMaxEntryCount = 32'768;  // Of one listing.
constexpr size_t kMinWindowCount = 3;
constexpr size_t kMaxWindowCount = 64;
constexpr Duration kMaxVisitInterval = std::chrono::milliseconds(500);
// At a steady rate, a window has the visits of the next 50 ms.
constexpr double kWindowFactor = 2;
constexpr Duration kDecayTime = std::chrono::milliseconds(25);
// A program may skip entries, as with a file name pattern.
constexpr size_t kMaxSkippedCount = 3;

}  // namespace

void DirectoryPrefetcher::observe_page(InodeId directory, const DirectoryPage& page) {
  if (page.entries.empty()) return;
  auto listing = std::ranges::find(listings_, directory, &Listing::directory);
  if (listing == listings_.end()) {
    if (listings_.size() == kMaxListingCount) listings_.pop_back();
    listing = listings_.insert(listings_.begin(), {directory});
  } else if (page.entries.front().name() <= listing->entries.back().name() ||
             listing->entries.size() >= kMaxEntryCount) {
    *listing = {directory};
  }
  listing->entries.insert(listing->entries.end(), page.entries.begin(), page.entries.end());
}

void DirectoryPrefetcher::observe_lookup(InodeId directory, const std::string& name) {
  const auto listing = std::ranges::find(listings_, directory, &Listing::directory);
  if (listing == listings_.end()) return;
  const auto& entries = listing->entries;
  const auto entry =
      std::ranges::lower_bound(entries, name, {}, &wire::NamespaceReply::Entry::name);
  if (entry == entries.end() || entry->name() != name) return;
  const size_t index = entry - entries.begin();
  const size_t expected_index = std::exchange(listing->next_index, index + 1);
  if (index + 1 < expected_index) listing->prefetched_end_index = 0;
  if (index < expected_index || index > expected_index + kMaxSkippedCount) return;
  listings_.splice(listings_.begin(), listings_, listing);

  const TimePoint now = runtime_.get_time();
  const Duration elapsed = now - std::exchange(last_visit_time_, now);
  const double earlier_count = recent_visit_count_ * std::exp(-1.0 * elapsed / kDecayTime);
  recent_visit_count_ = earlier_count + 1;
  if (earlier_count == 0 || elapsed > kMaxVisitInterval) return;
  const size_t window_count = std::clamp<size_t>(std::lround(earlier_count * kWindowFactor),
                                                 kMinWindowCount, kMaxWindowCount);
  const auto scope = listing->are_files_opened ? PrefetchedFiles::Scope::kContents
                                               : PrefetchedFiles::Scope::kAttributes;
  size_t& next = listing->prefetched_end_index;
  for (next = std::max(next, index); next <= index + window_count && next < entries.size();) {
    files_.prefetch_entry({directory, entries[next++].name()}, scope);
  }
}

void DirectoryPrefetcher::observe_open(InodeId inode) {
  for (Listing& listing : listings_) {
    if (listing.next_index > 0 && listing.entries[listing.next_index - 1].inode() == inode &&
        !std::exchange(listing.are_files_opened, true)) {
      listing.prefetched_end_index = 0;
    }
  }
}

}  // namespace seamfs
