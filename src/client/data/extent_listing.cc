#include "client/data/extent_listing.h"

namespace seamfs::client {
namespace {

using Entry = wire::ExtentListReply::Entry;

// Every group is listed until it has reached its share of these entries, or this many pages, which
// cover two whole spans. So all groups work at once, and end at about the same offset.
constexpr size_t kParallelEntryCount = 131'072;
constexpr size_t kParallelPageCount = 16;
constexpr size_t kMinEntryCountPerGroup = 32;
// The group that limits the listing then continues, until those entries are a small part of it.
constexpr size_t kSerialEntryCount = 2 * kParallelEntryCount;
constexpr size_t kSerialPageCount = 64;

std::vector<Entry> merge_entries(ByteRange range, std::vector<Entry>& entries) {
  std::vector<std::pair<uint64_t, Entry*>> order;
  for (Entry& entry : entries) {
    if (decode_range(entry.range()).overlaps(range))
      order.emplace_back(entry.range().begin(), &entry);
  }
  std::ranges::sort(order);
  std::vector<Entry> merged;
  for (const auto& [begin, entry] : order) {
    const ByteRange listed = decode_range(entry->range()).intersect(range);
    Entry* last = merged.empty() ? nullptr : &merged.back();
    if (last != nullptr && last->range().end() == listed.begin &&
        last->writer_session() == entry->writer_session() &&
        last->may_be_unreadable() == entry->may_be_unreadable()) {
      last->mutable_range()->set_end(listed.end);
    } else {
      encode_range(listed, entry->mutable_range());
      merged.push_back(std::move(*entry));
    }
  }
  return merged;
}

// One call of list_file_extents(). It pages through each group independently.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
          ByteRange range, ListingOptions options, Callback<ExtentListing> callback)
      : router_(router),
        scope_(scope),
        layout_(layout),
        range_(range),
        options_(options),
        callback_(std::move(callback)) {
    for (const GroupId group : list_groups(layout, StridedRange::from_range(range))) {
      cursors_.push_back({.group = group, .listed_end = range.begin});
    }
  }

  void advance_cursors() {
    const size_t share = std::max(kParallelEntryCount / cursors_.size(), kMinEntryCountPerGroup);
    const uint64_t listed_end = std::ranges::min(cursors_, {}, &Cursor::listed_end).listed_end;
    for (Cursor& cursor : cursors_) {
      if (cursor.is_pending || cursor.listed_end >= range_.end || !result_) continue;
      if (cursor.entry_count < share && cursor.page_count < kParallelPageCount) {
        request_page(cursor, share - cursor.entry_count);
      } else if (cursor.listed_end == listed_end && cursor.entry_count >= share &&
                 serial_entry_count_ < kSerialEntryCount && serial_page_count_ < kSerialPageCount) {
        cursor.is_serial = true;
        ++serial_page_count_;
        request_page(cursor, kSerialEntryCount - serial_entry_count_);
      }
    }
    if (std::ranges::any_of(cursors_, &Cursor::is_pending)) return;
    if (result_) {
      result_->listed_end = std::min(listed_end, range_.end);
      result_->entries = merge_entries({range_.begin, result_->listed_end}, entries_);
    }
    callback_(std::move(result_));
  }

 private:
  struct Cursor {
    GroupId group = 0;
    uint64_t listed_end = 0;
    size_t entry_count = 0;
    size_t page_count = 0;
    bool is_pending = false;
    bool is_serial = false;
  };

  void request_page(Cursor& cursor, size_t max_count) {
    wire::DataRequest request = make_request(cursor.group, layout_);
    wire::ExtentListRequest& list = *request.mutable_list_extents();
    encode_range({cursor.listed_end, range_.end}, list.mutable_range());
    list.set_max_count(max_count);
    // The first page has the writers of the whole range flush.
    list.set_is_coherent(options_.is_coherent && cursor.page_count == 0);
    list.set_ignores_writers(options_.ignores_writers);
    list.set_base_revision(options_.base_revision);
    cursor.is_pending = true;
    ++cursor.page_count;
    router_.submit(scope_, std::move(request),
                   [self = shared_from_this(), &cursor](const Result<Reply>& reply) {
                     cursor.is_pending = false;
                     if (!reply) self->result_ = std::unexpected(reply.error());
                     if (self->result_) self->add_page(cursor, reply->response->extent_list());
                     self->advance_cursors();
                   });
  }

  void add_page(Cursor& cursor, const wire::ExtentListReply& page) {
    cursor.listed_end = page.listed_end();
    cursor.entry_count += page.entries().size();
    if (cursor.is_serial) serial_entry_count_ += page.entries().size();
    entries_.insert(entries_.end(), page.entries().begin(), page.entries().end());
    result_->has_accepted_loss |= page.has_accepted_loss();
    if (page.has_min_truncation_size()) result_->min_truncation_size = page.min_truncation_size();
  }

  RequestRouter& router_;
  const CallbackScope& scope_;
  FileLayout layout_;
  ByteRange range_;
  ListingOptions options_;
  Callback<ExtentListing> callback_;
  std::vector<Cursor> cursors_;
  std::vector<Entry> entries_;
  Result<ExtentListing> result_;
  size_t serial_entry_count_ = 0;
  size_t serial_page_count_ = 0;
};

}  // namespace

void list_file_extents(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                       ByteRange range, ListingOptions options, Callback<ExtentListing> callback) {
  if (range.empty()) return callback(ExtentListing{.listed_end = range.end});
  std::make_shared<Listing>(router, scope, layout, range, options, std::move(callback))
      ->advance_cursors();
}

}  // namespace seamfs::client
