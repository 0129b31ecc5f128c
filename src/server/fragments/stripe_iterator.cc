#include "server/fragments/stripe_iterator.h"

#include <algorithm>

namespace seamfs::fragments {

StripeIterator::StripeIterator(stripe::FragmentClient& client, StripeSetId set, uint64_t epoch,
                               const std::vector<TargetId>& members, uint32_t page_size)
    : client_(client), set_(set), epoch_(epoch), page_size_(page_size) {
  for (const TargetId target : members) cursors_.push_back({.target = target});
}

void StripeIterator::seek_to(const stripe::StripeAddress& first) {
  for (Cursor& cursor : cursors_) cursor.next_key = {first.inode, first.stripe};
}

bool StripeIterator::is_finished() const {
  return std::ranges::all_of(cursors_,
                             [](const Cursor& cursor) { return cursor.next_key == kEndKey; });
}

void StripeIterator::read_page(Callback<std::vector<ListedStripe>> callback) {
  SEAMFS_CHECK(!read_ && !is_finished(), "set={}", set_);
  read_ = std::make_shared<PageRead>(std::move(callback));
  for (Cursor& cursor : cursors_) {
    if (cursor.next_key == kEndKey || cursor.entries.size() > page_size_ / 2) continue;
    wire::FragmentRequest request = stripe::make_fragment_request(
        {set_, cursor.next_key.first, cursor.next_key.second}, epoch_);
    request.mutable_list()->set_max_count(page_size_ - cursor.entries.size());
    ++read_->unanswered_count;
    auto handle_reply = [this, &cursor,
                         weak_read = std::weak_ptr(read_)](Result<stripe::FragmentReply> reply) {
      const auto read = weak_read.lock();
      if (!read) return;
      const Status status =
          reply ? append_entries(cursor, reply->response->list()) : std::unexpected(reply.error());
      if (!status) read->status = status;
      if (--read->unanswered_count > 0) return;
      read_.reset();
      if (!read->status) return read->callback(std::unexpected(read->status.error()));
      read->callback(merge_entries());
    };
    client_.submit(cursor.target, std::move(request), std::move(handle_reply));
  }
}

Status StripeIterator::append_entries(Cursor& cursor, const wire::FragmentList& list) {
  const Key next_key =
      list.next_inode() == 0 ? kEndKey : Key{list.next_inode(), list.next_stripe()};
  if (next_key <= cursor.next_key) {
    return make_error(EPROTO, "the fragment list of target {} does not advance", cursor.target);
  }
  for (const auto& entry : list.entries()) {
    SEAMFS_RETURN_IF_ERROR(stripe::decode_shape(entry.shape()));
  }
  cursor.entries.insert(cursor.entries.end(), list.entries().begin(), list.entries().end());
  cursor.next_key = next_key;
  return {};
}

std::vector<ListedStripe> StripeIterator::merge_entries() {
  const Key end_key = std::ranges::min_element(cursors_, {}, &Cursor::next_key)->next_key;
  std::map<Key, ListedStripe> stripes;
  for (auto& [target, next_key, entries] : cursors_) {
    for (; !entries.empty(); entries.pop_front()) {
      const wire::FragmentList::Entry& entry = entries.front();
      const Key key{entry.inode(), entry.stripe()};
      if (key >= end_key) break;
      ListedStripe& stripe = stripes[key];
      stripe.address = {set_, entry.inode(), entry.stripe()};
      stripe.write_epoch = entry.write_epoch();
      stripe.data_count = entry.shape().data_count();
      stripe.parity_count = entry.shape().parity_count();
      stripe.fragments.push_back({target, entry.shape().index(), entry.is_corrupt()});
    }
  }
  std::vector<ListedStripe> page;
  page.reserve(stripes.size());
  for (auto& [key, stripe] : stripes) page.push_back(std::move(stripe));
  return page;
}

}  // namespace seamfs::fragments
