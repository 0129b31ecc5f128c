#pragma once

#include <deque>
#include <memory>

#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

struct ListedFragment {
  TargetId holder = 0;
  uint32_t index = 0;
  bool is_corrupt = false;

  bool operator==(const ListedFragment&) const = default;
};

struct ListedStripe {
  stripe::StripeAddress address;
  uint64_t write_epoch = 0;  // If it is the set's epoch, the writer may still add fragments.
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  std::vector<ListedFragment> fragments;  // Durable. At least one. An index may occur repeatedly.
};

// Merges the fragment lists of a set's members into stripes, ascending by inode and ID. Holds one
// page for each member. Destroying it drops the callback.
class StripeIterator {
 public:
  // `members` is not empty.
  StripeIterator(stripe::FragmentClient& client, StripeSetId set, uint64_t epoch,
                 const std::vector<TargetId>& members, uint32_t page_size = 512);

  // Skips the stripes before `first`. Requires that no page has been read.
  void seek_to(const stripe::StripeAddress& first);
  [[nodiscard]] bool is_finished() const;
  // Returns the next stripes, possibly none, after this call has returned. Requires that
  // is_finished() is false and that no call is in progress. Fails if a member is unreachable or at
  // another epoch, and may then be repeated.
  void read_page(Callback<std::vector<ListedStripe>> callback);

 private:
  using Key = std::pair<InodeId, StripeId>;
  static constexpr Key kEndKey{UINT64_MAX, UINT64_MAX};
  struct Cursor {
    TargetId target = 0;
    Key next_key;  // All fragments below it have been received.
    std::deque<wire::FragmentList::Entry> entries;
  };

  static Status append_entries(Cursor& cursor, const wire::FragmentList& list);
  std::vector<ListedStripe> merge_entries();

  stripe::FragmentClient& client_;
  const StripeSetId set_;
  const uint64_t epoch_;
  const uint32_t page_size_;
  std::vector<Cursor> cursors_;
  struct PageRead {
    Callback<std::vector<ListedStripe>> callback;
    size_t unanswered_count = 0;
    Status status;
  };
  std::shared_ptr<PageRead> read_;
};

}  // namespace seamfs::fragments
